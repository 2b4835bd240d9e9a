// Every window of time that the proof relies on, and how they must relate. See docs/bound.md.
#pragma once

#include <algorithm>
#include <span>
#include <utility>

#include "device/roster/roster.h"

namespace meshtime {

/// A device counts as faulty for 60 s after its fault, so a neighbourhood has at most one faulty device in
/// any span shorter than that, and two in twice that. These are a little less, as counters measure them.
inline constexpr Nanos kOneFaultWindow = 58 * kSecond;
inline constexpr Nanos kTwoFaultWindow = 118 * kSecond;

/// Claims that a fixed device combines were heard within this of each other, so at most one is a lie.
inline constexpr Nanos kSourceWindow = 20 * kSecond;

/// A liar that is cut off makes way for another at once, so its last words must second nobody for long. A
/// neighbour's bounds and lines count until it has missed a turn. That does not apply beside a flagged
/// neighbour, which is the one fault there, and leaves no source to spare.
constexpr Nanos bounds_count_for(Nanos round) { return round + round / 4; }

/// How many of the devices that one hears together may be faulty. A vehicle's reach is no neighbourhood, but
/// lies within those of the two fixed devices that it is between.
constexpr std::size_t liars_in_reach(const MineRules& rules, bool vehicle) {
  return static_cast<std::size_t>(rules.tolerated_faults) * (vehicle ? 2 : 1);
}
/// So a vehicle combines only those that were in reach at one instant. Given the spans for which each has
/// been, this is the most that were, and the latest instant at which so many were.
inline std::pair<std::size_t, Counter> most_together(std::span<const Interval<Counter>> in_reach) {
  std::pair most(std::size_t{0}, Counter{});
  for (const Interval<Counter>& span : in_reach) {
    const auto count =
        std::ranges::count_if(in_reach, [&](const auto& each) { return each.contains(span.latest); });
    most = std::max(most, {static_cast<std::size_t>(count), span.latest});
  }
  return most;
}

/// Members bend their lines at multiples of this, in group time, or sooner while the group is young.
inline constexpr Nanos kSegment = 20 * kSecond;
/// A line is stated at most this long before its knee.
inline constexpr Nanos kLongestLead = 10 * kSecond;
/// For this long after its knee, at most one member can have been faulty since it stated its line.
inline constexpr Nanos kFreshFor = kOneFaultWindow - kLongestLead;
/// For this long after its knee, a line says how far later ones may turn from it.
inline constexpr Nanos kUsualNotice = 63 * kSecond;
/// The same on a radio so slow that a line may take a minute to cross the mine.
inline constexpr Nanos kLongNotice = 103 * kSecond;
constexpr Nanos notice_span(const MineRules& rules) {
  return rules.frames_per_ks < 1'000 ? kLongNotice : kUsualNotice;
}
/// A vote outlasts the next two, and this much more, so that a lease ends just after a knee.
inline constexpr Nanos kLeaseOverhang = 2 * kSecond;
/// How long past readings stay answerable: the two minutes that clients are promised, and as long as a
/// request may wait for its turn.
inline constexpr Nanos kHistory = 150 * kSecond;

/// Mesh time keeps within this of the rate of true time.
inline constexpr std::int64_t kTimelinePpb = 480 * kPpm;
/// A notice this wide promises nothing.
inline constexpr std::int64_t kNoNoticePpb = 2 * kTimelinePpb;
/// Nobody says `anchored` without proof that true time is this close to mesh time.
inline constexpr Nanos kAnchorTolerance = 20 * kMillisecond;

/// The most that a line may gain on a sound counter, or lose. What is left of `kTimelinePpb` lets group time
/// pass from one sound line to another between two faults.
constexpr std::int64_t steering_limit(const Ratings& ratings) {
  return kTimelinePpb - ratings.offset_ppb - 5 * kPpm;
}
/// Under a wide rating that is less than two sound counters can differ by, so a member that proves its
/// counter to be far from the other end of the rating may go as far as this.
constexpr std::int64_t steepest_line(const Ratings& ratings) {
  return std::max(steering_limit(ratings), 2 * ratings.offset_ppb + 25 * kPpm);
}
/// The most that mesh time can gain on a sound counter, or lose.
constexpr std::int64_t widening_rate(const Ratings& ratings) {
  return kTimelinePpb + ratings.offset_ppb + kPpm;
}

static_assert(kLongestLead + kSegment < kOneFaultWindow, "a line is fresh until well after the next is due");
static_assert(kLongestLead + kLongNotice < kTwoFaultWindow, "no notice outlasts two faults");
static_assert(3 * kSegment + kLeaseOverhang < kUsualNotice, "the usual lease ends inside the notice");

}  // namespace meshtime
