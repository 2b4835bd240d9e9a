#include "device/net/windows.h"

#include <gtest/gtest.h>

namespace meshtime::net {
namespace {

constexpr Heading::Rule kInward = Heading::Rule::inward;

class WindowsTest : public testing::Test {
 protected:
  /// Sends all that the window allows, and ends them `trip` later. Returns how many.
  std::size_t flight(Priority priority, bool crowded, Nanos trip = kSecond) {
    std::uint8_t sent = 0;
    for (; windows.opens_at(kInward, priority).due(now); ++sent)
      windows.on_sent({.priority = priority, .heading = {.rule = kInward}, .serial = sent}, now, full);
    now = now + trip;
    for (std::uint8_t serial = 0; serial < sent; ++serial) windows.on_ended(serial, crowded, now);
    return sent;
  }

  Windows windows;
  Uptime now;
  bool full = false;
};

TEST_F(WindowsTest, CleanAnswersWidenAndAMarkedFlightNarrowsOnce) {
  for (std::size_t width = 1; width <= Windows::kWidest; ++width)
    EXPECT_EQ(flight(Priority::bulk, false), width);
  EXPECT_EQ(flight(Priority::bulk, true), Windows::kWidest);
  EXPECT_EQ(flight(Priority::bulk, false), Windows::kWidest * 2 / 3);
}

TEST_F(WindowsTest, FullBatchesKeepTheirShareUnderMarksOnlyWhileTheyAreAnsweredSoon) {
  full = true;
  for (const std::size_t width : {1U, 2U, 3U, 3U}) EXPECT_EQ(flight(Priority::exposed, true), width);
  for (const std::size_t width : {3U, 2U, 1U, 0U})
    EXPECT_EQ(flight(Priority::exposed, true, width == 0 ? 0 : Windows::kBearableTrip), width);
}

TEST_F(WindowsTest, ARelayThatMarksEverythingOnlySlowsTheClassThatItMarks) {
  EXPECT_EQ(flight(Priority::bulk, true, 100 * kSecond), 1U);
  EXPECT_EQ(windows.opens_at(kInward, Priority::bulk), now + Windows::kLongestRest);
  EXPECT_EQ(flight(Priority::exposed, true, 100 * kSecond), 1U);
  EXPECT_EQ(windows.opens_at(kInward, Priority::exposed), now + Windows::kLongestExposedRest);
}

}  // namespace
}  // namespace meshtime::net
