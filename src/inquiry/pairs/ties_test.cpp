#include "inquiry/pairs/ties.h"

#include <gtest/gtest.h>

#include "device/bounds/test_clock.h"

namespace meshtime::inquiry {
namespace {

constexpr Ratings kRatings{.shock_ppb = 5 * kPpm, .wander_ppb_s = 10};

/// How often the bounds miss, and the least room that they leave, where each counter's shocks are so far
/// apart.
std::pair<int, Exact> try_clocks(Nanos between_shocks) {
  Random random(1);
  const auto around_zero = [&](Nanos most) { return random.below(2 * most + 1) - most; };
  std::pair<int, Exact> found{0, kSecond};
  for (int trial = 0; trial < 100'000; ++trial) {
    std::vector<std::pair<Nanos, Exact>> shocks;
    for (const Nanos first : {around_zero(40 * kSecond), around_zero(12 * kSecond)}) {
      for (const Nanos at : {first - between_shocks, first, first + between_shocks})
        shocks.emplace_back(
            at, std::clamp(around_zero(3 * kRatings.shock_ppb), -kRatings.shock_ppb, kRatings.shock_ppb));
    }
    const Exact wander = static_cast<Exact>(around_zero(1) * 2 * kRatings.wander_ppb_s) * 1e-18L;
    const Nanos turn = around_zero(40 * kSecond);
    const auto clock = [&](Nanos x) {
      Exact y = x + wander * (x - turn) * std::abs(x - turn) / 2;
      for (const auto& [at, ppb] : shocks) y += ppb * 1e-9L * std::max<Nanos>(x - at, 0);
      return y;
    };
    const auto slack = [&] { return random.below(2) * random.below(20 * kMicrosecond); };
    const Nanos unevenness = trial % 2 == 0 ? 10 * kMillisecond : 9 * kSecond;
    std::vector<Sample> ties;
    for (Nanos round = -50 * kSecond; round <= 50 * kSecond; round += 20 * kSecond) {
      const Nanos x = round + around_zero(unevenness);
      if (random.below(8) != 0 || round == 50 * kSecond)
        ties.push_back({x, around(clock(x), slack(), slack())});
    }
    const Nanos x = around_zero(10 * kSecond);
    const Exact left = room(across_ties(ties, x, between_devices(kRatings, false, false)), clock(x));
    found = {found.first + (left < 0 ? 1 : 0), std::min(found.second, left)};
  }
  return found;
}

TEST(Ties, HoldTwoCountersThatUseAllOfTheirRatings) {
  const auto [misses, least_room] = try_clocks(60 * kSecond);
  EXPECT_EQ(misses, 0);
  EXPECT_LT(least_room, 50);
}

TEST(Ties, MissWhereShocksComeTooOften) { EXPECT_GT(try_clocks(20 * kSecond).first, 100); }

TEST(Ties, FourLeaveOnlyWanderWhereTwoLeaveAShock) {
  std::vector<Sample> ties;
  for (const Nanos x : {-30 * kSecond, -10 * kSecond, 10 * kSecond, 30 * kSecond})
    ties.push_back({x, {x, x}});
  const Freedom freedom = between_devices(kRatings, false, false);
  EXPECT_GT(across_ties(std::span(ties).subspan(1, 2), 0, freedom).half_width(), 50 * kMicrosecond);
  EXPECT_LT(across_ties(ties, 0, freedom).half_width(), 4 * kMicrosecond);
}

}  // namespace
}  // namespace meshtime::inquiry
