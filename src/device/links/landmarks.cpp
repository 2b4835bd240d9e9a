#include "device/links/landmarks.h"

#include <numeric>

#include "common/base/extremes.h"

namespace meshtime {
namespace {

constexpr int kRepeats = 2;
constexpr std::size_t kFurthest = 4;
constexpr std::size_t kMapBytes = 340;
// A group that replaces a lost one needs the air for its votes first.
constexpr Nanos kCalmAfter = 40 * kSecond;

}  // namespace

Landmarks::Landmarks(DeviceId self, bool vehicle, const MineRules& rules, std::uint64_t seed)
    : own_{.device = self},
      vehicle_(vehicle),
      trim_(static_cast<std::size_t>(rules.tolerated_faults)),
      pace_(rules),
      quickest_(std::max(50 * kMillisecond, 24 * rules.ratings.floor(kMapBytes))),
      random_(seed) {}

void Landmarks::speak_soon(int times, Counter now) {
  repeats_ = std::max(repeats_, times);
  // Young groups are soon swallowed by others, so a map waits before it spends any air.
  const Nanos gap = urgent_ ? quickest_ : std::max(quickest_, 2 * pace_.period);
  const Counter soonest = std::max(now + gap / 2, joined_ + (urgent_ ? 4 * pace_.period : kCalmAfter));
  due_ = std::min(due_, soonest + random_.below(gap));
}

void Landmarks::follow(std::uint32_t map, bool urgent, const Roster& roster,
                       const Neighbourhood& neighbourhood, Counter now) {
  urgent_ = urgent;
  last_reach_ = reach(now).value_or(last_reach_);
  const auto stride = static_cast<DeviceId>(divide_up(roster.size(), kMaxLandmarks));
  if (vehicle_ || (map == own_.map && stride == own_.stride)) return;
  own_.map = map;
  own_.stride = stride;
  own_.hops.assign(kMaxLandmarks, kUnknownReach);
  if (own_.device % stride == 0) own_.hops[own_.device / stride] = 0;
  for (const auto& neighbour : neighbourhood.all()) neighbour->hops.clear();
  joined_ = changed_ = now;
  due_ = Counter::never();
  if (map != 0) speak_soon(kRepeats, now);
}

void Landmarks::receive(const HopMap& map, const Neighbourhood& neighbourhood, Counter now) {
  Neighbour* sender = neighbourhood.find(map.device);
  if (own_.map == 0 || map.map != own_.map || map.stride != own_.stride || map.hops.size() != kMaxLandmarks)
    return;
  if (sender == nullptr || !neighbourhood.sound(*sender, now) || sender->hops == map.hops) return;
  // A newcomer, or one that has started its map again, has missed what was said before.
  const auto unknown = [](const Bytes& hops) { return std::count(hops.begin(), hops.end(), kUnknownReach); };
  if (sender->hops.empty() || unknown(map.hops) > unknown(sender->hops)) speak_soon(1, now);
  sender->hops = map.hops;

  for (std::size_t landmark = 0; landmark < kMaxLandmarks; ++landmark) {
    if (map.hops[landmark] + 1 >= own_.hops[landmark]) continue;
    Lowest<int> lowest(kUnknownReach);
    for (const auto& neighbour : neighbourhood.all()) {
      if (!neighbour->hops.empty()) lowest.add(neighbour->hops[landmark]);
    }
    const int hops = map.device == landmark * own_.stride ? 1 : lowest.without(trim_) + 1;
    if (hops >= own_.hops[landmark]) continue;
    own_.hops[landmark] = static_cast<std::uint8_t>(hops);
    changed_ = now;
    speak_soon(kRepeats, now);
  }
}

std::optional<HopMap> Landmarks::poll(Counter now) {
  if (now < due_) return std::nullopt;
  due_ = Counter::never();
  if (--repeats_ > 0) speak_soon(repeats_, now);
  return own_;
}

Nanos Landmarks::settled_for(Counter now) const {
  const Counter begun = joined_ + (urgent_ ? 4 * pace_.period : kCalmAfter);
  const Nanos quiet =
      urgent_ ? std::max(16 * quickest_, 4 * pace_.period) : std::max(16 * quickest_, 2 * pace_.silence);
  return now - std::max(changed_, begun) - quiet;
}

std::optional<std::uint8_t> Landmarks::reach(Counter now) const {
  if (own_.map == 0 || settled_for(now) <= 0) return std::nullopt;
  // The few furthest say more about the mine's deepest hundredth than the single furthest does.
  Highest<std::uint8_t, kFurthest> furthest(0);
  for (const std::uint8_t hops : own_.hops) {
    if (hops != kUnknownReach && hops > furthest.all().back()) furthest.add(hops);
  }
  const std::size_t sum = std::accumulate(furthest.all().begin(), furthest.all().end(), kFurthest / 2);
  return static_cast<std::uint8_t>(
      std::max<std::size_t>(sum / kFurthest, 1));  // 0 stands for a device with a feed.
}

}  // namespace meshtime
