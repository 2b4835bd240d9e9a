// Far copies take the cheapest way that the map proves, whether that is the survey or the neighbours' lists.
#include <gmock/gmock.h>

#include "device/log/test_mesh.h"

namespace meshtime {
namespace {

/// A drive of `trunk` devices that hear four each way. The rest are a stub, which leaves it at `junction`.
struct Fork {
  Fork(DeviceId devices, DeviceId drive, DeviceId at, std::uint64_t seed = 1)
      : trunk(drive), junction(at), mesh(devices, seed, {}, 0) {
    mesh.range = kMaxDevices;
    mesh.is_parted = [this](DeviceId one, DeviceId other) { return distance(one, other) > 4; };
  }

  [[nodiscard]] DeviceId distance(DeviceId one, DeviceId other) const {
    const auto [low, high] = std::minmax(one, other);
    if (high < trunk || low >= trunk) return high - low;
    return high - trunk + 1 + std::max(low, junction) - std::min(low, junction);
  }

  [[nodiscard]] DeviceId span_of(const StampResult& stamp) const {
    DeviceId span = 0;
    for (const DeviceId one : mesh.holders_of(stamp)) {
      for (const DeviceId other : mesh.holders_of(stamp))
        span = mesh.nodes[one].log && mesh.nodes[other].log ? std::max(span, distance(one, other)) : span;
    }
    return span;
  }

  DeviceId trunk;
  DeviceId junction;
  LogMesh mesh;
};

TEST(Topology, AFarCopyGoesNoFurtherThanItMustAndKeepsAwayFromAJunction) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Fork mine(100, 90, 58, seed);
    mine.mesh.survey();
    mine.mesh.run(30 * kSecond);
    const StampResult stamp = mine.mesh.await(mine.mesh.stamp(44));
    mine.mesh.run(20 * kSecond);
    EXPECT_THAT(mine.mesh.holders_of(stamp), testing::ElementsAre(24, 40, 44, 48)) << seed;
    EXPECT_EQ(mine.mesh.get(44, stamp.id).clear, true) << seed;
  }
}

TEST(Topology, AStampIsSentFurtherOnceTheHolderThatMadeUpForTheDoubtIsDestroyed) {
  Fork mine(66, 60, 42);
  mine.mesh.survey();
  mine.mesh.run(30 * kSecond);
  const StampResult stamp = mine.mesh.await(mine.mesh.stamp(30));
  mine.mesh.run(20 * kSecond);
  ASSERT_THAT(mine.mesh.holders_of(stamp), testing::ElementsAre(10, 26, 30, 34));
  for (const DeviceId holder : {31U, 32U, 33U, 34U}) mine.mesh.stop(holder);
  mine.mesh.run(kClearWithin);
  EXPECT_LE(mine.mesh.holders_of(stamp).front(), 6U);
  EXPECT_EQ(mine.mesh.get(30, stamp.id).clear, true);
}

// The lists on the side of its first far holder cannot be had, so the issuer cannot draw its map again.
TEST(Topology, OneOfAPairIsNotTakenToBeFarEnoughAfterARestart) {
  Fork mine(24, 24, 0);
  LogMesh& mesh = mine.mesh;
  mesh.stop(20);
  mesh.run(30 * kSecond);
  mesh.await(mesh.stamp(16));
  mesh.run(kClearWithin);
  for (const DeviceId beyond : {21U, 22U, 23U}) mesh.nodes[beyond].on_packet = [](Bytes&) { return false; };
  const StampResult stamp = mesh.await(mesh.stamp(16));
  mesh.run(20 * kSecond);
  ASSERT_EQ(mesh.holders_of(stamp).front(), 0U);
  ASSERT_LT(mine.span_of(stamp), 20U);
  mesh.start(16);
  for (LogMesh::Node& node : mesh.nodes) node.on_packet = [&node](Bytes&) { return node.device >= 8; };
  mesh.run(kClearWithin / 2);
  EXPECT_GE(mine.span_of(stamp), 20U);
}

TEST(Topology, ARoutePassesTheDeadDevicesThatItWasMeantFor) {
  Fork mine(26, 26, 0);
  mine.mesh.survey();
  for (const DeviceId dead : {20U, 21U}) mine.mesh.stop(dead);
  mine.mesh.run(30 * kSecond);
  const StampResult stamp = mine.mesh.await(mine.mesh.stamp(0));
  mine.mesh.run(kClearWithin);
  EXPECT_GE(mine.span_of(stamp), 20U);
}

// Each seed draws a fork with no survey, its issuer, a dead device and the loss.
TEST(Topology, WithNoSurveyTheListsFindAndProveAWayPastAJunction) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Random random(seed);
    const auto draw = [&](int from, int count) { return static_cast<DeviceId>(from + random.below(count)); };
    const DeviceId trunk = draw(28, 10);
    Fork mine(trunk + draw(5, 10), trunk, draw(6, 16), seed);
    LogMesh& mesh = mine.mesh;
    const DeviceId issuer = draw(0, 33);
    const DeviceId dead = draw(2, 24);
    mesh.loss = 0.1 * static_cast<double>(seed % 3);
    mesh.run(40 * kSecond);
    if (dead != issuer) mesh.stop(dead);
    mesh.run(40 * kSecond);
    const StampResult stamp = mesh.await(mesh.stamp(issuer));
    for (int second = 0; second < 60; ++second) {
      mesh.run(kSecond);
      ASSERT_TRUE(mesh.report(issuer).exposed == 1 || mine.span_of(stamp) >= 20) << seed;
    }
    EXPECT_GE(mine.span_of(stamp), 20U) << seed;
    EXPECT_EQ(mesh.report(issuer).exposed, 0U) << seed;
  }
}

}  // namespace
}  // namespace meshtime
