#include "device/links/frame_budget.h"

#include <gtest/gtest.h>

#include "device/mac/pace.h"

namespace meshtime {
namespace {

constexpr MineRules kRules{.ratings = {.max_frame_bytes = 116}};
constexpr std::size_t kFrame = 115;

struct Spender {
  /// Takes its turns, and every `gap` turns sends so many more bytes. Returns how many turns it skipped.
  int run(int turns, std::size_t more_bytes = 0, int gap = 1) {
    int skipped = 0;
    for (int turn = 0; turn < turns; ++turn, now = now + Pace(kRules).period) {
      const bool skips = budget.skips_turn(turn, now);
      skipped += skips ? 1 : 0;
      const std::size_t bytes = (skips ? 0 : kFrame) + (turn % gap == 0 ? more_bytes : 0);
      budget.spend(bytes, now);
      frames += (bytes + kFrame - 1) / kFrame;
    }
    return skipped;
  }

  FrameBudget budget{kRules};
  Counter now;
  std::size_t frames = 0;
};

TEST(FrameBudget, BeaconsAndARoundOfVotesNowAndThenCostNoTurn) {
  EXPECT_EQ(Spender().run(10'000, 12 * kFrame, 200), 0);
}

TEST(FrameBudget, ADeviceThatCarriesMorePaysWithBeaconsAndKeepsToTheBudget) {
  Spender spender;
  EXPECT_GT(spender.run(10'000, kFrame + 1, 10), 0);
  const double per_ks = static_cast<double>(spender.frames) * 1e12 / static_cast<double>(spender.now.ns);
  EXPECT_LE(per_ks, kRules.frames_per_ks);
  EXPECT_GT(per_ks, kRules.frames_per_ks * 97 / 100);
}

TEST(FrameBudget, DevicesInDebtSkipTheSameRounds) {
  FrameBudget budget(kRules);
  budget.spend(100 * kFrame, {});
  for (std::int64_t round = 3; round < 40; ++round) EXPECT_EQ(budget.skips_turn(round, {}), round % 8 == 0);
}

TEST(FrameBudget, AFloodCostsAtMostOneTurnInEightAndIsNotOwedForEver) {
  Spender spender;
  EXPECT_EQ(spender.run(800, 100 * kFrame), 800 / 8 - 1);
  spender.run(1'500);
  EXPECT_EQ(spender.run(1'000), 0);
}

}  // namespace
}  // namespace meshtime
