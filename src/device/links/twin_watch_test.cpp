#include <gmock/gmock.h>

#include "device/links/test_tunnel.h"

namespace meshtime {
namespace {

std::vector<DeviceId> lately_twins(const TestTunnel& tunnel, DeviceId of) {
  return tunnel.nodes[of].links->contacts().twins(tunnel.counter(of) - 40 * kSecond);
}

TEST(TwinWatch, NeighboursNameTwoUnitsUnderOneKeyForAsLongAsBothRun) {
  TestTunnel tunnel(5);
  tunnel.nodes[4].on = false;
  tunnel.run(20 * kSecond);
  tunnel.nodes[4].links =
      std::make_unique<Links>(Member{3, 77}, tunnel.mine.roster, test_key(3), tunnel.counter(4), 78);
  tunnel.nodes[4].on = true;
  for (int report = 0; report < 15; ++report) {
    tunnel.run(40 * kSecond);
    EXPECT_THAT(lately_twins(tunnel, 1), testing::ElementsAre(3)) << report;
  }
  tunnel.nodes[4].on = false;
  tunnel.run(50 * kSecond);
  EXPECT_THAT(lately_twins(tunnel, 1), testing::IsEmpty());
}

TEST(TwinWatch, RestartsAndReplaysMakeNoTwin) {
  TestTunnel tunnel(5);
  tunnel.tap = [&](DeviceId /*from*/, DeviceId to, const Bytes& body) {
    tunnel.inject(to, body, tunnel.now + tunnel.random.below(4 * kSecond));
    return tunnel.random.below(4) != 0;
  };
  for (int start = 0; start < 100; ++start) {
    tunnel.start(3);
    tunnel.run(tunnel.random.below(5 * kSecond));
    EXPECT_THAT(lately_twins(tunnel, 1), testing::IsEmpty());
  }
}

}  // namespace
}  // namespace meshtime
