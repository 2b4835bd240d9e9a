#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "device/mac/test_air.h"

namespace meshtime {
namespace {

constexpr DeviceId kGateway = 2;

TestAir room(std::int64_t channels = 1) {
  MineRules rules = TestAir::kChannels;
  rules.ratings.channels = channels;
  return TestAir(3, rules, true, kGateway);
}

Parcel upload() {
  return {.to = kGateway, .body = Bytes(300, 1), .token = 1, .expects_reply = true, .is_owed = true};
}

TEST(Calls, ASleeperReachesAGatewayThatIsNoPeerAndHearsALateAnswer) {
  TestAir air = room();
  EXPECT_THAT(air.nodes[0].mac.peers(), testing::ElementsAre(testing::Field(&RadioPeer::device, 1)));
  ASSERT_TRUE(air.send(0, upload()));
  air.run(5 * kSecond);
  EXPECT_EQ(air.nodes[kGateway].received.size(), 1U);
  ASSERT_TRUE(
      air.send(kGateway, {.priority = Priority::health, .to = 0, .body = Bytes(200, 2), .is_owed = true}));
  air.run(2 * air.pace.period);
  EXPECT_EQ(air.nodes[0].received.size(), 1U);
}

TEST(Calls, AGatewayThatDoesNotHearIsLeftAloneForAWhileThoughItIsHeard) {
  TestAir air = room();
  air.nodes[0].placed = false;  // So it listens throughout.
  air.is_cut = [](DeviceId from, DeviceId to) { return from == 0 && to == kGateway; };
  ASSERT_TRUE(air.send(0, upload()));
  air.run(5 * kSecond);
  ASSERT_EQ(air.nodes[0].deliveries.size(), 1U);
  EXPECT_FALSE(air.nodes[0].deliveries[0].delivered);
  air.run(Earshot::kLeftAlone - 10 * kSecond);
  EXPECT_FALSE(air.nodes[0].mac.can_call(kGateway));
  air.run(60 * kSecond);
  EXPECT_TRUE(air.nodes[0].mac.can_call(kGateway));
}

TEST(Calls, NobodyIsCalledWhereThereAreSeveralChannels) {
  TestAir air = room(2);
  ASSERT_GT(air.nodes[0].beacons[kGateway], 0);
  EXPECT_FALSE(air.nodes[0].mac.can_call(kGateway));
}

}  // namespace
}  // namespace meshtime
