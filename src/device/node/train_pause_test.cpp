#include "device/node/train_pause.h"

#include <gtest/gtest.h>

namespace meshtime {
namespace {

class Pausing : public testing::Test {
 protected:
  static constexpr Counter kNow{50 * kSecond};

  Pausing() { pause.hold(out, 1, kNow); }

  TrainPause pause{Ratings{}};
  std::vector<OutgoingFrame> out{{Bytes(9, 0)}, {Bytes(116, 1)}, {Bytes(116, 2)}, {Bytes(30, 3)}};
};

TEST_F(Pausing, TheRestOfATrainFollowsInOrderOnceItsFirstFrameHasArrived) {
  pause.poll(kNow + Ratings{}.floor(116), out);
  EXPECT_EQ(out.size(), 2U);
  pause.poll(pause.next_timer(), out);
  ASSERT_EQ(out.size(), 4U);
  for (std::size_t n = 0; n < out.size(); ++n) EXPECT_EQ(out[n].bytes[0], n);
  EXPECT_EQ(pause.next_timer(), Counter::never());
}

TEST_F(Pausing, ACounterThatJumpsBackStrandsNothing) {
  pause.poll(kNow - 10 * kSecond, out);
  EXPECT_EQ(out.size(), 4U);
}

}  // namespace
}  // namespace meshtime
