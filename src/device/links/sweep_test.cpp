#include <gtest/gtest.h>

#include "device/links/test_tunnel.h"

namespace meshtime {
namespace {

constexpr Nanos kSettling = 100 * kSecond;

TEST(Sweep, DevicesSpeakCloseTogetherInOrderOfDepthAndThenStayPut) {
  TestTunnel tunnel(30);
  tunnel.run(kSettling);
  const auto slots = [&] {
    std::vector<std::int64_t> all;
    all.reserve(tunnel.nodes.size());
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

TEST(Sweep, ADeviceThatItsSlotLeavesWithOneNeighbourTriesAnother) {
  TestTunnel tunnel(10);
  tunnel.reach = 2;
  tunnel.run(kSettling);
  // So it is when two speak at once.
  tunnel.tap = [&, slot = tunnel.nodes[9].spoken.timing.slot](DeviceId from, DeviceId to,
                                                              const Bytes& /*body*/) {
    return std::minmax({from, to}) != std::pair(7U, 9U) || tunnel.nodes[9].spoken.timing.slot != slot;
  };
  int in_touch = 0;
  for (int second = 0; second < 100; ++second, tunnel.run(kSecond))
    in_touch += second > 20 && tunnel.in_touch(9, 7) ? 1 : 0;
  EXPECT_GT(in_touch, 0);
}

}  // namespace
}  // namespace meshtime
