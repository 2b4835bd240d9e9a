#include "device/groups/recovery/landmarks.h"

#include <numeric>

#include "common/base/extremes.h"

namespace meshtime {
namespace {

constexpr std::uint8_t kRepeats = 2;
constexpr int kRepairs = 8;
constexpr DeviceId kLeastStride = 4;
constexpr std::size_t kFewestLandmarks = 40;
constexpr std::size_t kFurthest = 3;
// A group that replaces a lost one needs the air for its votes first.
constexpr Nanos kCalmAfter = 40 * kSecond;

std::size_t counts_per_frame(const Ratings& ratings) {
  const auto room = static_cast<std::size_t>(ratings.max_frame_bytes);
  return std::clamp<std::size_t>((room - std::min(room, kHopMapOverhead)) / 2, 8, kMaxLandmarks);
}

}  // namespace

Landmarks::Landmarks(DeviceId self, bool vehicle, const MineRules& rules, std::uint64_t seed)
    : self_(self),
      vehicle_(vehicle),
      liars_(static_cast<std::size_t>(rules.tolerated_faults)),
      pace_(rules),
      counts_per_frame_(counts_per_frame(rules.ratings)),
      quickest_(std::max(100 * kMillisecond, 100 * rules.ratings.floor(kHopMapOverhead + 40))),
      random_(seed) {}

Nanos Landmarks::gap() const { return urgent_ ? quickest_ : std::max(quickest_, 2 * pace_.period); }

// Young groups are soon swallowed by others, so a map waits before it spends any air.
Counter Landmarks::begins() const { return joined_ + (urgent_ ? 4 * pace_.period : kCalmAfter); }

void Landmarks::tell(std::size_t landmark, std::uint8_t times, Counter now) {
  if (hops_[landmark] == kUnknownReach) return;
  owed_[landmark] = std::max(owed_[landmark], times);
  if (due_ == Counter::never()) due_ = std::max(now + gap() / 2, begins()) + random_.below(gap());
}

void Landmarks::follow(std::uint32_t map, bool urgent, const Roster& roster, Counter now) {
  last_reach_ = reach(now).value_or(last_reach_);
  urgent_ = urgent;
  const auto stride = static_cast<DeviceId>(
      std::max<std::int64_t>(divide_up(roster.size(), kMaxLandmarks),
                             std::clamp<DeviceId>(roster.size() / kFewestLandmarks, 1, kLeastStride)));
  if (vehicle_ || (map == map_ && stride == stride_)) return;
  map_ = map;
  stride_ = stride;
  hops_.assign(kMaxLandmarks, kUnknownReach);
  owed_.assign(kMaxLandmarks, 0);
  neighbours_.clear();
  joined_ = changed_ = now;
  fresh_sends_ = kRepeats;
  due_ = map == 0 ? Counter::never() : begins() + random_.below(gap());
  if (self_ % stride != 0) return;
  hops_[self_ / stride] = 0;
  owed_[self_ / stride] = kRepeats;
}

Bytes& Landmarks::counts_of(DeviceId device, bool fresh, const Neighbourhood& neighbourhood, Counter now) {
  std::erase_if(neighbours_, [&](const auto& each) { return neighbourhood.find(each.first) == nullptr; });
  auto found = std::find_if(neighbours_.begin(), neighbours_.end(),
                            [&](const auto& each) { return each.first == device; });
  // A newcomer has missed what was said before.
  const bool newcomer = fresh && now - begins() > 8 * gap() && due_ == Counter::never();
  for (std::size_t landmark = 0; newcomer && landmark < kMaxLandmarks; ++landmark) tell(landmark, 1, now);
  if (found == neighbours_.end())
    found = neighbours_.insert(found, {device, Bytes(kMaxLandmarks, kUnknownReach)});
  return found->second;
}

void Landmarks::receive(const HopMap& map, const Neighbourhood& neighbourhood, Counter now) {
  const Neighbour* sender = neighbourhood.find(map.device);
  if (map_ == 0 || map.map != map_ || map.stride != stride_ || sender == nullptr ||
      !neighbourhood.sound(*sender, now))
    return;
  Bytes& theirs = counts_of(map.device, map.fresh, neighbourhood, now);
  for (const auto& [landmark, count] : map.counts) {
    theirs[landmark] = count;
    Lowest<int> lowest(kUnknownReach);
    for (const auto& neighbour : neighbours_) lowest.add(neighbour.second[landmark]);
    const int hops = map.device == landmark * stride_ ? 1 : lowest.without(liars_) + 1;
    // Where frames are small, a hop less is not worth telling the whole mine of a second time.
    const bool told = hops_[landmark] != kUnknownReach && owed_[landmark] == 0;
    if (hops >= hops_[landmark] - (told && counts_per_frame_ < kMaxLandmarks ? hops_[landmark] / 16 : 0))
      continue;
    hops_[landmark] = static_cast<std::uint8_t>(hops);
    changed_ = now;
    repairs_ = 0;
    tell(landmark, kRepeats, now);
  }
}

// A count that a neighbour has never told may have been lost on the way to it, and so to all beyond it.
void Landmarks::repair(Counter now) {
  ++repairs_;
  for (std::size_t landmark = 0; landmark < kMaxLandmarks; ++landmark) {
    const auto lacking = std::count_if(neighbours_.begin(), neighbours_.end(), [&](const auto& each) {
      return each.second[landmark] == kUnknownReach;
    });
    if (static_cast<std::size_t>(lacking) > liars_) tell(landmark, 1, now);
  }
}

std::optional<HopMap> Landmarks::poll(Counter now) {
  if (now < due_) return std::nullopt;
  HopMap map{self_, map_, stride_, fresh_sends_ > 0};
  fresh_sends_ = std::max(fresh_sends_ - 1, 0);
  std::vector<std::uint8_t> landmarks;
  for (std::size_t landmark = 0; landmark < kMaxLandmarks; ++landmark) {
    if (owed_[landmark] > 0) landmarks.push_back(static_cast<std::uint8_t>(landmark));
  }
  // First tellings come before repeats, and far landmarks before near ones, as the furthest decide.
  std::sort(landmarks.begin(), landmarks.end(), [&](std::uint8_t a, std::uint8_t b) {
    return std::tuple(owed_[a], hops_[a], a) > std::tuple(owed_[b], hops_[b], b);
  });
  landmarks.resize(std::min(landmarks.size(), counts_per_frame_));
  for (const std::uint8_t landmark : landmarks) {
    map.counts.emplace_back(landmark, hops_[landmark]);
    --owed_[landmark];
  }
  if (map.counts.empty() && fresh_sends_ == 0 && repairs_ < kRepairs) repair(now);
  const bool more = !map.counts.empty() || fresh_sends_ > 0 ||
                    std::any_of(owed_.begin(), owed_.end(), [](std::uint8_t owed) { return owed > 0; });
  due_ = more ? now + gap() / 2 + random_.below(gap()) : Counter::never();
  return map.counts.empty() && !map.fresh ? std::nullopt : std::optional(map);
}

Nanos Landmarks::settled_for(Counter now) const {
  return now - std::max(changed_, begins()) - std::max(16 * gap(), (pace_.slow ? 12 : 4) * pace_.period);
}

std::optional<std::uint8_t> Landmarks::reach(Counter now) const {
  if (map_ == 0 || settled_for(now) <= 0) return std::nullopt;
  // The few furthest say more about the mine's deepest hundredth than the single furthest does.
  Highest<std::uint8_t, kFurthest> furthest(0);
  for (const std::uint8_t hops : hops_) {
    if (hops != kUnknownReach && hops > furthest.all().back()) furthest.add(hops);
  }
  const std::size_t sum = std::accumulate(furthest.all().begin(), furthest.all().end(), kFurthest / 2);
  return static_cast<std::uint8_t>(
      std::max<std::size_t>(sum / kFurthest, 1));  // 0 stands for a device with a feed.
}

}  // namespace meshtime
