#include "lab/check/capacity.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

namespace meshtime::check {
namespace {

constexpr int kHopsAround = 5;
constexpr double kLongestBacklogSeconds = 30;

std::set<Device> around(const Setup& setup, Device device) {
  std::set found{device};
  std::vector edge{device};
  for (int hop = 0; hop < kHopsAround; ++hop) {
    for (const Device here : std::exchange(edge, {})) {
      for (const Device next : setup.sites[here].neighbours) {
        if (found.insert(next).second) edge.push_back(next);
      }
    }
  }
  return found;
}

/// For each vehicle, the fixed device that it was nearest from each sighting on.
std::map<Device, std::map<Nanos, Device>> whereabouts(const Outcome& outcome) {
  std::map<std::string, std::map<double, Device>> tunnels;
  for (Device device = 0; device < outcome.setup.sites.size(); ++device)
    tunnels[outcome.setup.sites[device].tunnel][outcome.setup.sites[device].metres] = device;
  std::map<Device, std::map<Nanos, Device>> beside;
  for (const Sighting& seen : outcome.vehicles) {
    const std::map<double, Device>& along = tunnels[outcome.setup.tunnels.at(seen.tunnel).name];
    if (along.empty()) continue;
    const auto next = along.lower_bound(seen.metres);
    beside[seen.device][seen.true_ns] = (next == along.end() ? std::prev(next) : next)->second;
  }
  return beside;
}

}  // namespace

double stated_capacity(const Setup& setup) {
  // That is 9, 18 and 36 on 1, 4 and 16 channels at a loss of 5%, where a gateway takes 9.8, 18 and 49.
  constexpr double kOnOneChannel = 11;
  constexpr double kSlowBitRate = 250'000;
  const double speed = std::min(static_cast<double>(setup.bit_rate) / kSlowBitRate, 4.0);
  return kOnOneChannel * speed * std::sqrt(static_cast<double>(setup.channels)) * std::pow(1 - setup.loss, 4);
}

Load::Load(const Index& index) : index_(&index), busy_seconds_(index.setup().sites.size()) {
  // A device's stamps of one second share an entry.
  std::set<std::pair<Device, std::size_t>> counted;
  const auto beside = whereabouts(index.outcome());
  for (const StampRow& stamp : index.outcome().stamps) {
    Device place = stamp.seen.device;
    if (!counted.emplace(place, second_of(stamp.seen.true_ns)).second) continue;
    if (const auto route = beside.find(place); route != beside.end()) {
      const auto next = route->second.upper_bound(stamp.seen.true_ns);
      place = (next == route->second.begin() ? next : std::prev(next))->second;
    }
    busy_seconds_[place].push_back(second_of(stamp.seen.true_ns));
  }
}

std::size_t Load::second_of(Nanos true_ns) const {
  const Setup& setup = index_->setup();
  return static_cast<std::size_t>(std::clamp<Nanos>(true_ns - setup.start_ns, 0, setup.duration_ns) /
                                  kSecond);
}

std::vector<double> Load::backlog_around(Device fixed) const {
  std::vector<double> backlog(second_of(index_->end_ns()) + 1);
  const double each = 1 / stated_capacity(index_->setup());
  for (const Device device : around(index_->setup(), fixed)) {
    for (const std::size_t second : busy_seconds_[device]) backlog[second] += each;
  }
  for (std::size_t second = 1; second < backlog.size(); ++second)
    backlog[second] += std::max(backlog[second - 1] - 1, 0.0);
  return backlog;
}

const std::vector<double>& Load::backlog_for(Device device) {
  const std::vector<Site>& sites = index_->setup().sites;
  std::vector<double>& backlog = backlogs_[sites[device].vehicle ? std::nullopt : std::optional(device)];
  if (!backlog.empty()) return backlog;
  backlog = backlog_around(device);
  for (Device other = 0; sites[device].vehicle && other < sites.size(); ++other)
    std::ranges::transform(backlog, backlog_around(other), backlog.begin(), std::ranges::max);
  return backlog;
}

bool Load::within_capacity(Device device, Nanos from, Nanos to) {
  if (index_->setup().within_capacity) return true;
  const std::span seconds = std::span(backlog_for(device)).first(second_of(to) + 1).subspan(second_of(from));
  return std::ranges::max(seconds) <= kLongestBacklogSeconds;
}

}  // namespace meshtime::check
