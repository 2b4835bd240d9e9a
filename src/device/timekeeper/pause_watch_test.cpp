// Every device of an anchored mine is paused with its counter, as on one hypervisor. The feeds run on.
#include <gtest/gtest.h>

#include "device/timekeeper/feed_families.h"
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
      room.nodes[anchor].feed_source = {anchor + 1};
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

void expect_no_true_time(TestRoom& room, int seconds) {
  for (int second = 0; second < seconds; ++second, room.run(kSecond)) {
    for (DeviceId device = 0; device < room.nodes.size(); ++device)
      ASSERT_FALSE(room.answer(device).true_interval) << device << " at " << room.now / kSecond;
  }
}

TEST(FeedFamilies, TheEndsOfAChainCountOnceWhileItsMiddleIsLateOrRestarts) {
  TestRoom room(5, 3, 1);
  for (DeviceId device = 0; device < 3; ++device) room.nodes[device].feed_source = {device + 1, device};
  for (const int away_s : {6, 120}) {
    room.nodes[1].cut_off = true;
    expect_no_true_time(room, away_s);
    room.nodes[1].cut_off = false;
    room.start(1, 0);
    expect_no_true_time(room, 30);
  }
}

TEST(FeedFamilies, TheEndsOfAChainCountOnceWhereItsMiddleIsOutOfEarshot) {
  TestRoom room(8, 3, 1);
  room.reach = 3;
  room.nodes[0].feed_source = {2, 1};
  room.nodes[1].feed_source = {1};
  room.nodes[2].feed_source = {3, 2};
  expect_no_true_time(room, 60);
}

TEST(FeedFamilies, AServerUnderTwoAddressesCountsOnceThoughOneAnchorHearsOfEachUpdateFirst) {
  TestRoom room(5, 2, 1);
  for (DeviceId device = 0; device < 2; ++device) room.nodes[device].feed_source = {device + 1, 100};
  for (std::uint32_t turn = 2; turn < 12; ++turn) {
    expect_no_true_time(room, 5);
    room.nodes[turn % 2].feed_source.upstream = 100 + turn / 2;
  }
  room.nodes[1].feed_source = {3, 4};
  room.start(1, 0);
  room.run(20 * kSecond);
  EXPECT_TRUE(room.answer(4).true_interval) << "with a server of its own";
}

TEST(FeedFamilies, WhatASilentAnchorSaidOfAServerGivesWayToALiveOnesWord) {
  FeedFamilies families(9, kSecond);
  families.note(2, {1, 2}, false, {});
  for (const DeviceId anchor : {0U, 1U}) families.note(anchor, {anchor + 1}, false, {});
  EXPECT_EQ(families.family(0), families.family(1));
  for (const DeviceId anchor : {0U, 1U}) families.note(anchor, {anchor + 1}, false, {60 * kSecond});
  EXPECT_NE(families.family(0), families.family(1));
}

TEST(FeedFamilies, AFlagSplitsNoChainButEndsALinkThatASoundAnchorDenies) {
  FeedFamilies chain(9, kSecond);
  for (const DeviceId anchor : {0U, 1U, 2U}) chain.note(anchor, {anchor + 1, anchor}, anchor == 1, {});
  EXPECT_EQ(chain.family(0), chain.family(2));
  FeedFamilies sound(9, kSecond);
  for (const DeviceId anchor : {0U, 1U}) sound.note(anchor, {anchor + 1}, false, {});
  for (const bool flagged : {false, true}) sound.note(2, {1, 2}, flagged, {});
  EXPECT_NE(sound.family(0), sound.family(1));
}

TEST(FeedFamilies, DISABLED_TheEndsOfAChainCountOnceThoughItsMiddleIsNeverHeard) {
  TestRoom room(5, 3, 1);
  for (DeviceId device = 0; device < 3; ++device) room.nodes[device].feed_source = {device + 1, device};
  room.nodes[1].cut_off = true;
  room.run(40 * kSecond);
  EXPECT_FALSE(room.answer(4).true_interval) << "one source counts twice";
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
