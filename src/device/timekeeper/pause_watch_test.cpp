// Every device of an anchored mine is paused with its counter, as on one hypervisor. The feeds run on.
#include <gtest/gtest.h>

#include "device/timekeeper/test_room.h"

namespace meshtime {
namespace {

void lay_along_a_tunnel(TestRoom& room) {
  room.tap = [&room](DeviceId from, const Message& message) {
    for (DeviceId to = 0; to < room.nodes.size(); ++to) {
      if (to != from && to + 3 >= from && to <= from + 3) room.inject(to, message);
    }
    return false;
  };
}

TEST(Pause, ThatFeedsShowStopsEveryWrongAnswerWithinSecondsAndTheTimeComesBack) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    TestRoom room(static_cast<DeviceId>(5 + seed * 7 % 11), 2, seed);
    lay_along_a_tunnel(room);
    room.feed_gap_s = seed % 3 == 0 ? 16 : 1;
    room.run(120 * kSecond + room.random.below(20 * kSecond));
    const Nanos pause = (100 * kMillisecond + room.random.below(100 * kMillisecond)) << seed % 8;
    SCOPED_TRACE(testing::Message() << "seed " << seed << ", " << pause / kMillisecond << " ms");
    room.nodes[0].feed_ahead = room.nodes[1].feed_ahead = pause;
    room.run(room.feed_gap_s * kSecond + std::ssize(room.nodes) * kSecond / 2);
    for (int second = 0; second < 180 && !HasFailure(); ++second, room.run(kSecond)) {
      const Nanos truth = TestRoom::kEpoch + room.now + pause;
      for (DeviceId device = 0; device < room.nodes.size(); ++device) {
        const Answer answer = room.answer(device);
        // Mesh time is free to leave true time while nobody is anchored.
        EXPECT_TRUE(!answer.interval ||
                    answer.interval->widened(answer.anchored ? 0 : pause / 4).contains({truth}))
            << device << " after " << second;
        EXPECT_TRUE(!answer.true_interval || answer.true_interval->contains({truth}))
            << device << " after " << second;
      }
    }
    for (DeviceId device = 0; device < room.nodes.size(); ++device)
      ASSERT_TRUE(room.answer(device).anchored)
          << device << ": " << static_cast<int>(room.answer(device).reason);
  }
}

void expect_true_time_after_a_pause(TestRoom& room, Nanos within) {
  room.nodes[0].feed_ahead = room.nodes[1].feed_ahead = 10 * kSecond;
  room.run(within);
  for (DeviceId device = 0; device < room.nodes.size(); ++device) {
    const Answer answer = room.answer(device);
    const Nanos truth = TestRoom::kEpoch + room.now + 10 * kSecond;
    EXPECT_TRUE(answer.true_interval && answer.true_interval->contains({truth})) << device;
    EXPECT_TRUE(!answer.interval || answer.interval->widened(kSecond).contains({truth})) << device;
  }
}

TEST(Pause, IsShownToAMineThatHasUtcButNoTimeYetAfterABlackout) {
  const MineRules rules{.ratings = {.offset_ppb = 200 * kPpm, .shock_ppb = 5 * kPpm, .wander_ppb_s = 100}};
  for (std::uint64_t seed = 17; seed < 38; seed += 2) {
    SCOPED_TRACE(seed);
    TestRoom room(5, 2, seed, rules);
    room.feed_gap_s = 2;
    for (const DeviceId anchor : {0U, 1U}) {
      room.nodes[anchor].feed_source = {anchor + 1, 0, anchor + 1};
      room.nodes[anchor].feed_error = 50 * kMicrosecond;
    }
    room.run(70 * kSecond);
    for (DeviceId device = 0; device < room.nodes.size(); ++device) room.start(device, 0);
    room.run(static_cast<Nanos>(4 + seed / 2) * kSecond);
    expect_true_time_after_a_pause(room, 60 * kSecond);
  }
}

TEST(Pause, IsShownByTwoFeedsWhereNoFaultIsTolerated) {
  TestRoom room(5, 2, 1, {.tolerated_faults = 0});
  room.run(100 * kSecond);
  expect_true_time_after_a_pause(room, 180 * kSecond);
  EXPECT_TRUE(room.answer(4).anchored);
}

TEST(Pause, IsNotShownByOneFeedOrByAnyNumberWithOneServer) {
  for (const bool shared : {false, true}) {
    TestRoom room(8, 5, 1);
    for (DeviceId device = 0; shared && device < 3; ++device) room.nodes[device].feed_source = {7};
    room.run(100 * kSecond);
    for (DeviceId device = 0; device < (shared ? 3 : 1); ++device)
      room.nodes[device].feed_ahead = 10 * kSecond;
    for (int second = 0; second < 60; ++second, room.run(kSecond))
      ASSERT_TRUE(room.answer(7).interval.value().contains({TestRoom::kEpoch + room.now})) << second;
  }
}

TEST(Pause, OfTwoAnchorsAloneTakesNoTimeFromTheOthers) {
  TestRoom room(12, 2, 1);
  room.run(100 * kSecond);
  room.nodes[0].paused = room.nodes[1].paused = true;
  room.feeds = false;
  room.run(2 * kSecond);
  room.feeds = true;
  for (const DeviceId anchor : {0U, 1U}) {
    room.nodes[anchor].clock.at_pivot -= 2 * kSecond;
    room.nodes[anchor].paused = false;
  }
  for (int second = 0; second < 60; ++second, room.run(kSecond)) {
    ASSERT_TRUE(
        room.answer(11).interval.value().widened(kMillisecond).contains({TestRoom::kEpoch + room.now}))
        << second;
  }
}

}  // namespace
}  // namespace meshtime
