#include "client/cpp/order.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace meshtime::client {
namespace {

Answer between(Nanos earliest, Nanos latest, BootId boot) {
  return {.status = Status::synchronized,
          .boot = boot,
          .time = MeshTime{earliest},
          .interval = Interval<MeshTime>{{earliest}, {latest}}};
}

TEST(Order, TouchingIntervalsCannotBeOrdered) {
  EXPECT_TRUE(surely_before(between(0, 10, 1), between(11, 20, 2)));
  EXPECT_FALSE(surely_before(between(0, 10, 1), between(10, 20, 2)));
  EXPECT_FALSE(surely_before(between(11, 20, 2), between(0, 10, 1)));
  EXPECT_FALSE(surely_before(Answer{}, between(0, 10, 1)));
  EXPECT_FALSE(surely_before(between(0, 10, 1), Answer{}));
}

TEST(Order, GroupIntervalsCountOnlyWithinOneGroup) {
  Answer first = between(0, 100, 1);
  Answer second = between(0, 100, 2);
  first.group_interval = {{0}, {1}};
  second.group_interval = {{2}, {3}};
  EXPECT_TRUE(surely_before(first, second));
  second.group = 7;
  EXPECT_FALSE(surely_before(first, second));
}

// Counters step back, eras share a number, and groups share the first half of a name.
TEST(Order, NeverContradictsTheTruth) {
  Random random(1);
  const auto observe = [&](Nanos truth) {
    const EraId era{1, {9, random.next() % 2}};
    const Nanos in_era = truth + static_cast<Nanos>(era.name.low) * 700;
    Answer answer = between(in_era - random.below(300), in_era + random.below(300), 1 + random.next() % 3);
    answer.era = era;
    answer.counter = {truth % 600 + static_cast<Nanos>(answer.boot) * 5'000};
    answer.group = {random.next() % 2, random.next() % 2};
    const Nanos in_group = in_era + static_cast<Nanos>(answer.group.high + 2 * answer.group.low) * 250;
    answer.group_interval = {{in_group - random.below(30)}, {in_group + random.below(30)}};
    answer.true_interval = {{truth + 900 - random.below(200)}, {truth + 900 + random.below(200)}};
    return answer;
  };
  int ordered = 0;
  for (int i = 0; i < 20'000; ++i) {
    const Nanos first = random.below(1'000);
    const Nanos second = random.below(1'000);
    if (!surely_before(observe(first), observe(second))) continue;
    ASSERT_LT(first, second);
    ++ordered;
  }
  EXPECT_GT(ordered, 5'000);
}

TEST(Tightness, HoldoverPassesOnlyForTheGroup) {
  Answer answer = between(0, 400, 1);
  EXPECT_TRUE((Tightness{200}.met_by(answer)));
  EXPECT_FALSE((Tightness{199}.met_by(answer)));
  EXPECT_FALSE((Tightness{200, true}.met_by(answer)));
  answer.status = Status::holdover;
  answer.group_interval = answer.interval;
  EXPECT_FALSE((Tightness{200}.met_by(answer)));
  EXPECT_TRUE((Tightness{200, true}.met_by(answer)));
}

TEST(Order, ErasAreComparedOnlyByTrueTime) {
  Answer first{.boot = 1, .interval = {{{1}, {2}}}, .group_interval = {{{1}, {2}}}};
  Answer second{.boot = 2, .interval = {{{3}, {4}}}, .group_interval = {{{3}, {4}}}};
  EXPECT_TRUE(surely_before(first, second));
  second.era.number = 1;
  EXPECT_FALSE(surely_before(first, second));
  first.true_interval = {{5}, {6}};
  second.true_interval = {{7}, {8}};
  EXPECT_TRUE(surely_before(first, second));
}

}  // namespace
}  // namespace meshtime::client
