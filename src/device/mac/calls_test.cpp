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

Parcel upload() { return {.to = kGateway, .body = Bytes(300, 1), .token = 1, .expects_reply = true}; }

TEST(Calls, ASleeperReachesAGatewayThatIsNoPeerAndHearsALateAnswer) {
  TestAir air = room();
  EXPECT_THAT(air.nodes[0].mac.peers(), testing::ElementsAre(testing::Field(&RadioPeer::device, 1)));
  ASSERT_TRUE(air.send(0, upload()));
  air.run(5 * kSecond);
  EXPECT_EQ(air.nodes[kGateway].received.size(), 1U);
  ASSERT_TRUE(air.send(kGateway, {.priority = Priority::health, .to = 0, .body = Bytes(200, 2)}));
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

TEST(PackedRoom, MapsTakeNoneOfItsOnlyChannel) {
  for (const std::int64_t channels : {1, 4}) {
    TestAir air = room(channels);
    air.send(0, {.kind = MessageKind::map, .priority = Priority::health, .body = Bytes(75, 1)});
    air.run(5 * kSecond);
    EXPECT_EQ(air.nodes[1].received.size(), channels == 1 ? 0U : 1U);
  }
}

TEST(Calls, FramesThatAreBentAtRandomLeaveNoLastingHarm) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    TestAir air = room();
    Random random(seed);
    const auto any = [&](std::size_t below) { return random.next() % below; };
    for (int n = 0; n < 2'000; ++n) {
      if (n % 50 == 0) air.send(0, upload());
      if (n % 10 == 0) air.nodes[0].mac.on_overheard(static_cast<DeviceId>(any(12)));
      air.run(random.below(20 * kMillisecond));
      if (air.sent.empty()) continue;
      Bytes frame = air.sent[any(air.sent.size())].bytes;
      for (std::size_t bent = any(4); bent > 0; --bent)
        frame[any(std::min<std::size_t>(frame.size(), 12))] =
            static_cast<std::uint8_t>(any(n % 2 == 0 ? 4 : 256));
      air.inject(static_cast<DeviceId>(any(3)), frame);
    }
    air.run(2 * Earshot::kLeftAlone);
    air.nodes[kGateway].received.clear();
    ASSERT_TRUE(air.send(0, upload())) << "seed " << seed;
    air.run(10 * kSecond);
    EXPECT_EQ(air.nodes[kGateway].received.size(), 1U) << "seed " << seed;
  }
}

TEST(Calls, NobodyIsCalledWhereThereAreSeveralChannels) {
  TestAir air = room(2);
  ASSERT_GT(air.nodes[0].beacons[kGateway], 0);
  EXPECT_FALSE(air.nodes[0].mac.can_call(kGateway));
}

}  // namespace
}  // namespace meshtime
