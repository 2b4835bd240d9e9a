#include "device/log/copies/poles.h"

#include <algorithm>

#include "device/net/packet.h"
#include "device/net/slopes.h"

namespace meshtime {
namespace {

using Stop = net::Tunnels::Stop;

/// The way round a gap can be longer than the distance.
constexpr std::size_t kLongestRoute = 2 * Poles::kDistance;
constexpr std::size_t kMostCandidates = 48;
constexpr std::size_t kMostPoles = 4;
constexpr std::ptrdiff_t kProbedBeyondAGap = 8;
constexpr int kFailuresOfAPole = 3;
/// After about so many batches all is sought afresh, as a better way may have mended.
constexpr int kBatchesPerChoice = 32;
constexpr int kBatchesPerLane = 6;

}  // namespace

void Poles::seek(DeviceId held) {
  if (!poles_.empty() && roster_version_ == context_.roster().version()) return;
  held_ = held;
  choose();
}

void Poles::forget() {
  poles_.clear();
  gaps_.clear();
  held_.reset();
  lane_ = 0;
}

void Poles::reopen() {
  if (!std::exchange(gaps_, {}).empty()) choose();
}

bool Poles::are(DeviceId one, DeviceId other) const {
  return are_enough() && std::minmax(one, other) == std::minmax(poles_.front().device, poles_.back().device);
}

std::optional<std::size_t> Poles::too_near(DeviceId one, DeviceId other) const {
  const std::tuple asked{std::min(one, other), std::max(one, other), context_.roster().version()};
  if (std::exchange(asked_, asked) == asked) return answer_;
  const std::vector<Stop> near = net::Tunnels(context_.roster()).walk(std::get<0>(asked), kDistance - 1);
  const auto found = std::ranges::find(near, std::get<1>(asked), &Stop::device);
  return answer_ = found == near.end() ? std::nullopt : std::optional<std::size_t>(found->distance);
}

std::vector<Stop> Poles::in_reach(net::Tunnels& tunnels) const {
  const RadioPeer* latest = nullptr;
  for (const RadioPeer& peer : context_.peers()) {
    if (moves() && (latest == nullptr || peer.heard > latest->heard) &&
        peer.device < context_.roster().size() && !context_.roster().links(peer.device).empty())
      latest = &peer;
  }
  std::vector<net::Tunnels::Gap> gaps;
  gaps.reserve(gaps_.size());
  for (const Gap& gap : gaps_) gaps.emplace_back(gap.last, gap.beyond[0]);
  return tunnels.walk(latest == nullptr ? context_.self() : latest->device, kLongestRoute, gaps);
}

void Poles::choose() {
  poles_.clear();
  if (!held_ || gaps_.size() == kMaxGaps) return;
  roster_version_ = context_.roster().version();
  net::Tunnels tunnels(context_.roster());
  const std::vector<Stop> stops = in_reach(tunnels);
  const std::size_t doubt = tunnels.doubt();
  sure_span_ = kDistance + doubt;
  is_roomy_ = stops.back().distance >= net::kMaxOnward;
  // One of any two lies at least half their distance from here. The first two candidates need no new copy.
  net::Path candidates;
  if (!moves()) candidates.push_back(context_.self());
  if (std::ranges::count(stops, *held_, &Stop::device) > 0) candidates.push_back(*held_);
  for (auto stop = stops.rbegin(); stop != stops.rend() && candidates.size() < kMostCandidates; ++stop) {
    if (2 * std::size_t{stop->distance} + doubt >= kDistance) candidates.push_back(stop->device);
  }
  span_ = 0;
  for (auto one = candidates.begin(); one != candidates.end() && span_ < sure_span_; ++one) {
    const std::vector<Stop> others = tunnels.walk(*one, sure_span_);
    auto nearest = stops.begin();
    for (auto other = others.rbegin(); other != others.rend() && other->distance >= span_; ++other) {
      const auto stop = std::ranges::find(stops, other->device, &Stop::device);
      if (stop == stops.end() || (other->distance == span_ && stop >= nearest)) continue;
      nearest = stop;
      span_ = other->distance;
      poles_ = {{*one}, {other->device}};
    }
  }
  if (span_ + doubt < kDistance) return poles_.clear();
  if (span_ < sure_span_) add_rivals(tunnels, stops);
  std::erase_if(poles_, [&](Pole pole) { return pole.device == context_.self(); });
}

void Poles::add_rivals(net::Tunnels& tunnels, const std::vector<Stop>& stops) {
  for (std::size_t i = 0; i < poles_.size() && poles_.size() < kMostPoles; ++i) {
    net::Path among;
    for (const Pole pole : poles_) among.push_back(pole.device);
    for (const Stop other : tunnels.walk(poles_[i].device, sure_span_)) {
      if (other.distance + sure_span_ >= 2 * kDistance &&
          std::ranges::count(stops, other.device, &Stop::device) > 0)
        among.push_back(other.device);
    }
    const DeviceId rival = net::furthest_from(context_.roster(), poles_[i].device, among);
    if (std::ranges::count(poles_, rival, &Pole::device) == 0) poles_.push_back({rival});
  }
}

std::optional<net::Path> Poles::path_to(DeviceId device) const {
  net::Tunnels tunnels(context_.roster());
  const std::vector<Stop> stops = in_reach(tunnels);
  auto stop = std::ranges::find(stops, device, &Stop::device);
  if (stop == stops.end()) return std::nullopt;
  net::Path path;
  for (; stop != stops.begin(); stop = stops.begin() + stop->after) path.push_back(stop->device);
  if (moves()) path.push_back(stop->device);
  std::ranges::reverse(path);
  return path;
}

bool Poles::can_begin(const net::Path& path) const {
  return std::ranges::any_of(path, [&](DeviceId one) { return context_.peer(one) != nullptr; });
}

std::optional<Poles::Route> Poles::route_to(DeviceId pole) {
  std::optional<net::Path> path = path_to(pole);
  if (!path) {
    poles_.clear();
  } else if (!can_begin(*path)) {
    note_gap(*path, context_.self());
  } else {
    return Route{std::move(*path), lane_};
  }
  return std::nullopt;
}

std::optional<Poles::Route> Poles::probe() {
  if (gaps_.empty()) return std::nullopt;
  std::rotate(gaps_.begin(), gaps_.begin() + 1, gaps_.end());
  const Gap& gap = gaps_.back();
  std::optional<net::Path> path = path_to(gap.last);
  if (!path) return std::nullopt;
  path->insert(path->end(), gap.beyond.begin(), gap.beyond.end());
  // A relay may have lied that the way ends with it, and some lanes pass it by.
  const auto lane =
      static_cast<std::uint8_t>(context_.random.below(3) == 0 ? context_.random.below(net::Lane::kCount) : 0);
  return can_begin(*path) ? std::optional(Route{std::move(*path), lane}) : std::nullopt;
}

void Poles::note_gap(const net::Path& path, DeviceId last) {
  const auto next = last == context_.self() ? path.begin() : std::ranges::find(path, last) + 1;
  const auto is_same = [&](const Gap& gap) { return gap.last == last && gap.beyond[0] == *next; };
  if (gaps_.size() == kMaxGaps || std::ranges::any_of(gaps_, is_same)) return;
  gaps_.push_back({last, {next, next + std::min(path.end() - next, kProbedBeyondAGap)}});
  if (held_ && last != context_.self()) held_ = last;
  choose();
}

void Poles::learn(const Route& route, std::optional<DeviceId> pole, std::optional<DeviceId> end) {
  const net::Path& path = route.devices;
  if (!pole) {
    if (!end || std::erase_if(gaps_, [&](const Gap& gap) { return net::contains(gap.beyond, *end); }) == 0)
      return;
    lane_ = route.lane;
    return choose();
  }
  if (end && end != pole) return note_gap(path, *end);
  const auto known = std::ranges::find(poles_, *pole, &Pole::device);
  if (known == poles_.end()) return;
  known->failures = end ? 0 : known->failures + 1;
  // Other lanes take more hops.
  if (end && context_.random.below(kBatchesPerLane) == 0) lane_ = 0;
  if (!end) {
    lane_ = static_cast<std::uint8_t>(1 + context_.random.below(net::Lane::kCount - 1));
    // The pole itself may be the cause, as when its disk is full.
    if (known->failures == kFailuresOfAPole)
      is_roomy_ ? forget() : note_gap(path, path.size() > 1 ? path[path.size() - 2] : context_.self());
  } else if (are_enough() && known + 1 == poles_.end()) {
    // A vehicle soon leaves its poles far behind.
    if (is_roomy_ && moves()) poles_.clear();
    if (context_.random.below(kBatchesPerChoice) == 0) forget();
  }
}

}  // namespace meshtime
