#include "device/groups/recovery/landmarks.h"

#include <numeric>
#include <utility>

#include "common/base/extremes.h"
#include "common/base/sorting.h"

namespace meshtime {
namespace {

constexpr std::uint8_t kRepeats = 2;
constexpr int kRepairs = 8;
constexpr DeviceId kLeastStride = 4;
constexpr std::size_t kFewestLandmarks = 40;
constexpr std::size_t kFurthest = 3;
// A group that replaces a lost one needs the air for its votes first.
constexpr Nanos kCalmAfter = 40 * kSecond;
constexpr Nanos kLastingDetour =
    40 * kSecond;  // By then a new sweep is laid, and widths are what they will be.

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

bool Landmarks::watch_for_detours(std::uint32_t map, std::int64_t distance, std::int64_t near, Counter now,
                                  bool by_chance) {
  if (std::exchange(first_edition_, map) != map) {
    edition_ = 0;
    later_editions_.clear();
    least_distance_.reset();
  }
  least_distance_ = std::min(distance, least_distance_.value_or(distance));
  const std::int64_t direct = by_chance && map_ == 0 ? std::min(*least_distance_, near) : *least_distance_;
  if (distance <= near || 2 * distance < 3 * direct) direct_at_ = now;
  if (now - direct_at_ > kLastingDetour && edition_ < UINT8_MAX) {
    ++edition_;
    least_distance_.reset();
  }
  return edition_ > 0;
}

void Landmarks::hear_edition(const HopMap& map, const Neighbourhood& neighbourhood, Counter now) {
  const std::uint32_t edition = (map.map - first_edition_) / 2;
  if (edition < edition_ && map.fresh) greet_newcomer(now);
  if (first_edition_ == 0 || edition <= edition_ || edition > UINT8_MAX) return;
  std::erase_if(later_editions_, [&](const auto& each) {
    return each.first == map.device || each.second <= edition_ || neighbourhood.find(each.first) == nullptr;
  });
  later_editions_.emplace_back(map.device, edition);
  if (later_editions_.size() <= liars_) return;
  edition_ = std::ranges::min(later_editions_, {}, &std::pair<DeviceId, std::uint8_t>::second).second;
  least_distance_.reset();
}

void Landmarks::follow(std::uint32_t map, bool urgent, const Roster& roster, Counter now) {
  if (map != 0) map += 2U * edition_;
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
  changed_ = now;
  joined_ = edition_ > 0 ? now - kCalmAfter : now;
  fresh_sends_ = kRepeats;
  due_ = map == 0 ? Counter::never() : begins() + random_.below(gap());
  if (self_ % stride != 0) return;
  hops_[self_ / stride] = 0;
  owed_[self_ / stride] = kRepeats;
}

void Landmarks::ask_again(Counter now) {
  least_distance_.reset();
  if (map_ == 0 || due_ != Counter::never()) return;
  fresh_sends_ = 1;
  due_ = now + gap();
}

// It has missed what was said before.
void Landmarks::greet_newcomer(Counter now) {
  if (map_ == 0 || now - begins() <= 8 * gap() || due_ != Counter::never()) return;
  for (std::size_t landmark = 0; landmark < kMaxLandmarks; ++landmark) tell(landmark, 1, now);
}

Bytes& Landmarks::counts_of(DeviceId device, bool fresh, const Neighbourhood& neighbourhood, Counter now) {
  std::erase_if(neighbours_, [&](const auto& each) { return neighbourhood.find(each.first) == nullptr; });
  auto found = std::find_if(neighbours_.begin(), neighbours_.end(),
                            [&](const auto& each) { return each.first == device; });
  if (fresh) greet_newcomer(now);
  if (found == neighbours_.end())
    found = neighbours_.insert(found, {device, Bytes(kMaxLandmarks, kUnknownReach)});
  return found->second;
}

void Landmarks::receive(const HopMap& map, const Neighbourhood& neighbourhood, Counter now) {
  const Neighbour* sender = neighbourhood.find(map.device);
  if (sender == nullptr || !neighbourhood.sound(*sender, now)) return;
  hear_edition(map, neighbourhood, now);
  if (map_ == 0 || map.map != map_ || map.stride != stride_) return;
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
  sort_all(landmarks, [&](std::uint8_t a, std::uint8_t b) {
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

// An edition has to reach the landmarks before their counts can set out, so those come further apart.
Nanos Landmarks::settled_for(Counter now) const {
  return now - std::max(changed_, begins()) -
         std::max((edition_ > 0 ? 40 : 16) * gap(), (pace_.slow ? 12 : 4) * pace_.period);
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
