#include "device/mac/neighbour_table.h"

#include <gtest/gtest.h>

#include "device/mac/test_air.h"

namespace meshtime {
namespace {

TEST(NeighbourTable, ALinkIsTakenToBeSlowOnlyBesideASecond) {
  const MacContext context(0, 0, TestAir::kChannels);
  NeighbourTable table(context);
  for (const DeviceId device : {1U, 2U}) table.admit(device, Precedence::proven_fixed, {});
  Station& first = *table.find(1);
  const auto hear = [&](int beacons, Nanos second_width) {
    for (int n = 0; n < beacons; ++n) {
      table.note_width(*table.find(2), second_width);
      table.note_width(first, 2 * kMillisecond);
    }
    return first.delay_allowed();
  };
  EXPECT_EQ(hear(100, 10 * kMicrosecond), kUsualDelay);
  EXPECT_EQ(hear(4, kMillisecond), kUsualDelay);
  EXPECT_EQ(hear(20, kMillisecond), 2 * kMillisecond);
  EXPECT_EQ(table.slow_delay(), kMillisecond);
  EXPECT_EQ(hear(1, 10 * kMicrosecond), kUsualDelay);
  EXPECT_EQ(table.slow_delay(), 0);
}

TEST(NeighbourTable, AVehicleThatHasDrivenOffMakesRoomForOneThatArrives) {
  const MacContext context(0, 0, TestAir::kChannels);
  NeighbourTable table(context);
  for (DeviceId device = 1; device <= NeighbourTable::kMaxStations; ++device) {
    Station& station = *table.admit(device, Precedence::proven_vehicle, {});
    station.vehicle = station.partner = true;
    station.proven_at = Uptime{};
  }
  EXPECT_EQ(table.admit(100, Precedence::stranger, {kSecond}), nullptr);
  const Uptime later{2 * context.pace.silence};
  for (const DeviceId device : {100U, 101U})
    EXPECT_NE(table.admit(device, Precedence::stranger, later), nullptr);
  EXPECT_NE(table.find(100), nullptr);
}

TEST(NeighbourTable, NoOneNeighbourChoosesHowLongACellStaysOpen) {
  MineRules rules = TestAir::kChannels;
  rules.ratings.timed_frames = false;
  const MacContext context(0, 0, rules);
  NeighbourTable table(context);
  Uptime now;
  // Every other beacon of the first few waits 4 ms for the air.
  const auto wait_with = [&](DeviceId waiting) {
    for (int round = 0; round < 100; ++round) {
      now = now + context.pace.period;
      for (DeviceId device = 1; device <= 3; ++device) {
        Station& station = *table.admit(device, Precedence::proven_fixed, now);
        const Nanos wait = device <= waiting && round % 2 == 0 ? 4 * kMillisecond : 0;
        table.observe(station, {.at = now + wait, .uptime = now.ns});
        station.proven_at = now;
      }
    }
    return table.usual_wait(now);
  };
  EXPECT_LT(wait_with(1), kMillisecond / 10);
  EXPECT_GT(wait_with(3), kMillisecond);
}

}  // namespace
}  // namespace meshtime
