// One sender, a crowd or another mine takes a bounded share, and a neighbour counts only while it is proven.
#include <gmock/gmock.h>

#include "device/mac/test_air.h"

namespace meshtime {
namespace {

constexpr MineRules kNetwork{.ratings = {.fixed_delay_ns = 0, .bit_rate = 0}};

/// All but the end of a message of about `bytes`.
void leave_unfinished(TestAir& air, DeviceId from, std::size_t bytes, std::uint8_t serial = 0,
                      Priority priority = Priority::bulk) {
  const Bytes part(1000);
  for (std::size_t index = 0; index < bytes / part.size(); ++index) {
    air.inject(
        1,
        encode(PieceFrame{
            .from = from, .to = 1, .priority = priority, .serial = serial, .index = index, .bytes = part}));
  }
}

/// How long a message from device 0 takes to reach device 1, while `meanwhile` is done every 5 ms.
Nanos time_to_deliver(TestAir& air, std::size_t bytes, Priority priority,
                      const std::function<void(std::uint8_t)>& meanwhile) {
  const Counter began = air.now;
  air.nodes[1].received.clear();
  meanwhile(0);
  EXPECT_TRUE(air.send(0, {.priority = priority, .to = 1, .body = Bytes(bytes, 7)}));
  for (unsigned n = 1; air.nodes[1].received.empty() && air.now - began < 10 * kSecond; ++n) {
    air.run(5 * kMillisecond);
    meanwhile(static_cast<std::uint8_t>(n % kSerials));
  }
  return air.now - began;
}

TEST(HostileAir, APieceOfAnUnknownClassIsIgnored) {
  TestAir air(2);
  air.inject(1, encode(PieceFrame{.from = 0, .to = 1, .priority = Priority{7}, .last = true}));
  air.run(kSecond);
  EXPECT_THAT(air.nodes[1].received, testing::IsEmpty());
  EXPECT_THAT(air.sent, testing::IsEmpty());
}

TEST(HostileAir, ASenderThatKeepsMessagesUnfinishedHoldsUpNobody) {
  for (const bool resends : {false, true}) {
    for (const Priority priority : {Priority::groups, Priority::bulk}) {
      TestAir air(3, kNetwork, false);
      const auto hoard = [&](std::uint8_t serial) {
        for (const Priority held : {Priority::groups, Priority::stamps, Priority::bulk})
          leave_unfinished(air, 2, 16'000, resends ? serial : 0, held);
      };
      EXPECT_LT(time_to_deliver(air, kMaxMessageBytes, priority, hoard), 100 * kMillisecond);
    }
  }
}

TEST(HostileAir, MadeUpSendersCountAsOne) {
  TestAir air(2, kNetwork, false);
  const auto hoard = [&](std::uint8_t serial) {
    for (DeviceId name = 10; name < 50; ++name) leave_unfinished(air, name, 3000, serial);
  };
  EXPECT_LT(time_to_deliver(air, kMaxMessageBytes, Priority::bulk, hoard), 100 * kMillisecond);
}

TEST(HostileAir, UnfinishedMessagesInNeighboursNamesCostAboutARound) {
  TestAir air(8, kNetwork, false);
  const auto hoard = [&](std::uint8_t serial) {
    for (DeviceId name = 2; name < 8; ++name) leave_unfinished(air, name, 3000, serial, Priority::groups);
  };
  EXPECT_LT(time_to_deliver(air, 100, Priority::bulk, hoard), 100 * kMillisecond);
  EXPECT_LT(time_to_deliver(air, 4000, Priority::bulk, hoard), 4 * air.pace.period);
}

TEST(HostileAir, MadeUpNamesDoNotKeepANeighbourOutOfTheTable) {
  TestAir air(1, kNetwork, false);
  for (int n = 0; n < 40; ++n) {
    for (DeviceId name = 10; name < 10 + NeighbourTable::kMaxStations; ++name) {
      const auto serial = static_cast<std::uint8_t>(n % kSerials);
      air.inject(0, encode(PieceFrame{.from = name,
                                      .kind = MessageKind::greeting,
                                      .serial = serial,
                                      .last = true,
                                      .bytes = Bytes(4)}));
    }
    if (n == 0) air.nodes.emplace_back(1, kNetwork, false);
    air.run(air.pace.period / 4);
  }
  EXPECT_EQ(air.nodes[0].mac.peers().size(), 1U);
}

TEST(HostileAir, AnotherMineNeitherDeliversNorAcknowledges) {
  TestAir air(2, kNetwork, false);
  air.inject(1, encode(PieceFrame{.from = 0, .to = 1, .last = true, .bytes = Bytes(9), .mine = 1}));
  EXPECT_THAT(air.nodes[1].received, testing::IsEmpty());
  air.is_cut = [](DeviceId /*from*/, DeviceId /*to*/) { return true; };
  air.send(0, {.to = 1, .body = Bytes(9), .token = 1});
  air.run(kMillisecond);
  for (std::uint8_t serial = 0; serial < kSerials; ++serial)
    air.inject(0, encode(AnswerFrame{.from = 1, .to = 0, .serial = serial, .held = 1, .mine = 1}));
  EXPECT_THAT(air.nodes[0].deliveries, testing::IsEmpty());
}

TEST(HostileAir, ForgedAnswersToATrainNeitherChangeAMessageNorKeepItGoing) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    TestAir air(2);
    Random random(seed);
    Bytes body(3000);
    for (std::uint8_t& byte : body) byte = static_cast<std::uint8_t>(random.next());
    air.send(0, {.to = 1, .body = body, .token = 1});
    for (int n = 0; n < 300; ++n, air.run(random.below(4 * kMillisecond))) {
      for (std::uint8_t serial = 0; serial < kSerials; ++serial)
        air.inject(0,
                   encode(AnswerFrame{.from = 1,
                                      .serial = serial,
                                      .held = random.next() % 20,
                                      .stays = static_cast<std::uint8_t>(random.next()),
                                      .ahead = static_cast<std::uint16_t>(random.below(1 << kPiecesAhead))}));
    }
    EXPECT_EQ(air.nodes[0].deliveries.size(), 1U) << "it is sent for ever, with seed " << seed;
    EXPECT_THAT(air.nodes[1].received, testing::Each(testing::Field(&TestAir::Received::body, body))) << seed;
  }
}

TEST(HostileAir, MessagesForDeadNeighboursLeaveRoomForTheLiving) {
  TestAir air(4, kNetwork, false);
  air.is_cut = [](DeviceId from, DeviceId to) { return from >= 2 || to >= 2; };
  for (const DeviceId to : {3U, 2U, 1U}) {
    EXPECT_TRUE(air.send(0, {.priority = Priority::stamps, .to = to, .body = Bytes(9000)})) << to;
    air.run(100 * kMillisecond);
  }
  EXPECT_EQ(air.nodes[1].received.size(), 1U);
  EXPECT_FALSE(air.send(0, {.priority = Priority::stamps, .to = 2, .body = Bytes(9000)}));
}

TEST(HostileAir, ANeighbourThatHasGoneIsSoonNoPeer) {
  for (const auto& [rules, on_battery] : {std::pair(TestAir::kChannels, true), {kNetwork, false}}) {
    TestAir air(3, rules, on_battery);
    air.is_cut = [](DeviceId from, DeviceId to) { return from == 2 || to == 2; };
    air.run(8 * kSecond);
    EXPECT_EQ(air.nodes[0].mac.peers().size(), 2U);
    air.run(4 * kSecond);
    EXPECT_THAT(air.nodes[0].mac.peers(), testing::ElementsAre(testing::Field(&RadioPeer::device, 1)));
  }
}

TEST(HostileAir, ANeighbourThatIsHeardButEchoesNothingIsSoonNoPeer) {
  TestAir air(2, kNetwork, false);
  air.is_cut = [](DeviceId from, DeviceId /*to*/) { return from == 0; };
  air.is_authentic = [](DeviceId /*from*/, DeviceId /*to*/) { return false; };
  air.run(12 * kSecond);
  EXPECT_THAT(air.nodes[0].mac.peers(), testing::IsEmpty());
}

TEST(HostileAir, ADeviceIsUnmetWhileItIsHeardAndEchoesNothing) {
  TestAir air(2, kNetwork, false);
  EXPECT_FALSE(air.nodes[0].mac.hears_one_unmet());
  air.is_cut = [](DeviceId from, DeviceId /*to*/) { return from == 0; };
  air.is_authentic = [](DeviceId /*from*/, DeviceId /*to*/) { return false; };
  air.run(12 * kSecond);
  EXPECT_TRUE(air.nodes[0].mac.hears_one_unmet());
  EXPECT_FALSE(air.nodes[1].mac.hears_one_unmet());
}

TEST(HostileAir, ADeviceThatEchoesNobodyIsSoonNotAwaited) {
  TestAir air(2, kNetwork, false);
  air.is_cut = [](DeviceId from, DeviceId /*to*/) { return from == 0; };
  air.is_authentic = [](DeviceId /*from*/, DeviceId /*to*/) { return false; };
  air.run(12 * kSecond);
  air.echoes_nobody = 1;
  air.run(2 * kSecond);
  EXPECT_TRUE(air.nodes[0].mac.hears_one_unmet());
  air.run(10 * kSecond);
  EXPECT_FALSE(air.nodes[0].mac.hears_one_unmet());
  air.echoes_nobody.reset();
  air.run(2 * kSecond);
  EXPECT_TRUE(air.nodes[0].mac.hears_one_unmet());
}

TEST(HostileAir, ANeighbourThatIsHeardAgainIsAPeerUntilItsEchoIsOverdue) {
  TestAir air(2, kNetwork, false);
  air.is_cut = [](DeviceId /*from*/, DeviceId /*to*/) { return true; };
  air.run(17 * kSecond);
  air.is_cut = [](DeviceId from, DeviceId /*to*/) { return from == 0; };
  air.is_authentic = [](DeviceId /*from*/, DeviceId /*to*/) { return false; };
  air.run(kSecond);
  EXPECT_EQ(air.nodes[0].mac.peers().size(), 1U);
  air.run(3 * kSecond);
  EXPECT_THAT(air.nodes[0].mac.peers(), testing::IsEmpty());
}

TEST(HostileAir, ANeighbourStaysAPeerWhileTheAirIsTooFullForBeacons) {
  TestAir air(2);
  air.is_dropped = [](DeviceId /*from*/, const OutgoingFrame& /*frame*/) { return true; };
  air.run(30 * kSecond);
  EXPECT_EQ(air.nodes[0].mac.peers().size(), 1U);
}

TEST(HostileAir, AnswersBridgeARunOfLostBeaconsButNotForEver) {
  TestAir air(2, kNetwork, false);
  air.is_authentic = [](DeviceId /*from*/, DeviceId /*to*/) { return false; };
  const auto peers_after = [&](int seconds) {
    for (; seconds > 0; --seconds, air.run(kSecond)) air.send(0, {.to = 1, .body = Bytes(9)});
    return air.nodes[0].mac.peers().size();
  };
  EXPECT_EQ(peers_after(20), 1U);
  EXPECT_EQ(peers_after(30), 0U);
}

}  // namespace
}  // namespace meshtime
