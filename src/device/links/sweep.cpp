#include "device/links/sweep.h"

#include <bit>
#include <cstdlib>

#include "common/base/extremes.h"

namespace meshtime {
namespace {

constexpr std::int64_t kSlotsPerHop = 6;  // A hop passes about three devices.
constexpr std::int64_t kSlowSlotsPerHop = 10;
constexpr std::int64_t kSlack = 3;        // How far the wanted slot may move before the device follows it.
constexpr std::int64_t kPlainTunnel = 8;  // Neighbours. More than that means branches, which share the air.
constexpr int kPatience = 6;              // How many rounds a slot must seem bad before it is given up.
constexpr std::int64_t kSweepPassed = 4 * kSlotsPerHop;

}  // namespace

Sweep::Sweep(const MineRules& rules, bool vehicle, std::uint64_t seed)
    : pace_(rules),
      vehicle_(vehicle),
      trim_(static_cast<std::size_t>(rules.tolerated_faults)),
      random_(seed) {}

// One hop past the shallowest neighbours that a liar cannot have made up. Averaging two of them gives each
// device along a tunnel a depth of its own.
std::int64_t Sweep::find_depth(const Neighbourhood& neighbourhood, GroupId group, Counter now) const {
  Lowest<std::int64_t, 3> lowest(kUnknownDepth);
  std::int64_t around = 0;
  for (const auto& neighbour : neighbourhood.all()) {
    if (!neighbourhood.sound(*neighbour, now) || neighbour->group() != group) continue;
    ++around;
    lowest.add(neighbour->depth());
  }
  const std::int64_t first = lowest.without(trim_);
  const std::int64_t second = std::min(lowest.without(trim_ + 1), first + kDepthPerHop);
  const std::int64_t hop = kDepthPerHop * std::clamp(around, kPlainTunnel, 3 * kPlainTunnel) / kPlainTunnel;
  return std::min((first + second) / 2 + hop, kUnknownDepth);
}

void Sweep::choose_slot(const Slots& taken, std::int64_t wanted) {
  wanted_ = wanted;
  held_for_ = 0;
  slot_ = wanted % pace_.slots;
  // Two devices that want the same slot must not always land on the same one.
  std::int64_t skip = random_.below(2);
  for (std::int64_t tried = 0; tried < pace_.slots; ++tried, slot_ = (slot_ + 1) % pace_.slots) {
    if (!taken[static_cast<std::size_t>(slot_)] && skip-- == 0) return;
  }
  slot_ = random_.below(pace_.slots);
}

void Sweep::update(const Neighbourhood& neighbourhood, GroupId group, bool member, Counter now) {
  depth_ = group == 0 ? kUnknownDepth : member ? 0 : find_depth(neighbourhood, group, now);
  if (depth_ == kUnknownDepth) {
    slot_ = kNoSlot;
    return;
  }
  const std::int64_t wanted = depth_ * (pace_.slow ? kSlowSlotsPerHop : kSlotsPerHop) / kDepthPerHop;
  // Nobody waits for a vehicle, and no slot would stay free for it, so it speaks at random once the sweep is
  // past.
  if (vehicle_) {
    slot_ = (wanted + kSweepPassed + random_.below(kSweepPassed)) % pace_.slots;
    return;
  }
  Slots taken;
  const auto take = [&](std::int64_t slot) {
    if (slot != kNoSlot) taken[static_cast<std::size_t>(slot)] = true;
  };
  bool unheard = false;
  int delayed = 0;  // Neighbours that get its beacons late, less those that get them on time.
  for (const auto& neighbour : neighbourhood.all()) {
    if (!neighbourhood.sound(*neighbour, now) || neighbour->group() != group) continue;
    take(neighbour->beacon.slot);
    for (const Echo& echo : neighbour->beacon.echoes) {
      if (echo.slot != slot_ || !neighbourhood.is_own_tag(echo.tag)) take(echo.slot);
    }
    delayed += neighbour->delayed_run >= kPatience ? 1 : -1;
    // Two hidden devices in one slot drown each other, so nobody can report the clash.
    constexpr unsigned kRecent = (1U << kPatience) - 1;
    unheard =
        unheard || ((neighbour->echoed_bits & kRecent) == 0 && now - neighbour->heard.counter < pace_.period);
  }

  ++held_for_;
  if (slot_ == kNoSlot || std::abs(wanted - wanted_) > kSlack) {
    choose_slot(taken, wanted);
  } else if ((taken[static_cast<std::size_t>(slot_)] ||
              ((unheard || delayed > 0) && held_for_ > kPatience)) &&
             random_.below(2) == 0) {
    take(slot_);
    choose_slot(taken, wanted);
  }
}

Counter Sweep::next(Counter now, const std::optional<Trend>& course) {
  if (slot_ == kNoSlot || !course)
    return now + pace_.period - pace_.period / 8 + random_.below(pace_.period / 4);
  const Counter soonest = now + pace_.period / 2;
  const Nanos phase = (course->at(soonest.ns) - slot_ * pace_.slot) % pace_.period;
  return soonest + (pace_.period - phase) % pace_.period;
}

}  // namespace meshtime
