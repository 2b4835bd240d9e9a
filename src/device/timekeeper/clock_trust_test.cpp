#include "device/timekeeper/clock_trust.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace meshtime {
namespace {

Interval<MeshTime> near(Nanos time, Nanos half_width = kMillisecond) {
  return Interval<MeshTime>{{time}, {time}}.widened(half_width);
}

/// A neighbour whose counter runs true but for `ppb`.
struct Witness {
  /// Frames pass both ways at a true time, when this device's counter is `error` ahead of it.
  void exchange(Nanos time, Nanos error = 0) {
    const Nanos floor = Ratings{}.floor(0);
    const auto theirs = [&](Nanos at) { return at + scale_down(at, ppb, kSecond); };
    EXPECT_EQ(link.add_outbound({time + error, theirs(time + floor + delay)}), 0);
    EXPECT_EQ(link.add_inbound({theirs(time), time + error + floor + delay}), 0);
  }

  std::int64_t ppb = 0;
  Nanos delay = kMicrosecond;
  Link link{{}, between_devices({}, false, false)};
};

/// Runs a device among witnesses for some seconds, and gives all the slip found.
Slip watch(ClockTrust& trust, std::span<Witness> witnesses, Interval<Nanos> seconds, Nanos error = 0) {
  Slip found;
  for (Nanos time = seconds.earliest * kSecond; time < seconds.latest * kSecond; time += kSecond / 2) {
    std::vector<Link*> links;
    for (Witness& witness : witnesses) {
      witness.exchange(time, error);
      links.push_back(&witness.link);
    }
    found = found + trust.check(links, {time + error}).value_or(Slip{});
  }
  return found;
}

// A reading is trusted only if a fault of its own could not yet have been forgiven unseen.
TEST(ClockTrust, NoReadingIsTrustedAMinuteAfterItWasLastSeenOrSoonAfterAFault) {
  int trusted = 0;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    ClockTrust trust({}, false, {});
    Counter measured;  // No measurement that is still held went unseen since.
    std::optional<Counter> fault;
    Witness witness;
    for (Counter now; now.ns < 3'600 * kSecond; now.ns += random.below(90 * kSecond) >> random.below(5)) {
      if (trust.at(now) == Trust::trusted) {
        ++trusted;
        ASSERT_LT(now - (fault ? std::max(measured, *fault + Pace({}).probation()) : measured),
                  kOneFaultWindow);
        ASSERT_TRUE(!fault || now - *fault >= Pace({}).probation());
      }
      if (trust.lapsed(now)) {
        measured = now;
        witness.link.clear();
        ASSERT_EQ(trust.at(now), Trust::unchecked);
      }
      if (random.below(30) == 0) trust.on_fault(fault.emplace(now));
      if (random.below(2) == 0) continue;
      witness.exchange((measured = now).ns);
      trust.check(std::array{&witness.link}, now);
      ASSERT_FALSE(trust.has_jumped(MeshTime{now.ns}, near(now.ns), now, now));
      ASSERT_EQ(trust.since(), fault.value_or(Counter{}));
    }
  }
  EXPECT_GT(trusted, 20'000);
}

TEST(ClockTrust, AfterALapseNeighboursAloneDoNotRestoreIt) {
  ClockTrust trust({}, false, {});
  const Counter now{kOneFaultWindow};
  EXPECT_EQ(trust.at(now), Trust::unwitnessed);
  EXPECT_TRUE(trust.lapsed(now));
  EXPECT_EQ(trust.at(now + kSecond), Trust::unchecked);
  EXPECT_FALSE(trust.has_jumped({}, near(0), now + kSecond, now + kSecond));
  EXPECT_EQ(trust.at(now + kSecond), Trust::trusted);
}

TEST(ClockTrust, OnlyALinkThatSpansASilenceShowsThatTheCounterDidNotJumpInIt) {
  for (const bool restarted : {false, true}) {
    ClockTrust trust({}, false, {});
    std::array<Witness, 1> witnesses;
    watch(trust, witnesses, {0, 10});
    if (restarted) witnesses[0].link.clear();
    watch(trust, witnesses, {30, 70});
    EXPECT_EQ(trust.at({70 * kSecond}), restarted ? Trust::unwitnessed : Trust::trusted);
  }
}

TEST(ClockTrust, AStepThatNoLinkContradictsIsFoundAsSlipWithinAMinute) {
  for (const Nanos step : {-8 * kMillisecond, 8 * kMillisecond}) {
    ClockTrust trust({}, false, {});
    std::array<Witness, 2> witnesses{{{.ppb = 10 * kPpm}, {.ppb = -10 * kPpm}}};
    watch(trust, witnesses, {0, 100});
    for (Witness& witness : witnesses) witness.delay = 10 * kMillisecond;
    const Slip slip = watch(trust, witnesses, {100, 154}, step);
    EXPECT_GE(step > 0 ? slip.ahead : slip.behind, 8 * kMillisecond);
    EXPECT_EQ(trust.slip_lately(), slip);
  }
}

TEST(ClockTrust, ACounterSlipsOnlyByWhatItGainsOnAllItsNeighbours) {
  for (const std::int64_t faster_ppm : {5, -5}) {
    ClockTrust trust({}, false, {});
    std::array<Witness, 2> witnesses{{{.ppb = faster_ppm * kPpm}, {.ppb = -40 * kPpm}}};
    const Slip slip = watch(trust, witnesses, {0, 1000});
    EXPECT_EQ(slip.behind, 0);
    EXPECT_NEAR(static_cast<double>(slip.ahead), faster_ppm > 0 ? 0 : 5.5e6, 0.6e6);
  }
}

TEST(ClockTrust, ADoubtLeavesEarlierReadingsTrusted) {
  ClockTrust trust({}, false, {});
  const Counter unseen_from = trust.lapsed({100 * kSecond}).value_or(Counter{});
  EXPECT_EQ(trust.at(unseen_from - 1), Trust::trusted);
  EXPECT_EQ(trust.at(unseen_from), Trust::unchecked);
  EXPECT_GT(unseen_from.ns, 50 * kSecond);
}

TEST(ClockTrust, BoundsTooWideToShowAJumpDoNotClearTheClock) {
  ClockTrust trust({}, false, {});
  trust.has_jumped(MeshTime{}, near(0), {}, {});
  const Counter now{100 * kSecond};
  trust.lapsed(now);
  EXPECT_FALSE(trust.has_jumped(MeshTime{now.ns - kSecond}, near(now.ns).widened(kSecond), now, now));
  EXPECT_EQ(trust.at(now), Trust::unchecked);
  EXPECT_TRUE(trust.has_jumped(MeshTime{now.ns - kSecond}, near(now.ns), now, now));
}

TEST(ClockTrust, WhereNoFaultIsToleratedNoWitnessIsNeeded) {
  EXPECT_EQ(ClockTrust({.tolerated_faults = 0}, false, {}).at({3'600 * kSecond}), Trust::trusted);
}

TEST(ClockTrust, ACounterThatGoesBackIsReportedOnceButCallsMayBeALittleOutOfOrder) {
  ClockTrust trust({}, false, {});
  EXPECT_FALSE(trust.went_back({10 * kSecond}));
  EXPECT_FALSE(trust.went_back({10 * kSecond - 60 * kMillisecond}));
  EXPECT_TRUE(trust.went_back({10 * kSecond - 120 * kMillisecond}));
  EXPECT_FALSE(trust.went_back({10 * kSecond - 120 * kMillisecond}));
}

// A false alarm would unset a sound clock.
TEST(ClockTrust, NoSlewWithinTheLimitsIsTakenForAJump) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Random random(seed);
    ClockTrust trust({}, false, {});
    const Nanos way = seed % 2 == 0 ? 1 : -1;
    for (Counter now; now.ns < 3'600 * kSecond; now.ns += random.below(200 * kSecond) >> random.below(8)) {
      trust.lapsed(now);
      const Nanos time = now.ns + way * drift(now.ns, kTimelinePpb);
      const auto slack = [&] { return random.below(kSecond) >> random.below(30); };
      const MeshTime clock{now.ns - way * drift(now.ns, 500 * kPpm)};
      ASSERT_FALSE(trust.has_jumped(clock, {{time - slack()}, {time + slack()}}, now, now)) << seed;
    }
  }
}

TEST(ClockTrust, AJumpThatOldBoundsHidForAMinuteIsOnlySlewedAway) {
  ClockTrust trust({.tolerated_faults = 0}, false, {});
  const Counter hidden_until{50 * kSecond};
  trust.has_jumped(MeshTime{hidden_until.ns}, near(hidden_until.ns), {}, hidden_until);
  const Counter now{70 * kSecond};
  EXPECT_FALSE(trust.has_jumped(MeshTime{now.ns + kSecond}, near(now.ns), now, now));
}

TEST(ClockTrust, AJumpResetsTheClockOnlyWhileItIsFaultyOrHasGivenNoTime) {
  for (const bool withheld : {false, true}) {
    for (const Nanos later : {kSecond, 100 * kSecond}) {
      for (const Nanos jump : {-kSecond, kSecond}) {
        ClockTrust trust({}, false, {});
        trust.has_jumped(MeshTime{}, near(0), {}, {});
        if (withheld) trust.lapsed({later});
        EXPECT_EQ(trust.has_jumped(MeshTime{later + jump}, near(later), {later}, {later}),
                  withheld || later == kSecond);
      }
    }
  }
}

TEST(ClockTrust, TheFirstNeighbourThatItMetCannotMakeItLapseByLeaving) {
  ClockTrust trust({}, false, {});
  std::array<Witness, 3> witnesses;
  watch(trust, std::span(witnesses).first(1), {0, 2});
  watch(trust, witnesses, {2, 5});
  watch(trust, std::span(witnesses).last(2), {5, 70});
  EXPECT_EQ(trust.at({70 * kSecond}), Trust::trusted);
}

TEST(ClockTrust, StaysWitnessedWhileItsNeighboursRestartInTurn) {
  ClockTrust trust({}, false, {});
  std::array<Witness, 3> witnesses;
  watch(trust, witnesses, {0, 62});
  Nanos second = 62;
  for (Witness& witness : witnesses) {
    witness = {};
    watch(trust, witnesses, {second, second + 4});
    second += 4;
  }
  for (; second < 200; ++second) {
    watch(trust, witnesses, {second, second + 1});
    ASSERT_EQ(trust.at({second * kSecond}), Trust::trusted) << second;
  }
}

}  // namespace
}  // namespace meshtime
