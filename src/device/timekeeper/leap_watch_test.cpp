// Chips leap on some devices of a mine, or on all. Each host notices within three seconds.
#include <gtest/gtest.h>

#include "device/bounds/windows.h"
#include "device/timekeeper/test_room.h"

namespace meshtime {
namespace {

struct Chip : CalendarWitness {
  [[nodiscard]] Bytes note() const override { return {}; }
  [[nodiscard]] std::uint32_t edition() const override { return 0; }
  CalendarVerdict judge(std::uint64_t /*name*/, ByteView /*note*/) override { return {}; }
  std::optional<CalendarLeap> take_leap() override { return std::exchange(leap, std::nullopt); }
  void rule_on_leap(bool was_paused) override { paused = was_paused; }

  std::optional<CalendarLeap> leap;
  std::optional<bool> paused;
};

class Guests {
 public:
  /// The last few may have no chip.
  Guests(std::uint64_t seed, DeviceId anchors, std::size_t chipless = 0, std::size_t size = 0)
      : chips(size > 0 ? size : 5 + seed * 7 % 6),
        room(static_cast<DeviceId>(chips.size()), anchors, seed,
             {.calendar = seed % 2 == 0 ? CalendarKind::battery : CalendarKind::none}) {
    room.reach = 3;
    for (DeviceId device = 0; device < chips.size(); ++device) {
      room.nodes[device].calendar_base.witness = &chips[device];
      room.nodes[device].calendar_base.tick = device + chipless < chips.size() ? kSecond : 0;
      room.start(device, 0);
    }
    room.run(100 * kSecond + room.random.below(20 * kSecond));
  }

  /// The first `count` leap, in any order.
  void leap(std::size_t count, Nanos by, bool onto_date) {
    std::multimap<Nanos, std::size_t> turns;
    for (std::size_t device = 0; device < count; ++device)
      turns.emplace(room.now + room.random.below(3 * kSecond), device);
    for (const auto& [at, device] : turns) {
      room.run(at - room.now);
      chips[device].leap = {by + room.random.below(kSecond / 2), onto_date};
    }
  }

  void expect_no_loss_of_time() {
    for (int second = 0; second < 70; ++second, room.run(kSecond)) {
      for (DeviceId device = 0; device < chips.size(); ++device)
        ASSERT_LT(room.answer(device).interval.value().width(), kMillisecond)
            << device << " after " << second;
    }
  }

  /// Each interval that is given from now on holds a pause since `before`, and by the end all give one.
  void expect_pause_held(Interval<MeshTime> before, Nanos began, Nanos pause, DeviceId among = ~0U) {
    for (int second = 0; second < 150; ++second, room.run(kSecond)) {
      const Nanos passed = room.now - began + pause;
      for (DeviceId device = 0; device < std::min<std::size_t>(chips.size(), among); ++device) {
        const auto now = room.answer(device).interval;
        ASSERT_TRUE(now ? now->latest - before.earliest >= passed - drift(passed, kTimelinePpb)
                        : second < 120 || among != ~0U)
            << "device " << device << " after " << second << (now ? "" : " has no time");
      }
    }
  }

  std::deque<Chip> chips;
  TestRoom room;
};

TEST(LeapWatch, BoundsHoldBothAPauseAndNoneIfAllChipsLeapOntoTheirDatesAndNoFeedCanTell) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    Guests mine(seed, 0);
    TestRoom& room = mine.room;
    const Nanos pause = seed == 8 ? 3'600 * kSecond : 3 * kSecond << seed;
    const Interval<MeshTime> before = room.answer(0).interval.value();
    const Nanos began = room.now;
    mine.leap(mine.chips.size(), pause, true);
    room.run(4 * kSecond);
    for (int second = 0; second < 150; ++second, room.run(kSecond)) {
      const Nanos passed = room.now - began;
      for (DeviceId device = 0; device < mine.chips.size(); ++device) {
        const auto now = room.answer(device).interval;
        ASSERT_TRUE(now || second < 50)
            << device << " has no time: " << static_cast<int>(room.answer(device).reason);
        if (!now) continue;
        ASSERT_GE(now->latest - before.earliest, passed + pause - drift(passed + pause, kTimelinePpb))
            << second;
        ASSERT_LE(now->earliest - before.latest, passed + drift(passed, kTimelinePpb)) << second;
      }
    }
  }
}

TEST(LeapWatch, ANewStartLeavesNoLeapWithoutARuling) {
  Guests mine(1, 0);
  mine.leap(1, 60 * kSecond, true);
  mine.room.run(3 * kSecond);
  ASSERT_FALSE(mine.chips[0].leap || mine.chips[0].paused);
  mine.room.change_era(0);
  mine.room.run(30 * kSecond);
  EXPECT_TRUE(mine.chips[0].paused.has_value());
}

TEST(LeapWatch, NeighboursWithNoChipExcludeNoPauseAndAllowForItToo) {
  constexpr Nanos kPause = 20 * kSecond;
  for (const std::uint64_t seed : {1U, 6U, 7U, 12U}) {
    Guests mine(seed, 0, 2);
    TestRoom& room = mine.room;
    const Interval<MeshTime> before = room.answer(0).interval.value();
    const Nanos began = room.now;
    mine.leap(mine.chips.size() - 2, kPause, true);
    room.run(8 * kSecond);
    for (int second = 0; second < 120; ++second, room.run(kSecond)) {
      const Nanos passed = room.now - began + kPause;
      for (DeviceId device = 0; device < mine.chips.size(); ++device) {
        const auto now = room.answer(device).interval;
        ASSERT_TRUE(now ? now->latest - before.earliest >= passed - drift(passed, kTimelinePpb) : second < 60)
            << "seed " << seed << ", device " << device << " after " << second;
      }
    }
  }
}

TEST(LeapWatch, APauseThatThreeChipsShowReachesTheFarEndOfATunnel) {
  for (const std::uint64_t seed : {1U, 2U, 3U, 5U}) {
    SCOPED_TRACE(seed);
    Guests mine(seed, 0, 11, 14);
    const Nanos pause = static_cast<Nanos>(seed * seed) * 6 * kSecond;
    const Interval<MeshTime> before = mine.room.answer(0).interval.value();
    const Nanos began = mine.room.now;
    mine.leap(3, pause, seed % 2 == 0 || seed == 5);
    mine.room.run(20 * kSecond);
    mine.expect_pause_held(before, began, pause);
  }
}

TEST(LeapWatch, APauseThatWasFoundBehindACutIsToldAfterTheHeal) {
  constexpr Nanos kPause = 20 * kSecond;
  Guests mine(1, 0, 13, 16);
  const Interval<MeshTime> before = mine.room.answer(0).interval.value();
  const Nanos began = mine.room.now;
  for (DeviceId device = 0; device < 3; ++device) mine.room.nodes[device].side = 1;
  mine.leap(3, kPause, false);
  mine.room.run(70 * kSecond);
  for (DeviceId device = 0; device < 3; ++device) mine.room.nodes[device].side = 0;
  mine.expect_pause_held(before, began, kPause, 3);
  EXPECT_GT(mine.room.answer(15).interval.value().width(), kPause);
}

TEST(LeapWatch, DevicesThatRestartDoNotDenyThePauseThatTheyFound) {
  constexpr Nanos kPause = 20 * kSecond;
  Guests mine(1, 0, 15, 20);
  TestRoom& room = mine.room;
  for (DeviceId device = 0; device < 5; ++device) room.nodes[device].side = 1;
  room.run(5 * kSecond);
  const Interval<MeshTime> before = room.answer(0).interval.value();
  const Nanos began = room.now;
  mine.leap(5, kPause, true);
  room.run(60 * kSecond);
  for (const DeviceId device : {3U, 4U}) room.start(device, 0);
  room.run(20 * kSecond);
  for (DeviceId device = 0; device < 5; ++device) room.nodes[device].side = 0;
  mine.expect_pause_held(before, began, kPause, 1);
}

TEST(LeapWatch, ChipsThatWereSetBehindACutAreOutvotedAfterTheHeal) {
  Guests mine(1, 0, 0, 16);
  // A chip that was once set a little can still deny a longer pause.
  for (DeviceId device = 3; device < 7; ++device, mine.room.run(15 * kSecond))
    mine.chips[device].leap = {3 * kSecond, true};
  for (DeviceId device = 0; device < 3; ++device) mine.room.nodes[device].side = 1;
  mine.room.run(10 * kSecond);
  mine.leap(3, 20 * kSecond, true);
  mine.room.run(70 * kSecond);
  for (DeviceId device = 0; device < 3; ++device) mine.room.nodes[device].side = 0;
  mine.room.run(90 * kSecond);
  mine.expect_no_loss_of_time();
}

TEST(LeapWatch, PausesThatLinksShowToDifferAreAllowedForAllTheSame) {
  constexpr Nanos kPause = 45 * kSecond;
  for (const std::size_t chipless : {0U, 5U}) {
    SCOPED_TRACE(chipless);
    Guests mine(1, 0, chipless, 8);
    const Interval<MeshTime> before = mine.room.answer(0).interval.value();
    const Nanos began = mine.room.now;
    for (DeviceId device = 0; device < 8; ++device)
      mine.room.nodes[device].clock.at_pivot -= device * 10 * kMillisecond;
    mine.leap(8 - chipless, kPause, false);
    mine.room.run(15 * kSecond);
    mine.expect_pause_held(before, began, kPause);
  }
}

TEST(LeapWatch, FeedsThatReturnSettleAPauseThatWasAllowedFor) {
  constexpr Nanos kPause = 8 * kSecond;
  Guests mine(1, 2);
  TestRoom& room = mine.room;
  room.feeds = false;
  room.run(45 * kSecond);
  room.nodes[0].feed_ahead = room.nodes[1].feed_ahead = kPause;
  mine.leap(mine.chips.size(), kPause, false);
  room.run(60 * kSecond);
  room.feeds = true;
  room.run(150 * kSecond);
  const Interval<MeshTime> now = room.answer(3).interval.value();
  EXPECT_LT(now.width(), 300 * kMillisecond);
  EXPECT_TRUE(now.widened(kMillisecond).contains({TestRoom::kEpoch + room.now + kPause}));
}

TEST(LeapWatch, ChipsThatAreSetCostNothingWhereFeedsOrOtherChipsExcludeAPause) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    Guests mine(seed, seed <= 3 ? 2 : 0);
    mine.leap(seed <= 3 ? mine.chips.size() : 2, 20 * kSecond, true);
    mine.expect_no_loss_of_time();
  }
}

TEST(LeapWatch, OneFaultyChipCostsNothingButTwoThatLeapOffTheirDatesShowAPause) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    Guests mine(seed, seed <= 2 ? 2 : 0);
    mine.leap(1, 5 * kSecond, false);
    mine.expect_no_loss_of_time();
    EXPECT_EQ(mine.chips[0].paused, false);
    mine.leap(2, 5 * kSecond, false);
    mine.room.run(2 * kSecond);
    EXPECT_EQ(mine.chips[0].paused, true);
    EXPECT_FALSE(mine.room.answer(1).interval);
  }
}

TEST(LeapWatch, NothingExcludesAPauseBehindACut) {
  for (const bool onto_date : {false, true}) {
    Guests mine(2, 0);
    mine.room.nodes[0].cut_off = true;
    mine.leap(1, 10 * kSecond, onto_date);
    mine.room.run(7 * kSecond);
    EXPECT_EQ(mine.chips[0].paused, true);
    EXPECT_FALSE(mine.room.answer(0).interval);
  }
}

}  // namespace
}  // namespace meshtime
