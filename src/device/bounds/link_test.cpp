#include "device/bounds/link.h"

#include <gtest/gtest.h>

#include "device/bounds/test_clock.h"

namespace meshtime {
namespace {

constexpr std::size_t kBytes = 270;

struct Wire {
  Wire(const Ratings& rated, TestClock own, TestClock other)
      : ratings(rated), mine(own), theirs(other), link(rated, between_devices(rated, false, false)) {}

  /// Each gives the contradiction that the link finds.
  Nanos hear(Exact time, Nanos extra) {
    return link.add_inbound(
        {theirs.reading(time), mine.reading(time + ratings.floor(kBytes) + extra), kBytes});
  }
  Nanos say(Exact time, Nanos extra) {
    return link.add_outbound(
        {mine.reading(time), theirs.reading(time + ratings.floor(kBytes) + extra), kBytes});
  }
  std::optional<Interval<Nanos>> settle(Nanos counter) {
    const auto crossing = link.crossing(counter);
    if (!crossing) return std::nullopt;
    const Interval<Nanos> bounds = crossing->at(counter, link.freedom());
    link.settle({counter, bounds});
    return bounds;
  }

  Ratings ratings;
  TestClock mine;
  TestClock theirs;
  Link link;
};

// Frames take exactly the floor, but for some that queue, and half are lost.
TEST(Link, HoldsExtremeClocksAndNeverAccusesThem) {
  Random random(1);
  for (int round = 0; round < 200; ++round) {
    const Ratings ratings = some_ratings(round);
    Wire wire(ratings, TestClock::extreme(ratings, 500e9L, random),
              TestClock::extreme(ratings, 500e9L, random));
    const auto extra = [&] { return random.below(4) == 0 ? random.below(20 * kMillisecond) : 0; };
    int bounded = 0;
    for (Nanos time = 420 * kSecond; time < 580 * kSecond;
         time += 300 * kMillisecond + random.below(kSecond)) {
      ASSERT_EQ(random.below(2) == 0 ? wire.hear(time, extra()) : 0, 0) << round;
      ASSERT_EQ(random.below(2) == 0 ? wire.say(time + 100 * kMillisecond, extra()) : 0, 0) << round;
      const Nanos counter = wire.theirs.reading(time - random.below(2 * kSecond));
      const auto bounds = wire.settle(counter);
      if (!bounds) continue;
      ASSERT_GE(room(*bounds, wire.mine.at(wire.theirs.when(counter))), 0) << round;
      ++bounded;
    }
    ASSERT_GT(bounded, 150);
  }
}

TEST(Link, WithNoExtraDelayIsGoodToAMicrosecond) {
  Wire wire({}, {.ppb = 50'000, .tick = 63}, {.ppb = -50'000, .tick = 63});
  std::optional<Interval<Nanos>> bounds;
  for (Nanos time = kSecond; time < 30 * kSecond; time += kSecond / 2) {
    wire.hear(time, 0);
    wire.say(time + 250 * kMillisecond, 0);
    bounds = wire.settle(wire.theirs.reading(time - 500 * kMillisecond));
  }
  EXPECT_LE(bounds.value_or(Interval<Nanos>{0, kSecond}).half_width(), kMicrosecond);
}

TEST(Link, AJumpEitherWayIsAContradictionAndEmptiesIt) {
  for (const Nanos jump : {-kMillisecond, kMillisecond}) {
    Wire wire({}, {}, {});
    wire.hear(1e9L, 0);
    wire.say(1.2e9L, 0);
    wire.theirs.at_pivot += jump;
    EXPECT_GT(wire.hear(1.5e9L, 0) + wire.say(1.7e9L, 0), kMillisecond * 9 / 10);
    EXPECT_FALSE(wire.link.crossing(2 * kSecond));
  }
}

TEST(Link, SoIsAJumpInASilenceForAsLongAsThatCountsAsAFault) {
  for (const Nanos jump : {-kSecond, Nanos{0}, kSecond}) {
    for (const Exact silence : {30e9L, 45e9L, 55e9L}) {
      Wire wire({}, {}, {});
      wire.hear(1e9L, 0);
      wire.say(1.2e9L, 0);
      wire.theirs.at_pivot += jump;
      EXPECT_EQ(wire.hear(silence, 0) + wire.say(silence + 2e8L, 0) > 0, jump != 0 && silence < 50e9L);
    }
  }
}

TEST(Link, SoIsALeapThatMakesEveryFrameLookOld) {
  Wire wire({}, {}, {});
  wire.hear(1e9L, 0);
  wire.say(1.2e9L, 0);
  wire.theirs.at_pivot += 3'000 * kSecond;
  EXPECT_EQ(wire.say(1.5e9L, 0), 0) << "it could have been late";
  EXPECT_GT(wire.hear(1.7e9L, 0), 2'999 * kSecond);
}

}  // namespace
}  // namespace meshtime
