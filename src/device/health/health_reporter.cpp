#include "device/health/health_reporter.h"

#include <algorithm>
#include <functional>

namespace meshtime {

void HealthReporter::complete(Health& health, std::uint64_t archived,
                              std::span<const NeighbourReport> neighbours, Nanos now) {
  follow(neighbours);
  health.boot = boot_;
  health.lost = lost_;
  const auto named = static_cast<std::ptrdiff_t>(std::min(heard_.size(), health.beside.size()));
  std::copy_n(heard_.begin(), named, health.beside.begin());
  std::rotate(heard_.begin(), heard_.begin() + named, heard_.end());

  std::erase_if(marks_, [&](const Mark& mark) { return health.backlog == 0 || mark.entries <= archived; });
  const std::uint64_t entries = archived + health.backlog;
  if (health.backlog > 0 && (marks_.empty() || marks_.back().entries < entries)) {
    // Forgetting a mark only makes some entries seem younger than they are, and never the oldest.
    if (marks_.size() == kMaxMarks) marks_.pop_back();
    marks_.push_back({now, entries});
  }
  health.backlog_age = marks_.empty() ? 0 : now - marks_.front().at;
}

void HealthReporter::follow(std::span<const NeighbourReport> neighbours) {
  const auto is_heard = [&](DeviceId device) {
    const auto found = std::ranges::find(neighbours, device, &NeighbourReport::device);
    return found != neighbours.end() && found->verdict != Verdict::silent;
  };
  const auto is_aloof = [&](DeviceId device) {
    const auto found = std::ranges::find(neighbours, device, &NeighbourReport::device);
    return found != neighbours.end() && found->aloof;
  };
  std::erase_if(lost_, is_heard);
  for (const DeviceId device : heard_) {
    if (!is_heard(device) && !is_aloof(device)) lost_.insert(lost_.begin(), device);
  }
  // One that has new neighbours and none of its old ones has itself been moved, and has lost nobody.
  const auto speaks = [](const NeighbourReport& each) { return each.verdict != Verdict::silent; };
  if (std::ranges::none_of(heard_, is_heard) && lost_.size() > 1 && std::ranges::any_of(neighbours, speaks) &&
      !heard_.empty())
    lost_.clear();
  // Every vehicle that passes is lost, and those must not displace a dead neighbour.
  while (lost_.size() > kMaxLostInHealth) {
    const auto vehicle = std::find_if(lost_.rbegin(), lost_.rend(), std::cref(is_vehicle_));
    lost_.erase((vehicle == lost_.rend() ? lost_.end() : vehicle.base()) - 1);
  }
  std::erase_if(heard_, std::not_fn(is_heard));
  for (const NeighbourReport& each : neighbours) {
    const bool sound = each.verdict == Verdict::vouches || each.verdict == Verdict::agrees;
    if (sound && each.heard_share >= 0.5 && heard_.size() < kMaxNeighbours &&
        std::ranges::count(heard_, each.device) == 0)
      heard_.push_back(each.device);
  }
}

}  // namespace meshtime
