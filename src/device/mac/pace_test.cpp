#include "device/mac/pace.h"

#include <gtest/gtest.h>

namespace meshtime {
namespace {

TEST(Pace, BeaconsKeepWithinTheBudgetAndCellsDivideTheRound) {
  for (std::int64_t frames_per_ks = 100; frames_per_ks <= 20'000; frames_per_ks += 100) {
    const Pace pace({.frames_per_ks = frames_per_ks});
    EXPECT_GT(pace.period * frames_per_ks, 1000 * kSecond);
    EXPECT_EQ(pace.period % pace.cell_gap, 0);
    EXPECT_LE(pace.slot * pace.slots, pace.period);
  }
}

}  // namespace
}  // namespace meshtime
