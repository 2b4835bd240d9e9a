#include "inquiry/order.h"

#include <gtest/gtest.h>

namespace meshtime::inquiry {
namespace {

constexpr Nanos kNoon = 1'800'000'000 * kSecond;

Interval<MeshTime> around(Nanos offset, Nanos half_width) {
  return {{kNoon + offset - half_width}, {kNoon + offset + half_width}};
}

Timing stamp(DeviceId device, Nanos offset, Nanos half_width, GroupId group = 0) {
  Timing timing{device,
                {.reason = Reason::none,
                 .counter = {offset},
                 .boot = device + 1,
                 .interval = around(offset, half_width),
                 .group = group}};
  if (group != 0) timing.answer.group_interval = around(offset, 50 * kMicrosecond);
  return timing;
}

TEST(Compare, OverlappingIntervalsCannotBeOrdered) {
  EXPECT_EQ(compare(stamp(1, 0, 100), stamp(2, 200, 100)).order, Order::cannot_tell);
  EXPECT_EQ(compare(stamp(1, 0, 100), stamp(2, 210, 100)).order, Order::before);
  EXPECT_EQ(compare(stamp(2, 210, 100), stamp(1, 0, 100)).order, Order::after);
}

TEST(Compare, APossibleRetryIsOnlyEverShownToHaveComeFirst) {
  Timing retry = stamp(1, kSecond, 100);
  retry.no_later_than = true;
  const Timing early = stamp(2, 0, 100);
  const Timing late = stamp(2, 2 * kSecond, 100);
  EXPECT_EQ(compare(early, retry).order, Order::cannot_tell);
  EXPECT_EQ(compare(retry, early).order, Order::cannot_tell);
  EXPECT_EQ(compare(retry, late).order, Order::before);
  EXPECT_EQ(compare(late, retry).order, Order::after);
  for (const Timing& other : {early, late, stamp(2, kSecond, 100)}) EXPECT_FALSE(compare(retry, other).gap);
}

TEST(Compare, TheGapAllowsForMeshTimeHavingSlewed) {
  const Interval<Nanos> gap = compare(stamp(1, 0, 0), stamp(2, 100 * kSecond, 0)).gap.value();
  EXPECT_TRUE(gap.contains(static_cast<Nanos>(100e9 / (1 - 480e-6))));
  EXPECT_TRUE(gap.contains(static_cast<Nanos>(100e9 / (1 + 480e-6))));
  EXPECT_LT(gap.half_width(), 50 * kMillisecond);
}

TEST(Compare, GroupIntervalsCountOnlyWithinOneGroup) {
  const Comparison same = compare(stamp(1, 0, kSecond, 7), stamp(2, kMillisecond, kSecond, 7));
  EXPECT_EQ(same.order, Order::before);
  EXPECT_EQ(same.basis, Basis::group);
  EXPECT_EQ(compare(stamp(1, 0, kSecond, 7), stamp(2, kMillisecond, kSecond, 8)).order, Order::cannot_tell);
}

TEST(Compare, ErasAreComparedOnlyByTrueTime) {
  Timing first = stamp(1, 0, 100, 7);
  Timing second = stamp(2, kSecond, 100, 7);
  second.answer.era.number = 1;
  EXPECT_FALSE(compare(first, second).gap);
  first.answer.true_interval = {{kNoon + 5}, {kNoon + 9}};
  second.answer.true_interval = {{kNoon}, {kNoon + 4}};
  EXPECT_EQ(compare(first, second).order, Order::after);
}

TEST(Compare, AStampInDoubtProvesNothing) {
  Timing doubted = stamp(2, kSecond, 100);
  doubted.in_doubt = true;
  EXPECT_FALSE(compare(stamp(1, 0, 100), doubted).gap);
  EXPECT_FALSE(compare(doubted, stamp(1, 0, 100)).gap);
}

TEST(Compare, ACounterOrdersOnlyItsOwnStart) {
  Timing first{1, {.counter = {0}, .boot = 5}};
  Timing second{1, {.counter = {kMicrosecond}, .boot = 5}};
  EXPECT_EQ(compare(first, second).order, Order::before);
  EXPECT_EQ(compare(first, first).order, Order::cannot_tell);
  second.answer.reason = Reason::own_clock_fault;
  EXPECT_FALSE(compare(first, second).gap);
  second.answer = {.counter = {kMicrosecond}, .boot = 6};
  EXPECT_FALSE(compare(first, second).gap);
}

TEST(Compare, ScalesThatContradictEachOtherProveNothing) {
  Timing second = stamp(2, kMillisecond, 100, 7);
  second.answer.group_interval = around(-kMillisecond, 100);
  const Comparison found = compare(stamp(1, 0, 100, 7), second);
  EXPECT_TRUE(found.conflict);
  EXPECT_EQ(found.order, Order::cannot_tell);
  EXPECT_FALSE(found.gap);
}

TEST(Compare, AbsurdIntervalsAreIgnored) {
  Timing absurd = stamp(2, 0, 0);
  absurd.answer.interval = {{std::numeric_limits<Nanos>::min()}, {kNoon}};
  EXPECT_FALSE(compare(stamp(1, kSecond, 100), absurd).gap);
}

TEST(Gap, IsShownRoundedOutward) {
  EXPECT_EQ(format_gap({-1, 310'201}), "-0.1 to 310.3 us");
  EXPECT_EQ(format_gap({-2'000'000'001, -1'000'000'999}), "-2.000001 to -1.000000 s");
}

TEST(Compare, AGapAcrossASeamRestsOnCalendarsUnlessAGroupOrTrueTimeGivesIt) {
  Timing first = stamp(1, 0, kSecond, 1);
  Timing second = stamp(2, 100 * kSecond, kSecond, 2);
  second.answer.boot = first.answer.boot + 1;
  EXPECT_EQ(compare(first, second).basis, Basis::mine);
  second.seam = Seam{5};
  EXPECT_EQ(compare(first, second).basis, Basis::calendars);
  first.answer.true_interval = {{0}, {1}};
  second.answer.true_interval = {{100 * kSecond}, {100 * kSecond}};
  EXPECT_EQ(compare(first, second).basis, Basis::true_time);
  first.answer.true_interval.reset();
  second.answer.group = 1;
  EXPECT_NE(compare(first, second).basis, Basis::calendars);
}

}  // namespace
}  // namespace meshtime::inquiry
