#include "device/mac/rhythm.h"

#include <gtest/gtest.h>

#include "device/mac/test_air.h"

namespace meshtime {
namespace {

TEST(Rhythm, ANeighbourIsStillFoundWhileThisDevicesRoundsRunWild) {
  const Pace pace(TestAir::kChannels);
  const Hopping hopping(pace, TestAir::kChannels.ratings.channels);
  const Trend wild{0, 0, -560 * kPpm};
  Rhythm rhythm;
  // By how much the turn after this one is misjudged.
  const auto miss_after = [&](std::int64_t round, const Trend& own, Nanos late = 0) {
    const Uptime at{round * pace.period + late};
    rhythm.observe({.at = at, .uptime = at.ns, .exact = true}, own, pace, hopping);
    return std::abs(next_phase(rhythm.rounds(own), 0, pace.period, at.ns + pace.period / 2) - at.ns -
                    pace.period);
  };
  EXPECT_GT(miss_after(1, wild), 300 * kMicrosecond);
  EXPECT_GT(miss_after(6, wild), 300 * kMicrosecond);
  EXPECT_LT(miss_after(11, wild), kMicrosecond);
  EXPECT_LT(miss_after(12, {}), kMicrosecond);
  // One beacon that is late shows no rate.
  EXPECT_LT(miss_after(13, {}, 200 * kMicrosecond), kMicrosecond);
  EXPECT_LT(miss_after(14, {}), kMicrosecond);
}

TEST(Rhythm, AWildUptimeIsFollowedUntilItRunsSoundlyAgain) {
  const Pace pace(TestAir::kChannels);
  const Hopping hopping(pace, TestAir::kChannels.ratings.channels);
  Rhythm rhythm;
  Sighting last{.exact = true};
  const auto see = [&](std::int64_t rounds, std::int64_t ppb) {
    last.at = last.at + rounds * pace.period;
    last.uptime += rounds * pace.period + scale_down(rounds * pace.period, ppb, kSecond);
    const Nanos miss = centred(rhythm.uptime().at(last.at.ns) - last.uptime, hopping.cycle());
    rhythm.observe(last, {}, pace, hopping);
    return std::abs(miss);
  };
  for (int turn = 0; turn < 40; ++turn) {
    see(1 + turn % 7, 390 * kPpm);
    ASSERT_FALSE(rhythm.wild()) << "two sound crystals can differ by that";
  }
  for (int turn = 0; turn < 20; ++turn) see(5, 3'000 * kPpm);
  EXPECT_TRUE(rhythm.wild());
  EXPECT_LT(see(5, 3'000 * kPpm), 10 * kMicrosecond);
  for (int turn = 0; turn < 50; ++turn) see(1, 0);
  EXPECT_FALSE(rhythm.wild());
}

}  // namespace
}  // namespace meshtime
