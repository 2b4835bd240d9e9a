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
  Station sender;
  std::deque<Bytes> taken;
  int arrived = 0;
  for (std::int64_t round = 0; round < 200; ++round) {
    const Uptime turn{round * pace.period};
    encores.begin_round(turn);
    int frames = 0;
    for (Uptime now = turn; now < turn + (pace.slots - 1) * pace.slot; now = now + pace.slot) {
      const Bytes beacon(static_cast<std::size_t>(1 + random.below(400)), static_cast<std::uint8_t>(round));
      if (random.below(20) == 0 && encores.add(beacon, now)) taken.push_back(beacon);
      const auto attempt = encores.poll(now);
      if (!attempt) continue;
      ++frames;
      EXPECT_TRUE(context.hopping.carries_beacons(attempt->channel));
      EXPECT_LE(std::ssize(attempt->frame), context.ratings.max_frame_bytes);
      if (!take_encore(std::get<EncoreFrame>(decode_frame(attempt->frame)), sender)) continue;
      ASSERT_EQ(sender.encore, taken.at(0));
      taken.pop_front();
      ++arrived;
    }
    EXPECT_LE(frames, 3);
  }
  EXPECT_GT(arrived, 150);
}

}  // namespace
}  // namespace meshtime
