#include "device/links/turn_keeper.h"

#include <gtest/gtest.h>

namespace meshtime {
namespace {

class Turning : public testing::Test {
 protected:
  /// Returns how far its clock then is ahead of the counter.
  Nanos turn(Nanos group_ahead, std::int64_t slot, int times = 1) {
    for (; times > 0; --times) {
      now = now + pace.period;
      turns.approach(Trend{now.ns, now.ns + group_ahead}, slot, now);
    }
    return turns.clock().at(now.ns) - now.ns;
  }

  Pace pace{{}};
  Counter now;
  TurnKeeper turns{pace, {}, 5};
};

TEST_F(Turning, ItMovesOnlyToASlotThatHasComeToRest) {
  for (std::int64_t slot = 10; slot < 30; ++slot) turn(0, slot, 3);
  EXPECT_EQ(turns.slot(), 5);
  turn(0, 29, 2);
  EXPECT_EQ(turns.slot(), 29);
}

TEST_F(Turning, ItKeepsItsOwnTimeWhileGroupsComeAndGo) {
  for (int group = 1; group <= 5; ++group) EXPECT_EQ(turn(group * 20 * kMillisecond, 9, 10), 0);
  EXPECT_EQ(turns.slot(), 5);
  EXPECT_EQ(turn(100 * kMillisecond, 9, 3), 100 * kMillisecond);
  EXPECT_EQ(turns.slot(), 9);
}

TEST_F(Turning, ASmallErrorIsTakenOutInStepsThatNoListenerNotices) {
  EXPECT_EQ(turn(500 * kMicrosecond, 5), 20 * kMicrosecond);
  EXPECT_EQ(turn(500 * kMicrosecond, 5, 30), 500 * kMicrosecond);
}

}  // namespace
}  // namespace meshtime
