#include "device/mac/encores.h"

#include <gtest/gtest.h>

#include "device/mac/test_air.h"

namespace meshtime {
namespace {

TEST(Encores, HoweverMuchIsOfferedARoundHasThreeFramesAndWhatIsTakenArrivesWhole) {
  const MacContext context(5, 0, TestAir::kChannels);
  const Pace& pace = context.pace;
  Encores encores(context);
  Random random(1);
  EncoreParts held;
  std::deque<Bytes> taken;
  int arrived = 0;
  for (std::int64_t round = 0; round < 200; ++round) {
    const Uptime turn{round * pace.period};
    encores.begin_round(turn);
    int frames = 0;
    for (Uptime now = turn; now < turn + (pace.slots - 1) * pace.slot; now = now + pace.slot) {
      const Bytes beacon(static_cast<std::size_t>(1 + random.below(400)), static_cast<std::uint8_t>(round));
      if (random.below(20) == 0 && encores.add(beacon, now, round % 2 == 0)) taken.push_back(beacon);
      const auto attempt = encores.poll(now);
      if (!attempt) continue;
      ++frames;
      EXPECT_TRUE(context.hopping.carries_beacons(attempt->channel));
      EXPECT_LE(std::ssize(attempt->frame), context.ratings.max_frame_bytes);
      const auto whole = take_encore(std::get<EncoreFrame>(decode_frame(attempt->frame)), held, pace, now);
      if (!whole) continue;
      ASSERT_EQ(whole, taken.at(0));
      taken.pop_front();
      ++arrived;
    }
    EXPECT_LE(frames, 3);
  }
  EXPECT_GT(arrived, 150);
}

TEST(Encores, OnlyVehiclesNewsGivesUpTheNextRound) {
  const MacContext context(5, 0, TestAir::kChannels);
  for (const bool for_vehicles : {false, true}) {
    Encores encores(context);
    ASSERT_TRUE(encores.add(Bytes(300), {3 * context.pace.encore_gap}, false, for_vehicles));
    encores.drop_vehicles_news();
    encores.begin_round({context.pace.period});
    EXPECT_EQ(encores.in_use().size(), for_vehicles ? 0U : 2U);
  }
}

TEST(Encores, TheSpareMakesUpForAnyOnePartAndNothingArrivesTwice) {
  const MacContext context(5, 0, TestAir::kChannels);
  const Pace& pace = context.pace;
  Random random(1);
  for (std::size_t size = 1; size <= 330; ++size) {
    for (int lost = 0; lost <= Pace::kEncores; ++lost) {
      Bytes beacon(size);
      for (std::uint8_t& byte : beacon) byte = static_cast<std::uint8_t>(random.next());
      Encores encores(context);
      ASSERT_TRUE(encores.add(beacon, {}, true));
      EncoreParts held;
      std::vector<Bytes> arrived;
      int sent = 0;
      for (std::int64_t slot = 1; slot < 2 * pace.slots; ++slot) {
        const Uptime now{slot * pace.slot};
        if (slot == pace.slots) encores.begin_round(now);
        const auto attempt = encores.poll(now);
        if (!attempt || sent++ == lost) continue;
        if (auto whole = take_encore(std::get<EncoreFrame>(decode_frame(attempt->frame)), held, pace, now))
          arrived.push_back(*whole);
      }
      ASSERT_EQ(arrived, std::vector<Bytes>{beacon}) << size << " " << lost;
    }
  }
}

}  // namespace
}  // namespace meshtime
