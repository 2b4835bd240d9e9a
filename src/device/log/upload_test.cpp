#include <gmock/gmock.h>

#include "device/net/advert.h"
#include "device/net/packet.h"
#include "device/net/test_tunnel.h"

namespace meshtime::net {
namespace {

using testing::IsEmpty;

TEST(Uplink, WithNoGatewayNothingIsSentReadOrScheduled) {
  TestTunnel tunnel(6, {});
  tunnel.stamp(3, 5);
  for (const TestTunnel::Node& node : tunnel.nodes) {
    EXPECT_TRUE(node.uplink->output().empty());
    EXPECT_EQ(node.uplink->next_timer(), Counter::never());
  }
}

TEST(Uplink, RecordsReachTwoArchivesAndMayThenBeErased) {
  TestTunnel tunnel(24, {0, 23});
  tunnel.run(30);
  tunnel.stamp(0, 2);
  tunnel.stamp(10, 300);
  tunnel.run(12);
  for (const DeviceId gateway : {0U, 23U}) {
    EXPECT_EQ(tunnel.archived(gateway, 0), 4);
    EXPECT_EQ(tunnel.archived(gateway, 10), 600);
  }
  EXPECT_EQ(tunnel.nodes[10].uplink->report().backlog, 0);
  EXPECT_GE(tunnel.nodes[10].released[tunnel.nodes[10].log], kBlockEntries);
}

TEST(Uplink, OneGatewaysWordFreesNothingButACollectorsDoes) {
  TestTunnel tunnel(10, {0});
  tunnel.stamp(9, 300);
  tunnel.run(400);
  EXPECT_EQ(tunnel.archived(0, 9), 600);
  EXPECT_THAT(tunnel.nodes[9].released, IsEmpty());
  tunnel.start(0);
  tunnel.nodes[0].uplink->set_collector(10, test_key(10), Counter{});
  tunnel.run(20);
  for (int i = 0; i < 2; ++i) {
    tunnel.stamp(9);
    tunnel.run(20);
  }
  EXPECT_EQ(tunnel.nodes[9].released[tunnel.nodes[9].log], 302);
}

TEST(Uplink, AGatewayThatSignsAndDiscardsOnlyDelays) {
  TestTunnel tunnel(24, {0, 23});
  tunnel.nodes[0].discards = true;
  tunnel.nodes[0].cabled = false;
  tunnel.stamp(4, 300);
  tunnel.run(100);
  EXPECT_EQ(tunnel.nodes[4].uplink->report().backlog, 0);
  EXPECT_THAT(tunnel.nodes[4].released, IsEmpty());
  tunnel.run(300);
  EXPECT_EQ(tunnel.archived(23, 4), 600);
  EXPECT_THAT(tunnel.nodes[4].released, testing::SizeIs(1));
}

TEST(Uplink, NoOneRelayCanStopOrChangeRecordsOrMakeOthersSeemSilent) {
  for (DeviceId liar = 1; liar < 16; ++liar) {
    SCOPED_TRACE(liar);
    TestTunnel tunnel(20, {0});
    tunnel.nodes[liar].on_packet = [liar](Bytes& packet) {
      packet.back() ^= 1;
      return liar % 2 == 0;
    };
    tunnel.stamp(18, 20);
    tunnel.run(100);
    for (int look = 0; look < 12; ++look) {
      tunnel.run(10);
      ASSERT_EQ(tunnel.reporting(0).size(), 20);
    }
    EXPECT_EQ(tunnel.archived(0, 18), 40);
    EXPECT_EQ(tunnel.nodes[0].archive.size(), 41);
  }
}

TEST(Uplink, ABacklogIsShownAndDrainsThroughLossOnceTheCableIsBack) {
  TestTunnel tunnel(16, {0});
  tunnel.nodes[0].uplink->set_cable(false, Counter{});
  tunnel.stamp(15, 400);
  tunnel.run(80);
  EXPECT_THAT(tunnel.nodes[0].archive, IsEmpty());
  EXPECT_EQ(tunnel.nodes[0].uplink->mine_report(tunnel.now(0))->devices.back().health.backlog, 416);
  tunnel.loss = 0.03;
  tunnel.nodes[0].uplink->set_cable(true, tunnel.now(0));
  tunnel.run(200);
  EXPECT_EQ(tunnel.archived(0, 15), 800);
  EXPECT_EQ(tunnel.nodes[15].uplink->report().backlog, 0);
}

TEST(Uplink, NewEntriesDoNotWaitBehindABacklog) {
  TestTunnel tunnel(16, {0, 15});
  TestTunnel::Node& node = tunnel.nodes[7];
  tunnel.stamp(7, 9'000);
  while (tunnel.nodes[0].archive.empty()) tunnel.run(1);
  tunnel.stamp(7);
  tunnel.run(7);
  EXPECT_TRUE(tunnel.nodes[0].archive.contains(memory_key(entry_key(node.log, 9'000))));
  EXPECT_GT(node.uplink->report().backlog, 1000);
  for (int second = 0; second < 100; ++second) {
    tunnel.stamp(7, second < 80 ? 5 : 0);
    tunnel.run(1);
  }
  EXPECT_EQ(tunnel.archived(15, 7), 2 * node.size);
  EXPECT_EQ(node.uplink->report().backlog, 0);
}

TEST(Uplink, ARestartSendsOnlyWhatIsLeftAndStepsOverALostEntry) {
  TestTunnel tunnel(12, {0, 11});
  TestTunnel::Node& node = tunnel.nodes[5];
  tunnel.stamp(5, 100);
  tunnel.run(40);
  const LogId old = node.log;
  tunnel.stamp(5, 5);
  const Row lost{entry_key(old, 102), node.disk.extract(memory_key(entry_key(old, 102))).mapped()};
  tunnel.start(5);
  node.sent_bytes = 0;
  tunnel.run(80);
  EXPECT_EQ(tunnel.archived(0, 5), 208);
  EXPECT_LT(node.sent_bytes, 4000);
  EXPECT_LE(node.released[old], 102);
  tunnel.write(5, {lost});
  tunnel.run(20);
  EXPECT_EQ(tunnel.archived(0, 5), 210);
  EXPECT_EQ(node.released[old], 105);
}

TEST(Uplink, ADeadDeviceShowsAtEveryGatewayAndADeadGatewayHidesNobody) {
  TestTunnel tunnel(40, {0, 20, 39});
  tunnel.nodes[33].says.accuses = {34};
  tunnel.run(60);
  EXPECT_EQ(tunnel.nodes[0].uplink->mine_report(tunnel.now(0))->devices.at(33).health, [&] {
    Health expected = tunnel.nodes[33].says;
    expected.roster_version = tunnel.roster->version();
    const Health heard = tunnel.nodes[20].uplink->mine_report(tunnel.now(20))->devices.at(33).health;
    expected.boot = heard.boot;
    expected.beside = heard.beside;
    return expected;
  }());
  tunnel.nodes[30].uplink.reset();
  tunnel.nodes[20].uplink.reset();
  for (int look = 0; look < 20; ++look) {
    tunnel.run(5);
    std::set<DeviceId> reporting = tunnel.reporting(0);
    reporting.insert({20, 30});
    ASSERT_EQ(reporting.size(), 40) << look;
  }
  EXPECT_EQ(tunnel.reporting(0).size(), 38);
  EXPECT_EQ(tunnel.reporting(39), tunnel.reporting(0));
}

TEST(Uplink, HoldersSendWhatADeadIssuerHadNotAndNothingElse) {
  TestTunnel tunnel(40, {0, 39});
  tunnel.stamp(12, 500);
  tunnel.run(60);
  tunnel.stamp(12, 100);
  for (const DeviceId holder : {4U, 8U, 16U, 25U, 30U}) tunnel.copy(12, holder);
  tunnel.nodes[12].uplink.reset();
  const std::size_t before = tunnel.archived_entries;
  tunnel.run(200);
  EXPECT_EQ(tunnel.archived(0, 12), 1200);
  EXPECT_EQ(tunnel.archived(39, 12), 1200);
  // Each gateway takes the 100 from two holders. A third that starts with them may send some too.
  EXPECT_THAT(tunnel.archived_entries - before, testing::AllOf(testing::Ge(400), testing::Lt(500)));
  for (const TestTunnel::Node& node : tunnel.nodes)
    EXPECT_LE(node.released.size(), &node == &tunnel.nodes[12]);
}

TEST(Uplink, AGatewayThatNeverTookALogLearnsOverTheCableWhatIsSafe) {
  TestTunnel tunnel(60, {0, 1, 58, 59});
  tunnel.stamp(5, 500);
  tunnel.run(60);
  tunnel.stamp(5, 3);
  tunnel.copy(5, 50);
  tunnel.nodes[5].uplink.reset();
  tunnel.run(200);
  EXPECT_EQ(tunnel.archived(58, 5), 6);
}

TEST(Uplink, CopiesOfALiveIssuerStayWhereTheyAre) {
  TestTunnel tunnel(20, {0});
  tunnel.stamp(15, 50);
  tunnel.copy(15, 3);
  tunnel.run(400);
  EXPECT_EQ(tunnel.archived_entries, 50);
}

TEST(Uplink, AHoldersCopiesGetPastALyingRelayOrGatewayAndAGatewayThatRestarts) {
  for (DeviceId liar = 0; liar < 10; ++liar) {
    SCOPED_TRACE(liar);
    TestTunnel tunnel(30, {0, 29});
    tunnel.nodes[liar].on_packet = [](Bytes& packet) { return packet[0] % 4 == 2; };
    tunnel.stamp(20, 5);
    tunnel.copy(20, 10);
    tunnel.nodes[20].uplink.reset();
    tunnel.run(50);
    tunnel.start(29);
    tunnel.run(500);
    EXPECT_EQ(tunnel.archived(0, 20), liar == 0 ? 0 : 10);
    EXPECT_EQ(tunnel.archived(29, 20), 10);
  }
}

TEST(Uplink, ReceiptsThatAHolderLeftOutStillComeFromTheIssuer) {
  TestTunnel tunnel(20, {0, 19});
  tunnel.stamp(12, 30);
  tunnel.copy(12, 3);
  std::erase_if(tunnel.nodes[3].disk, [](const auto& row) {
    const auto place = parse_place(Bytes(row.first.begin(), row.first.end()));
    return place && place->kind == RowPlace::Kind::receipt;
  });
  tunnel.nodes[12].uplink.reset();
  tunnel.run(200);
  EXPECT_EQ(tunnel.archived(0, 12), 30);
  tunnel.start(12);
  tunnel.run(100);
  EXPECT_EQ(tunnel.archived(0, 12), 60);
}

TEST(Uplink, MoreMissingDevicesThanAnAdvertHoldsAreNamedInTurn) {
  TestTunnel tunnel(140, {0});
  tunnel.stamp(139, 2);
  tunnel.copy(139, 5);
  for (DeviceId id = 10; id < 140; ++id) tunnel.nodes[id].uplink.reset();
  tunnel.run(260);
  EXPECT_EQ(tunnel.archived(0, 139), 4);
}

TEST(Uplink, ReportsComeBackWholeFromTheirShortForm) {
  Writer whole;
  for (DeviceId device = 0; device < 200; ++device) {
    Health health{.status = Status::synchronized,
                  .reason = Reason::none,
                  .half_width = device * kMicrosecond,
                  .group_half_width = 90 * kMicrosecond,
                  .group = 7,
                  .software = 64,
                  .roster_version = 3};
    if (device % 50 == 9) health = {.accuses = {device + 1, 70'000}};
    whole.varint(device);
    write_health(whole, health);
    whole.word(static_cast<std::uint32_t>(mix(device)));
  }
  const Bytes sent =
      encode_packet({.kind = Packet::Kind::health, .body = Bytes(whole.view().begin(), whole.view().end())});
  EXPECT_LT(sent.size(), whole.view().size() * 6 / 10);
  EXPECT_EQ(decode_packet(sent).value().body, whole.take());
}

TEST(Uplink, ReplayedCableMessagesKeepNobodyAlive) {
  TestTunnel tunnel(8, {0, 7});
  tunnel.run(60);
  const std::list<CableMessage> recorded = tunnel.cable_log;
  tunnel.nodes[7].uplink.reset();
  tunnel.run(100);
  for (const CableMessage& message : recorded) tunnel.nodes[0].uplink->on_cable(message.bytes, tunnel.now(0));
  EXPECT_FALSE(tunnel.reporting(0).contains(7));
}

TEST(Uplink, NobodyCanClaimToBeNearerOrToBeAGateway) {
  TestTunnel tunnel(8, {0});
  const auto believed = [&](DeviceId gateway, int claimed_hops) {
    Advert advert{.gateway = gateway, .round = 5, .sender = 6, .hops = 3};
    advert.signature = ed25519().sign(test_key(gateway), signed_bytes(advert, ed25519()));
    advert.hops = static_cast<std::uint8_t>(claimed_hops);
    tunnel.nodes[7].uplink->on_advert(encode_advert(advert), Counter{});
    return tunnel.nodes[7].uplink->report().gateway.has_value();
  };
  EXPECT_FALSE(believed(0, 2));
  EXPECT_FALSE(believed(6, 3));
  EXPECT_TRUE(believed(0, 3));
}

TEST(Uplink, MangledPacketsPutNothingFalseInTheArchive) {
  TestTunnel tunnel(8, {0, 7});
  std::vector<Bytes> seen;
  for (TestTunnel::Node& node : tunnel.nodes) {
    node.on_packet = [&](Bytes& packet) { return !seen.emplace_back(packet).empty(); };
  }
  tunnel.stamp(4, 3);
  tunnel.run(60);
  for (TestTunnel::Node& node : tunnel.nodes) node.on_packet = {};
  const MemoryRows archive = tunnel.nodes[0].archive;
  Random random(4);
  const auto any = [&](std::size_t count) {
    return static_cast<std::size_t>(random.below(static_cast<std::int64_t>(count)));
  };
  for (int trial = 0; trial < 5000; ++trial) {
    Bytes packet = seen[any(seen.size())];
    packet[any(trial % 2 == 0 ? packet.size() : 4)] = static_cast<std::uint8_t>(any(8) << any(6));
    if (trial % 5 == 0) packet.resize(any(packet.size()));
    const auto to = static_cast<DeviceId>(any(8));
    tunnel.nodes[to].uplink->on_transfer(packet, tunnel.now(to));
    tunnel.nodes[to].uplink->on_advert(packet, tunnel.now(to));
  }
  tunnel.run(5);
  EXPECT_EQ(tunnel.nodes[0].archive, archive);
}

}  // namespace
}  // namespace meshtime::net
