#include "device/links/pace.h"

#include <gmock/gmock.h>

namespace meshtime {
namespace {

using testing::HasSubstr;

std::string refusal(std::int64_t bit_rate, std::int64_t frame_bytes, std::int64_t frames_per_ks) {
  const MineRules rules{.ratings = {.bit_rate = bit_rate, .max_frame_bytes = frame_bytes},
                        .frames_per_ks = frames_per_ks};
  return std::string(why_unworkable(rules).value_or(""));
}

TEST(Pace, SettingsThatCannotWorkAreRefusedWithTheirCause) {
  EXPECT_EQ(refusal(250'000, 96, 300), "");
  EXPECT_EQ(refusal(100'000, 255, 500), "");
  EXPECT_THAT(refusal(250'000, 95, 2000), HasSubstr("96 bytes"));
  EXPECT_THAT(refusal(250'000, 102, 100), HasSubstr("0.3 frames"));
  EXPECT_THAT(refusal(9'600, 116, 2000), HasSubstr("60 ms"));
}

TEST(Pace, BeaconsKeepWithinTheBudgetAndWindowsDivideTheRound) {
  for (std::int64_t frames_per_ks = 100; frames_per_ks <= 20'000; frames_per_ks += 100) {
    const Pace pace({.frames_per_ks = frames_per_ks});
    EXPECT_GT(pace.period * frames_per_ks, 1000 * kSecond);
    EXPECT_EQ(pace.period % pace.window_gap, 0);
    EXPECT_LE(pace.slot * pace.slots, pace.period);
  }
}

}  // namespace
}  // namespace meshtime
