#include "device/groups/lease/line_ration.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace meshtime {
namespace {

/// How many lines are taken in ten minutes from a member that states a quite different one so often.
int taken(Nanos gap, bool minds_its_ration) {
  LineRation follower;
  LineRation own;
  Random random(1);
  Line last;
  int count = 0;
  for (Counter now; now.ns < 600 * kSecond; now = now + gap) {
    if (minds_its_ration && !own.has_spare(now)) continue;
    const Line line{.counter = random.below(kSecond), .turn_ppb = random.below(kSecond)};
    own.take(line, last, {}, now);
    const bool took = follower.take(line, last, {}, now);
    EXPECT_TRUE(took || !minds_its_ration);
    count += took ? 1 : 0;
    last = line;
  }
  return count;
}

TEST(LineRation, EveryPieceIsTaken) { EXPECT_EQ(taken(20 * kSecond, false), 30); }

TEST(LineRation, AMemberThatChattersIsRelayedNoMoreThanOneThatKeepsToTheRation) {
  const int sound = taken(kSecond, true);
  EXPECT_LT(sound, 45);
  EXPECT_LE(taken(kSecond, false), sound + 10);
}

}  // namespace
}  // namespace meshtime
