#include "device/timekeeper/feed_families.h"

#include <gtest/gtest.h>

#include "device/timekeeper/test_room.h"

namespace meshtime {
namespace {

void expect_no_true_time(TestRoom& room, int seconds) {
  for (int second = 0; second < seconds; ++second, room.run(kSecond)) {
    for (DeviceId device = 0; device < room.nodes.size(); ++device)
      ASSERT_FALSE(room.answer(device).true_interval) << device << " at " << room.now / kSecond;
  }
}

/// Three servers, each of which follows the one before. Hosts give pulses from a follower only with a
/// receiver named. The first needs no name.
void lay_a_chain(TestRoom& room, std::array<DeviceId, 3> anchors) {
  for (std::uint32_t link = 0; link < 3; ++link)
    room.nodes[anchors.at(link)].feed_source = {link + 1, link, link > 0 ? 77U : 0U};
}

TEST(FeedFamilies, ServersCountTwiceOnlyOnceBothAreNamedApart) {
  TestRoom room(5, 2, 1);
  for (DeviceId device = 0; device < 2; ++device) room.nodes[device].feed_source = {device + 1};
  expect_no_true_time(room, 30);
  room.nodes[0].feed_source.receiver = 7;
  room.start(0, 0);
  expect_no_true_time(room, 30);
  room.nodes[1].feed_source.receiver = 8;
  room.start(1, 0);
  room.run(30 * kSecond);
  EXPECT_TRUE(room.answer(4).true_interval);
}

TEST(FeedFamilies, TheEndsOfAChainCountOnceWhileItsMiddleIsLateOrRestarts) {
  TestRoom room(5, 3, 1);
  lay_a_chain(room, {0, 1, 2});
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
  lay_a_chain(room, {1, 0, 2});
  expect_no_true_time(room, 60);
}

TEST(FeedFamilies, TheEndsOfAChainCountOnceThoughItsMiddleIsNeverHeard) {
  TestRoom room(5, 3, 1);
  lay_a_chain(room, {0, 1, 2});
  room.nodes[1].cut_off = true;
  expect_no_true_time(room, 40);
}

TEST(FeedFamilies, AServerUnderTwoAddressesCountsOnceThoughOneAnchorHearsOfEachUpdateFirst) {
  TestRoom room(5, 2, 1);
  for (DeviceId device = 0; device < 2; ++device)
    room.nodes[device].feed_source = {device + 1, 100, device + 1};
  for (std::uint32_t turn = 2; turn < 12; ++turn) {
    expect_no_true_time(room, 5);
    room.nodes[turn % 2].feed_source.upstream = 100 + turn / 2;
  }
  room.nodes[1].feed_source = {3, 4, 2};
  room.start(1, 0);
  room.run(20 * kSecond);
  EXPECT_TRUE(room.answer(4).true_interval) << "with a server of its own";
}

TEST(FeedFamilies, AServerUnderTwoAddressesCountsOnceBeforeItsAnchorsHaveAskedAtOneInstant) {
  for (const bool is_one : {true, false}) {
    TestRoom room(5, 2, 1);
    room.nodes[0].feed_source = {.server = 1, .upstream = 100, .receiver = 1, .poll_s = 32};
    room.nodes[1].feed_source = {.server = 2, .upstream = 101, .receiver = 2, .poll_s = 1};
    expect_no_true_time(room, 32);
    room.nodes[0].feed_source.upstream = is_one ? 101 : 102;
    room.run(60 * kSecond);
    EXPECT_EQ(room.answer(4).true_interval.has_value(), !is_one);
  }
}

TEST(FeedFamilies, AServerOnAnAnchorsHostCountsOnceButHostsMayShareAnAddress) {
  TestRoom room(5, 2, 1);
  room.nodes[0].feed_source = {.server = 1, .receiver = 1, .aliases = {8, 9}};
  room.nodes[1].feed_source = {.server = 9, .receiver = 2};
  expect_no_true_time(room, 30);
  room.nodes[1].feed_source = {.server = 2, .receiver = 2, .aliases = {8, 10}};
  room.run(20 * kSecond);
  EXPECT_TRUE(room.answer(4).true_interval);
}

TEST(FeedFamilies, ALiarThatNamesTheSourcesOfTwoSoundFeedsDoesNotMakeThemOne) {
  for (DeviceId liar = 0; liar < 3; ++liar) {
    TestRoom room(6, 3, liar + 1);
    for (DeviceId device = 0; device < 3; ++device)
      room.nodes[device].feed_source = {device + 1, 0, device + 1};
    room.nodes[liar].feed_source = {(liar + 1) % 3 + 1, (liar + 2) % 3 + 1, liar + 1};
    room.run(90 * kSecond);
    EXPECT_TRUE(room.answer(5).anchored) << liar;
  }
}

TEST(FeedFamilies, APairWithOneSourceTakesNoTimeFromThoseThatAThirdFeedReaches) {
  TestRoom room(12, 3, 1);
  room.reach = 3;
  for (DeviceId device = 0; device < 3; ++device)
    room.nodes[device].feed_source = {1 + device / 2, 0, device + 1};
  room.run(120 * kSecond);
  for (DeviceId device = 0; device < 12; ++device) EXPECT_TRUE(room.answer(device).anchored) << device;
}

// Anchors come, go and change their servers. More come than it can keep.
TEST(FeedFamilies, TwoThatMeetAlwaysShareABitAndOthersOnlyWhereThereAreMany) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    const Nanos anchors = seed % 2 == 0 ? 6 : 50;
    FeedFamilies families(99, kSecond);
    std::map<DeviceId, FeedSource> said;
    for (Nanos turn = 0; turn < 200; ++turn) {
      const auto anchor = static_cast<DeviceId>(random.below(anchors));
      said[anchor] = {static_cast<std::uint32_t>(1 + random.below(anchors)), 0, anchor + 1};
      families.note(anchor, said[anchor], {turn * 10 * kSecond});
      for (const auto& [other, source] : said) {
        if (families.family(other) == 0) continue;
        const bool akin = (families.family(anchor) & families.family(other)) != 0;
        ASSERT_TRUE(source.meets(said[anchor]) ? akin : !akin || anchors > 6) << seed << " " << turn;
      }
    }
  }
}

}  // namespace
}  // namespace meshtime
