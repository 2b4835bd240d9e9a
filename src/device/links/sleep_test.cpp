// When devices speak and listen.
#include <gtest/gtest.h>

#include "device/links/test_tunnel.h"

namespace meshtime {
namespace {

constexpr Nanos kSettling = 100 * kSecond;

/// The seconds until `device` counts `other` as sound, or `most`.
int seconds_to_meet(TestTunnel& tunnel, DeviceId device, DeviceId other, int most) {
  int seconds = 0;
  for (; seconds < most && !tunnel.in_touch(device, other); ++seconds) tunnel.run(kSecond);
  return seconds;
}

double share_awake(TestTunnel& tunnel, DeviceId device) {
  tunnel.nodes[device].listened = 0;
  tunnel.run(kSettling);
  return static_cast<double>(tunnel.nodes[device].listened) / kSettling;
}

TEST(Sweep, DevicesSpeakCloseTogetherInOrderOfDepthAndThenStayPut) {
  TestTunnel tunnel(30);
  tunnel.run(kSettling);
  const auto slots = [&] {
    std::vector<std::int64_t> all;
    for (const auto& node : tunnel.nodes) all.push_back(node.spoken.timing.slot);
    return all;
  };
  const std::vector<std::int64_t> settled = slots();
  for (std::size_t device = 6; device < settled.size(); ++device) {
    EXPECT_GT(settled[device], settled[device - 3]);
    for (std::size_t back = 1; back <= 6; ++back) EXPECT_NE(settled[device], settled[device - back]);
  }
  EXPECT_LT(settled.back(), 50);
  tunnel.tap = [&](DeviceId /*from*/, DeviceId /*to*/, const Bytes& /*body*/) {
    return tunnel.random.below(10) != 0;
  };
  tunnel.run(kSettling);
  EXPECT_EQ(slots(), settled);
}

TEST(Sleep, ASleeperHearsEveryBeaconWithItsReceiverMostlyOff) {
  TestTunnel tunnel(9, true);
  tunnel.run(kSettling);
  tunnel.nodes[4].opened.clear();
  EXPECT_LT(share_awake(tunnel, 4), 0.13);
  for (const auto& [sender, count] : tunnel.nodes[4].opened)
    EXPECT_GE(count, kSettling / tunnel.nodes[4].links->pace().period) << sender;
  EXPECT_EQ(tunnel.nodes[4].opened.size(), 8U);
}

TEST(Sleep, OtherFramesGoWhenEveryNeighbourListensAndNoBeaconIsDue) {
  TestTunnel tunnel(9, true);
  tunnel.run(kSettling);
  for (int tries = 0; tries < 100; ++tries) {
    tunnel.run(tunnel.random.below(100 * kMillisecond));
    const Nanos wait = tunnel.nodes[4]
                           .links->send_time(tunnel.counter(4), 10 * kMillisecond, Way::late_in_window)
                           .value_or(Counter{}) -
                       tunnel.counter(4);
    ASSERT_TRUE(wait >= 0 && wait < 200 * kMillisecond);
    tunnel.run(wait);
    for (DeviceId device = 0; device < 9; ++device) {
      const auto& plan = tunnel.nodes[device].plan;
      EXPECT_TRUE(std::any_of(plan.begin(), plan.end(),
                              [&](const auto& each) { return each.contains(tunnel.counter(device)); }));
      EXPECT_GT(tunnel.nodes[device].links->next_round() - tunnel.counter(device), 10 * kMillisecond);
    }
  }
}

TEST(Sleep, OnMainsThereIsNoPlanAndFramesWaitOnlyForTheSweep) {
  TestTunnel tunnel(5);
  tunnel.run(10 * kSecond);
  const Links& links = *tunnel.nodes[0].links;
  tunnel.run(links.next_round() - tunnel.counter(0));
  EXPECT_GT(links.send_time(tunnel.counter(0), kMillisecond, Way::late_in_window), tunnel.counter(0));
  tunnel.run(links.pace().period / 2);
  EXPECT_EQ(links.send_time(tunnel.counter(0), kMillisecond, Way::late_in_window), tunnel.counter(0));
  EXPECT_EQ(share_awake(tunnel, 0), 1);
}

TEST(Sleep, ANewcomerAmongSleepersIsKnownInSeconds) {
  TestTunnel tunnel(9, true);
  tunnel.nodes[4].on = false;
  tunnel.run(kSettling);
  tunnel.start(4);
  tunnel.nodes[4].group_time = 123 * kMillisecond;
  EXPECT_LT(seconds_to_meet(tunnel, 3, 4, 60), 6);
}

TEST(Sleep, TwoSleepingGroupsThatKeepDifferentTimesFindEachOtherAfterAHeal) {
  TestTunnel tunnel(16, true);
  tunnel.run(20 * kSecond);
  for (DeviceId device = 8; device < 16; ++device) {
    tunnel.nodes[device].group = 8;
    tunnel.nodes[device].group_time = 222 * kMillisecond;
  }
  tunnel.tap = [](DeviceId from, DeviceId to, const Bytes& /*body*/) { return (from < 8) == (to < 8); };
  tunnel.run(kSettling);
  ASSERT_EQ(tunnel.around(7).count_sound(tunnel.counter(7)), 4U);
  tunnel.tap = {};
  EXPECT_LT(seconds_to_meet(tunnel, 7, 8, 200), 25);
}

TEST(Sleep, ADeviceThatIsAloneForGoodStopsSearchingAllTheTime) {
  TestTunnel tunnel(3, true);
  tunnel.nodes[0].on = tunnel.nodes[1].on = false;
  tunnel.nodes[2].group = 0;
  EXPECT_GT(share_awake(tunnel, 2), 0.6);
  EXPECT_LT(share_awake(tunnel, 2), 0.12);
}

}  // namespace
}  // namespace meshtime
