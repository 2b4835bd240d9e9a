#include "device/mac/throng.h"

#include <gtest/gtest.h>

#include "device/mac/test_air.h"

namespace meshtime {
namespace {

TEST(Throng, OnlyRoundsThatAreHeardWholeCountAndTwoQuietOnesEndIt) {
  const Pace pace(TestAir::kChannels);
  Throng throng;
  Uptime now;
  const auto after_a_round = [&](std::int64_t voices, bool listening) {
    throng.review(0, listening, pace, now = now + pace.period);
    throng.review(voices, false, pace, now = now + pace.period);
    return throng.is_there();
  };
  EXPECT_FALSE(after_a_round(pace.slots / 2, false));
  EXPECT_FALSE(after_a_round(12, true));
  EXPECT_TRUE(after_a_round(pace.slots / 3, true));
  for (int n = 0; n < 5; ++n) EXPECT_TRUE(after_a_round(8, false));
  EXPECT_TRUE(after_a_round(8, true));
  EXPECT_FALSE(after_a_round(8, true));
}

}  // namespace
}  // namespace meshtime
