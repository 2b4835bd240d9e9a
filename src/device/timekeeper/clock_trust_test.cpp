#include "device/timekeeper/clock_trust.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace meshtime {
namespace {

Interval<MeshTime> near(Nanos time, Nanos half_width = kMillisecond) {
  return Interval<MeshTime>{{time}, {time}}.widened(half_width);
}

// A reading is trusted only if a fault of its own could not yet have been forgiven unseen.
TEST(ClockTrust, NoReadingIsTrustedAMinuteAfterItWasLastSeenOrSoonAfterAFault) {
  int trusted = 0;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    ClockTrust trust({}, {});
    Counter measured;  // No measurement that is still held went unseen since.
    std::optional<Counter> fault;
    for (Counter now; now.ns < 3'600 * kSecond; now.ns += random.below(90 * kSecond) >> random.below(5)) {
      if (trust.at(now) == Trust::trusted) {
        ++trusted;
        ASSERT_LT(now - (fault ? std::max(measured, *fault + Pace({}).probation()) : measured),
                  kOneFaultWindow);
        ASSERT_TRUE(!fault || now - *fault >= Pace({}).probation());
      }
      if (trust.lapsed(now)) {
        measured = now;
        ASSERT_EQ(trust.at(now), Trust::unchecked);
      }
      if (random.below(30) == 0) trust.on_fault(fault.emplace(now));
      if (random.below(2) == 0) continue;
      trust.finds_gap({}, measured = now);
      ASSERT_FALSE(trust.has_jumped(MeshTime{now.ns}, near(now.ns), now));
      ASSERT_EQ(trust.since(), fault.value_or(Counter{}));
    }
  }
  EXPECT_GT(trusted, 20'000);
}

TEST(ClockTrust, AfterALapseNeighboursAloneDoNotRestoreIt) {
  ClockTrust trust({}, {});
  const Counter now{kOneFaultWindow};
  EXPECT_EQ(trust.at(now), Trust::unwitnessed);
  EXPECT_TRUE(trust.lapsed(now));
  trust.finds_gap({}, now + kSecond);
  EXPECT_EQ(trust.at(now + kSecond), Trust::unchecked);
  EXPECT_FALSE(trust.has_jumped({}, near(0), now + kSecond));
  EXPECT_EQ(trust.at(now + kSecond), Trust::trusted);
}

TEST(ClockTrust, OnlyALinkThatSpansASilenceShowsThatTheCounterDidNotJumpInIt) {
  for (const bool restarted : {false, true}) {
    ClockTrust trust({}, {});
    ASSERT_FALSE(trust.finds_gap({kSecond}, {2 * kSecond}));
    const Counter link_began{restarted ? 20 * kSecond : kSecond};
    EXPECT_EQ(trust.finds_gap(link_began, {22 * kSecond}), restarted);
    EXPECT_FALSE(trust.finds_gap(link_began, {23 * kSecond}));
  }
}

TEST(ClockTrust, ANewLinkIsNoWitnessWhileAnOlderMayYetBeHeard) {
  ClockTrust trust({}, {});
  trust.finds_gap({kSecond}, {2 * kSecond});
  EXPECT_FALSE(trust.finds_gap({3 * kSecond}, {5 * kSecond}));
  EXPECT_TRUE(trust.finds_gap({3 * kSecond}, {9 * kSecond}));
}

TEST(ClockTrust, BoundsTooWideToShowAJumpDoNotClearTheClock) {
  ClockTrust trust({}, {});
  trust.has_jumped(MeshTime{}, near(0), {});
  const Counter now{100 * kSecond};
  trust.lapsed(now);
  EXPECT_FALSE(trust.has_jumped(MeshTime{now.ns - kSecond}, near(now.ns).widened(kSecond), now));
  EXPECT_EQ(trust.at(now), Trust::unchecked);
  EXPECT_TRUE(trust.has_jumped(MeshTime{now.ns - kSecond}, near(now.ns), now));
}

TEST(ClockTrust, WhereNoFaultIsToleratedNoWitnessIsNeeded) {
  EXPECT_EQ(ClockTrust({.tolerated_faults = 0}, {}).at({3'600 * kSecond}), Trust::trusted);
}

TEST(ClockTrust, ACounterThatGoesBackIsReportedOnceButCallsMayBeALittleOutOfOrder) {
  ClockTrust trust({}, {});
  EXPECT_FALSE(trust.went_back({10 * kSecond}));
  EXPECT_FALSE(trust.went_back({10 * kSecond - 60 * kMillisecond}));
  EXPECT_TRUE(trust.went_back({10 * kSecond - 120 * kMillisecond}));
  EXPECT_FALSE(trust.went_back({10 * kSecond - 120 * kMillisecond}));
}

// A false alarm would unset a sound clock.
TEST(ClockTrust, NoSlewWithinTheLimitsIsTakenForAJump) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Random random(seed);
    ClockTrust trust({}, {});
    const Nanos way = seed % 2 == 0 ? 1 : -1;
    for (Counter now; now.ns < 3'600 * kSecond; now.ns += random.below(200 * kSecond) >> random.below(8)) {
      trust.lapsed(now);
      trust.finds_gap({}, now);
      const Nanos time = now.ns + way * drift(now.ns, kTimelinePpb);
      const auto slack = [&] { return random.below(kSecond) >> random.below(30); };
      const MeshTime clock{now.ns - way * drift(now.ns, 500 * kPpm)};
      ASSERT_FALSE(trust.has_jumped(clock, {{time - slack()}, {time + slack()}}, now)) << seed;
    }
  }
}

TEST(ClockTrust, AJumpResetsTheClockOnlyWhileItIsFaultyOrHasGivenNoTime) {
  for (const bool withheld : {false, true}) {
    for (const Nanos later : {kSecond, 100 * kSecond}) {
      for (const Nanos jump : {-kSecond, kSecond}) {
        ClockTrust trust({}, {});
        trust.has_jumped(MeshTime{}, near(0), {});
        if (withheld) trust.lapsed({later});
        trust.finds_gap({}, {later});
        EXPECT_EQ(trust.has_jumped(MeshTime{later + jump}, near(later), {later}),
                  withheld || later == kSecond);
      }
    }
  }
}

}  // namespace
}  // namespace meshtime
