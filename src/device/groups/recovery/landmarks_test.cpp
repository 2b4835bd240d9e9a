#include "device/groups/recovery/landmarks.h"

#include <gmock/gmock.h>

#include "device/groups/test_scene.h"

namespace meshtime {
namespace {

using Counts = std::map<int, int>;

/// In so small a mine every device is a landmark.
class Mapping : public testing::Test, protected TestScene {
 protected:
  static constexpr std::uint32_t kMap = 9;

  Mapping() {
    for (const DeviceId device : {1U, 2U, 3U}) speakers[device] = {};
    landmarks.follow(kMap, true, roster(), now);
    told_in(2 * kSecond);
  }

  void hear(DeviceId from, const Counts& counts, std::uint32_t map = kMap) {
    landmarks.receive({.device = from, .map = map, .counts = {counts.begin(), counts.end()}}, neighbourhood,
                      now);
  }
  Counts told_in(Nanos span) {
    Counts counts;
    for (const Counter end = now + span; now < end; round()) {
      for (const auto& [landmark, hops] : landmarks.poll(now).value_or(HopMap{}).counts)
        counts[landmark] = hops;
    }
    return counts;
  }

  Landmarks landmarks{kSelf.device, false, {}, 1};
};

TEST_F(Mapping, ACountIsOneMoreThanTheSecondLowestOrComesFromTheLandmarkItself) {
  hear(1, {{1, 0}, {30, 0}});
  EXPECT_EQ(told_in(5 * kSecond), (Counts{{1, 1}, {kSelf.device, 0}}));
  hear(2, {{30, 12}});
  hear(3, {{30, 200}});
  EXPECT_EQ(told_in(5 * kSecond)[30], 13);
  hear(3, {{30, 7}});
  EXPECT_EQ(told_in(5 * kSecond)[30], 8);
  hear(2, {{30, 100}});
  hear(3, {{30, 100}});
  EXPECT_LE(told_in(5 * kSecond)[30], 8) << "counts only fall";
}

TEST_F(Mapping, NoStrangerFlaggedNeighbourOrOtherMapSecondsACount) {
  neighbourhood.find(3)->flag = Verdict::bad_claim;
  hear(1, {{30, 4}});
  hear(2, {{30, 4}}, kMap + 1);
  hear(3, {{30, 4}});
  hear(8, {{30, 4}});
  EXPECT_FALSE(told_in(5 * kSecond).contains(30));
}

TEST_F(Mapping, TheReachIsOfTheThreeFurthestOnceTheyHaveSettledAndThenItFallsSilent) {
  told_in(30 * kSecond);
  for (const DeviceId device : {1U, 2U}) hear(device, {{20, 2}, {30, 9}, {31, 19}, {32, 29}});
  EXPECT_FALSE(landmarks.reach(now));
  told_in(30 * kSecond);
  EXPECT_EQ(landmarks.reach(now), 20);
  EXPECT_EQ(landmarks.next_timer(), Counter::never());

  landmarks.follow(kMap + 1, true, roster(), now);
  EXPECT_FALSE(landmarks.reach(now));
  EXPECT_EQ(landmarks.last_reach(), 20);
  EXPECT_EQ(told_in(10 * kSecond), (Counts{{kSelf.device, 0}}));
}

TEST_F(Mapping, ANewcomerIsToldWhatItMissed) {
  for (const DeviceId device : {1U, 2U}) hear(device, {{30, 9}});
  told_in(30 * kSecond);
  landmarks.receive({.device = 3, .map = kMap, .fresh = true}, neighbourhood, now);
  EXPECT_EQ(told_in(5 * kSecond), (Counts{{kSelf.device, 0}, {30, 10}}));
}

TEST_F(Mapping, ALastingDetourBeginsANewEdition) {
  const auto redrawn_after = [&](Nanos span, std::int64_t distance) {
    landmarks.watch_for_detours(kMap, distance, 100, now);
    now = now + span;
    return landmarks.watch_for_detours(kMap, distance, 100, now);
  };
  EXPECT_FALSE(redrawn_after(600 * kSecond, 200));
  EXPECT_FALSE(redrawn_after(600 * kSecond, 250));
  EXPECT_FALSE(redrawn_after(30 * kSecond, 400));
  EXPECT_TRUE(redrawn_after(30 * kSecond, 400));
}

TEST_F(Mapping, BeingFurtherFromAnotherGroupsDatumIsNoDetour) {
  landmarks.watch_for_detours(kMap, 20, 100, now);
  landmarks.ask_again(now);
  landmarks.watch_for_detours(kMap, 400, 100, now);
  EXPECT_FALSE(landmarks.watch_for_detours(kMap, 400, 100, now + 600 * kSecond));
}

TEST_F(Mapping, DistanceAloneBeginsOneOnlyForADatumThatChanceHasPlaced) {
  for (const bool by_chance : {false, true}) {
    Landmarks unmapped{kSelf.device, false, {}, 1};
    unmapped.watch_for_detours(kMap, 400, kUnknownDistance, now, by_chance);
    EXPECT_EQ(unmapped.watch_for_detours(kMap, 400, 100, now + 600 * kSecond, by_chance), by_chance);
  }
}

TEST_F(Mapping, SoDoTwoNeighboursThatHaveBegunOneAndItsCountsMayBeHigher) {
  landmarks.watch_for_detours(kMap, 0, 100, now);
  for (const DeviceId device : {1U, 2U}) hear(device, {{30, 9}});
  for (std::uint32_t edition = 1; edition < 9; ++edition) hear(1, {}, kMap + 2 * edition);
  EXPECT_FALSE(landmarks.watch_for_detours(kMap, 0, 100, now));
  hear(2, {}, kMap + 2);
  EXPECT_TRUE(landmarks.watch_for_detours(kMap, 0, 100, now));
  landmarks.follow(kMap, true, roster(), now);
  for (const DeviceId device : {1U, 2U}) hear(device, {{30, 40}}, kMap + 2);
  EXPECT_EQ(told_in(5 * kSecond)[30], 41);
}

TEST_F(Mapping, AMapThatNobodyWaitsForLeavesTheAirToVotesAtFirst) {
  landmarks.follow(kMap + 1, false, roster(), now);
  EXPECT_THAT(told_in(30 * kSecond), testing::IsEmpty());
  EXPECT_THAT(told_in(30 * kSecond), testing::SizeIs(1));
}

}  // namespace
}  // namespace meshtime
