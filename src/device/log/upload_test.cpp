#include <gmock/gmock.h>

#include <ranges>

#include "device/log/test_mesh.h"
#include "device/net/packet.h"
#include "device/record/record.h"

namespace meshtime {
namespace {

using testing::IsEmpty;

/// Devices in a row that hear three each way, once each has a way to its gateways.
class Tunnel : public LogMesh {
 public:
  Tunnel(DeviceId devices, const std::set<DeviceId>& gateways) : LogMesh(devices, 1, gateways, 3) {
    run(25 * kSecond);
  }

  void wait(Nanos seconds) { run(seconds * kSecond); }
  [[nodiscard]] UplinkReport uplink(DeviceId device) const { return nodes[device].log->uplink_report(); }
  [[nodiscard]] MineReport mine(DeviceId gateway) const {
    return nodes[gateway].log->mine_report(nodes[gateway].now()).value_or(MineReport{});
  }
  /// The devices that the gateway has a fresh report of.
  [[nodiscard]] std::set<DeviceId> reporting(DeviceId gateway) const {
    std::set<DeviceId> fresh;
    for (const HeardDevice& heard : mine(gateway).devices) {
      if (heard.age <= kSilentAfter) fresh.insert(heard.device);
    }
    return fresh;
  }
  void set_cables(bool up) {
    for (Node& node : nodes) {
      if (node.log) node.log->set_cable(up, node.now());
    }
  }
  void lose_archive(DeviceId gateway) {
    nodes[gateway].archive = {};
    nodes[gateway].tallies.clear();
  }
  /// The gateway then starts, and reads its archive.
  void lose_receipts(DeviceId gateway) {
    Node& node = nodes[gateway];
    std::erase_if(node.archive.rows, [](const auto& row) {
      return parse_place(bytes_of(row.first)).value_or(RowPlace{}).kind == RowPlace::Kind::receipt;
    });
    for (auto& [log, tally] : node.tallies) {
      tally = {};
      tally.add({0, log, node.archive.read(keys_under(log_key(Table::entries, log), 1000))});
    }
    start(gateway);
  }
  /// Restarts every device with no room for its own entries.
  void make_tight() {
    for (Node& node : nodes) {
      node.limits.own_bytes = 1;
      start(node.device);
    }
    wait(60);
  }
  [[nodiscard]] std::size_t on_own_disk(DeviceId device, const std::vector<StampResult>& issued) const {
    return static_cast<std::size_t>(std::ranges::count_if(issued, [&](const StampResult& one) {
      return find_record(nodes[device].disk.view(), one.id).has_value();
    }));
  }
  [[nodiscard]] std::size_t receipts_in(DeviceId gateway, DeviceId issuer) const {
    std::size_t count = 0;
    const DiskView archive = nodes[gateway].archive.view();
    for (const LogSpan& span : list_logs(archive))
      walk_log(archive, span,
               {.on_receipt = [&](const Receipt& one) { count += one.log.device == issuer ? 1 : 0; }});
    return count;
  }
};

bool is_health(const Bytes& message) {
  return (message[0] & 3U) == static_cast<unsigned>(net::Packet::Topic::health);
}

TEST(Upload, RecordsReachTwoArchivesInOneJourney) {
  Tunnel tunnel(30, {0, 29});
  const std::vector<StampResult> own = tunnel.stamp_many(0, 2);
  const std::vector<StampResult> issued = tunnel.stamp_many(10, 100);
  tunnel.wait(8);
  for (const DeviceId gateway : {0U, 29U}) {
    EXPECT_EQ(tunnel.archived(gateway, own), 2);
    EXPECT_EQ(tunnel.archived(gateway, issued), 100);
    EXPECT_EQ(tunnel.receipts_in(gateway, 10), 200);
    EXPECT_EQ(tunnel.mine(gateway).archived, 102);
  }
  EXPECT_EQ(tunnel.uplink(10).backlog, 0);
  tunnel.wait(100);
  for (const StampResult& one : issued)
    EXPECT_EQ(tunnel.disks_with(one), 3) << "no far copy, and none erased";
}

TEST(Upload, OneGatewaysWordFreesNothingButACollectorsDoes) {
  Tunnel tunnel(10, {0});
  const std::vector<StampResult> issued = tunnel.stamp_many(9, 30);
  tunnel.make_tight();
  tunnel.wait(400);
  EXPECT_EQ(tunnel.archived(0, issued), 30);
  EXPECT_EQ(tunnel.on_own_disk(9, issued), 30);
  tunnel.nodes[0].log->set_collector(10, test_key(10));
  tunnel.wait(300);
  EXPECT_EQ(tunnel.on_own_disk(9, issued), 0);
}

TEST(Upload, AHolderAtItsLimitAsksTheArchivesItself) {
  Tunnel tunnel(4, {0, 3});
  for (auto& node : tunnel.nodes) {
    node.limits.bytes_per_issuer = 150'000;
    tunnel.start(node.device);
  }
  tunnel.wait(30);
  std::vector<StampResult> issued;
  for (int round = 0; round < 40; ++round) {
    for (const StampResult& result : tunnel.stamp_many(1, 8)) issued.push_back(result);
    tunnel.wait(8);
  }
  EXPECT_EQ(tunnel.report(1).issued_short, 0);
  EXPECT_THAT(tunnel.holders_of(issued[0]), testing::ElementsAre(1, 3)) << "only these have room";
  EXPECT_EQ(tunnel.get(1, issued[0].id).copies, 2);
  EXPECT_EQ(tunnel.archived(3, issued), issued.size());
}

TEST(Upload, AGatewayThatVouchesAndDiscardsOnlyDelays) {
  Tunnel tunnel(24, {0, 23});
  tunnel.nodes[0].discards = true;
  tunnel.nodes[0].cabled = false;
  tunnel.nodes[4].limits.own_bytes = 1;
  tunnel.start(4);
  tunnel.wait(50);
  const std::vector<StampResult> issued = tunnel.stamp_many(4, 30);
  for (int look = 0; look < 70; ++look) {
    tunnel.wait(10);
    ASSERT_GE(tunnel.on_own_disk(4, issued) + tunnel.archived(23, issued), 30);
  }
  EXPECT_EQ(tunnel.archived(23, issued), 30);
  EXPECT_EQ(tunnel.on_own_disk(4, issued), 0);
}

TEST(Archive, OneThatIsRestoredFromABackupIsFilledAgainBeforeAnythingIsErased) {
  Tunnel tunnel(8, {0});
  tunnel.nodes[0].log->set_collector(8, test_key(8));
  tunnel.stamp_many(6, 10);
  tunnel.wait(20);
  const auto backup = std::pair(tunnel.nodes[0].archive, tunnel.nodes[0].tallies);
  const std::vector<StampResult> issued = tunnel.stamp_many(6, 30);
  tunnel.wait(20);
  ASSERT_EQ(tunnel.archived(0, issued), 30);
  // Nobody is told, and the issuer at once needs the space.
  std::tie(tunnel.nodes[0].archive, tunnel.nodes[0].tallies) = backup;
  tunnel.nodes[6].full = true;
  tunnel.stamp(6);
  for (int look = 0; look < 200; ++look) {
    tunnel.run(kSecond / 2);
    ASSERT_GE(tunnel.on_own_disk(6, issued) + tunnel.archived(0, issued), 30);
  }
  EXPECT_EQ(tunnel.archived(0, issued), 30);
}

TEST(Archive, TwoThatAreLostInTurnAreEachFilledAgainThoughNobodyStamps) {
  Tunnel tunnel(20, {0, 19});
  const std::vector<StampResult> issued = tunnel.stamp_many(5, 20);
  for (const DeviceId gateway : {0U, 19U, 0U}) {
    tunnel.wait(20);
    tunnel.lose_archive(gateway);
    gateway == 0 ? tunnel.start(gateway)
                 : tunnel.nodes[gateway].log->on_archive_changed(tunnel.nodes[gateway].now());
    tunnel.wait(100);
    EXPECT_EQ(tunnel.archived(gateway, issued), 20);
  }
}

TEST(Archive, WhatAnIssuerHasErasedIsFilledFromItsHoldersOrElseNamed) {
  for (const bool holders_keep : {true, false}) {
    Tunnel tunnel(8, {0, 7});
    const std::vector<StampResult> issued = tunnel.stamp_many(3, 20);
    tunnel.make_tight();
    ASSERT_EQ(tunnel.on_own_disk(3, issued), 0);
    for (auto& node : tunnel.nodes) {
      tunnel.lose_archive(node.device);
      if (node.device != 3 && !holders_keep) node.disk = {};
      if (node.device != 3) tunnel.start(node.device);
    }
    tunnel.wait(300);
    EXPECT_EQ(tunnel.archived(0, issued), holders_keep ? 20 : 0);
    EXPECT_EQ(tunnel.mine(0).devices.at(3).health.unrefillable > 0, !holders_keep);
    EXPECT_EQ(tunnel.uplink(3).unrefillable, holders_keep ? 0 : 20);
  }
}

TEST(Archive, WhatOnlyTheOtherArchiveStillHasIsNamedUntilACableOrTheRadioBringsIt) {
  for (const bool cabled : {true, false}) {
    Tunnel tunnel(8, {0, 7});
    const std::vector<StampResult> issued = tunnel.stamp_many(3, 20);
    tunnel.make_tight();
    EXPECT_EQ(tunnel.uplink(3).unrefillable, 0);
    tunnel.nodes[0].cabled = false;
    tunnel.lose_archive(0);
    for (auto& node : tunnel.nodes) {
      if (node.device == 3) continue;
      node.disk = {};
      tunnel.start(node.device);
    }
    tunnel.wait(170);
    EXPECT_EQ(tunnel.archived(7, issued), 20);
    EXPECT_EQ(tunnel.uplink(3).unrefillable, 20);
    tunnel.nodes[0].cabled = cabled;
    tunnel.wait(300);
    EXPECT_EQ(tunnel.archived(0, issued), 20);
    EXPECT_EQ(tunnel.uplink(3).unrefillable, 0);
  }
}

TEST(Upload, ADeviceThatItsNearestGatewayRefusesIsPromptAtTheNext) {
  for (const bool cabled : {true, false}) {
    Tunnel tunnel(12, {0, 11});
    tunnel.nodes[0].refuses = 2;
    tunnel.nodes[0].cabled = cabled;
    tunnel.wait(60);
    for (int turn = 0; turn < 30; ++turn) {
      const std::vector<StampResult> issued = tunnel.stamp_many(2, 2);
      tunnel.wait(30);
      ASSERT_EQ(tunnel.archived(11, issued), 2) << cabled << " " << turn;
    }
  }
}

TEST(Upload, ADeviceThatWasRefusedForLongIsPromptOnceTheArchiveHasRoom) {
  for (const Nanos refused_for : {900, 1000, 1100}) {
    Tunnel tunnel(4, {0});
    tunnel.nodes[0].refuses = 2;
    const std::vector<StampResult> issued = tunnel.stamp_many(2, 2);
    tunnel.wait(refused_for);
    tunnel.nodes[0].refuses.reset();
    tunnel.nodes[0].log->on_archive_changed(tunnel.nodes[0].now());
    tunnel.wait(70);
    EXPECT_EQ(tunnel.archived(0, issued), 2) << refused_for;
  }
}

TEST(Upload, APartnerThatRefusesADeviceIsPassedOver) {
  Tunnel tunnel(12, {0, 10, 11});
  tunnel.nodes[10].refuses = 2;
  tunnel.wait(60);
  tunnel.stamp_many(2, 2);
  tunnel.wait(20);
  const std::vector<StampResult> issued = tunnel.stamp_many(2, 2);
  tunnel.wait(20);
  EXPECT_EQ(tunnel.archived(11, issued), 2);
}

TEST(Upload, ADeviceThatItsTwoNearestGatewaysRefuseIsPromptAtAThird) {
  Tunnel tunnel(12, {0, 4, 11});
  tunnel.nodes[0].refuses = tunnel.nodes[4].refuses = 2;
  tunnel.wait(60);
  for (int turn = 0; turn < 15; ++turn) {
    const std::vector<StampResult> issued = tunnel.stamp_many(2, 2);
    tunnel.wait(120);
    ASSERT_EQ(tunnel.archived(11, issued), 2) << "its stamps are in no archive";
  }
}

TEST(Upload, NoOneRelayCanStopOrChangeRecordsOrMakeOthersSeemSilent) {
  for (DeviceId liar = 1; liar < 16; ++liar) {
    SCOPED_TRACE(liar);
    Tunnel tunnel(20, {0});
    tunnel.nodes[liar].on_packet = [liar](Bytes& packet) {
      packet.back() ^= 1;
      return liar % 2 == 0;
    };
    const std::vector<StampResult> issued = tunnel.stamp_many(18, 10);
    tunnel.wait(100);
    for (int look = 0; look < 12; ++look) {
      tunnel.wait(10);
      ASSERT_EQ(tunnel.reporting(0).size(), 20);
    }
    EXPECT_EQ(tunnel.archived(0, issued), 10);
  }
}

TEST(Upload, ABacklogIsShownAndDrainsThroughLossOnceTheCableIsBack) {
  Tunnel tunnel(16, {0});
  tunnel.set_cables(false);
  const std::vector<StampResult> issued = tunnel.stamp_many(15, 400);
  tunnel.wait(80);
  EXPECT_THAT(tunnel.nodes[0].archive.rows, IsEmpty());
  EXPECT_EQ(tunnel.mine(0).devices.back().health.backlog, 416);
  EXPECT_TRUE(tunnel.mine(0).devices.front().health.archive_failing);
  for (auto& node : tunnel.nodes) node.on_packet = [&](Bytes&) { return tunnel.random.unit() >= 0.03; };
  tunnel.set_cables(true);
  tunnel.wait(200);
  EXPECT_EQ(tunnel.archived(0, issued), 400);
  EXPECT_EQ(tunnel.uplink(15).backlog, 0);
}

TEST(Upload, EvenOnSlowAirAnEntryNeverArrivesWithoutItsReceipts) {
  Tunnel tunnel(16, {0, 15});
  for (auto& node : tunnel.nodes) node.air.byte_time = 100 * kMicrosecond;
  std::vector<StampResult> issued;
  for (int turn = 0; turn < 3; ++turn) {
    issued.push_back(tunnel.stamp_many(7, 1)[0]);
    tunnel.nodes[0].busy_until = tunnel.now + 7 * kSecond;
    for (int look = 0; look < 120; ++look) {
      tunnel.run(100 * kMillisecond);
      ASSERT_EQ(tunnel.receipts_in(0, 7), 2 * tunnel.archived(0, issued));
    }
  }
  EXPECT_EQ(tunnel.uplink(7).backlog, 0);
  EXPECT_EQ(tunnel.nodes[0].entries_taken, 3) << "no entry goes twice";
}

TEST(Upload, ReceiptsThatAFullArchiveLeavesOutAreStillOwed) {
  Tunnel tunnel(16, {0});
  tunnel.stamp_many(7, 2);
  tunnel.wait(20);
  tunnel.nodes[0].refuses = 7;
  tunnel.lose_receipts(0);
  tunnel.wait(100);
  EXPECT_EQ(tunnel.uplink(7).backlog, 2);
  const std::size_t messages = tunnel.nodes[7].messages;
  tunnel.wait(100);
  EXPECT_LT(tunnel.nodes[7].messages - messages, 50) << "it rests";
  tunnel.nodes[0].refuses.reset();
  tunnel.wait(200);
  EXPECT_EQ(tunnel.receipts_in(0, 7), 4);
}

TEST(Upload, ArchivesThatLoseReceiptsAreSentThemAgainBeforeAnythingIsErased) {
  for (const bool erases : {false, true}) {
    Tunnel tunnel(16, {0, 15});
    const std::vector<StampResult> issued = tunnel.stamp_many(7, 2);
    tunnel.wait(200);
    ASSERT_EQ(tunnel.receipts_in(0, 7), 4);
    for (const DeviceId gateway : {0U, 15U}) tunnel.lose_receipts(gateway);
    if (erases) {
      tunnel.nodes[7].limits.own_bytes = 1;
      tunnel.start(7);
    }
    tunnel.wait(700);
    for (const DeviceId gateway : {0U, 15U}) EXPECT_EQ(tunnel.receipts_in(gateway, 7), 4) << erases;
    EXPECT_EQ(tunnel.on_own_disk(7, issued), erases ? 0 : 2);
  }
}

TEST(Upload, AnEntryThatHasOnlyOneReceiptIsNotOwedAgainAfterARestart) {
  Tunnel tunnel(2, {0});
  tunnel.stamp_many(1, 1);
  tunnel.run(LogMesh::kUntilAllIsWritten);
  ASSERT_EQ(tunnel.receipts_in(0, 1), 1);
  tunnel.start(1);
  for (int step = 0; step < 100'000; ++step) {
    tunnel.run(kMillisecond);
    ASSERT_EQ(tunnel.uplink(1).backlog, 0);
  }
}

TEST(Upload, HoldersRefillAnArchiveWithBothReceiptsWhicheverIsFirst) {
  Tunnel tunnel(4, {0});
  tunnel.stop(0);
  tunnel.wait(20);
  ASSERT_EQ(tunnel.stamp_many(3, 1)[0].copies, 3);
  tunnel.stop(3);
  for (const DeviceId late : {2U, 1U}) {
    tunnel.lose_archive(0);
    tunnel.nodes[late].cut_off = true;
    tunnel.start(0);
    tunnel.wait(250);
    ASSERT_EQ(tunnel.receipts_in(0, 3), 1);
    tunnel.nodes[late].cut_off = false;
    tunnel.wait(250);
    EXPECT_EQ(tunnel.receipts_in(0, 3), 2) << late;
  }
}

TEST(Upload, AnArchiveThatLosesAnEntrysOnlyReceiptIsSentItAgain) {
  Tunnel tunnel(2, {0});
  tunnel.stamp_many(1, 1);
  tunnel.wait(60);
  ASSERT_EQ(tunnel.receipts_in(0, 1), 1);
  tunnel.lose_receipts(0);
  ASSERT_EQ(tunnel.receipts_in(0, 1), 0);
  tunnel.wait(700);
  EXPECT_EQ(tunnel.receipts_in(0, 1), 1) << "the receipt is not sent again";
}

TEST(Upload, NewEntriesDoNotWaitBehindABacklog) {
  Tunnel tunnel(16, {0, 15});
  tunnel.set_cables(false);
  tunnel.wait(45);
  const std::vector<StampResult> old = tunnel.stamp_many(7, 1000);
  for (auto& node : tunnel.nodes) node.air.byte_time = 40 * kMicrosecond;
  tunnel.set_cables(true);
  while (tunnel.nodes[0].archive.rows.size() < 100) tunnel.wait(1);
  const std::vector<StampResult> fresh = tunnel.stamp_many(7, 1);
  tunnel.wait(10);
  EXPECT_EQ(tunnel.archived(0, fresh), 1);
  EXPECT_GT(tunnel.uplink(7).backlog, 300);
  tunnel.wait(200);
  EXPECT_EQ(tunnel.archived(15, old), old.size());
  EXPECT_LT(tunnel.nodes[15].entries_taken, 1050);
}

TEST(Upload, ARestartSendsOnlyWhatIsLeftAndStepsOverALostEntry) {
  Tunnel tunnel(12, {0, 11});
  tunnel.stamp_many(5, 100);
  tunnel.wait(40);
  tunnel.set_cables(false);
  const std::vector<StampResult> issued = tunnel.stamp_many(5, 5);
  tunnel.wait(200);
  for (auto& node : tunnel.nodes) node.disk.rows.erase(memory_key(entry_key({5, tunnel.nodes[5].boot}, 102)));
  tunnel.start(5);
  tunnel.set_cables(true);
  tunnel.wait(100);
  EXPECT_EQ(tunnel.archived(0, issued), 4);
  EXPECT_EQ(tunnel.nodes[0].entries_taken, 104);
  EXPECT_EQ(tunnel.uplink(5).unrefillable, 1);
}

TEST(Upload, AnEntryIsRepairedThoughItIsArchived) {
  Tunnel tunnel(8, {0, 7});
  const std::vector<StampResult> issued = tunnel.stamp_many(3, 5);
  tunnel.wait(40);
  tunnel.nodes[3].disk.rows.at(memory_key(entry_key({3, tunnel.nodes[3].boot}, 2))).at(60) ^= 1U;
  tunnel.start(3);
  tunnel.wait(200);
  EXPECT_EQ(tunnel.report(3).repaired, 1U);
}

TEST(Health, ADeadDeviceShowsAtEveryGatewayAndADeadGatewayHidesNobody) {
  Tunnel tunnel(40, {0, 20, 39});
  tunnel.nodes[33].says.accuses = {34};
  tunnel.wait(60);
  EXPECT_THAT(tunnel.mine(0).devices.at(33).health.accuses, testing::ElementsAre(34));
  tunnel.stop(30);
  tunnel.stop(20);
  for (int look = 0; look < 20; ++look) {
    tunnel.wait(5);
    std::set<DeviceId> reporting = tunnel.reporting(0);
    reporting.insert({20, 30});
    ASSERT_EQ(reporting.size(), 40) << look;
  }
  EXPECT_EQ(tunnel.reporting(0).size(), 38);
  EXPECT_EQ(tunnel.reporting(39), tunnel.reporting(0));
}

TEST(Missing, HoldersSendWhatADeadIssuerHadNotAndNothingElse) {
  Tunnel tunnel(40, {0, 39});
  tunnel.stamp_many(12, 100);
  tunnel.wait(60);
  tunnel.set_cables(false);
  const std::vector<StampResult> issued = tunnel.stamp_many(12, 50);
  tunnel.stop(12);
  tunnel.set_cables(true);
  tunnel.wait(200);
  for (const DeviceId gateway : {0U, 39U}) {
    EXPECT_EQ(tunnel.archived(gateway, issued), 50);
    EXPECT_EQ(tunnel.receipts_in(gateway, 12), 300) << "each holder has its own";
    EXPECT_LE(tunnel.nodes[gateway].entries_taken, 100 + 3 * 50);
  }
}

TEST(Missing, AGatewayThatNeverTookALogLearnsOverTheCableWhatOthersHave) {
  Tunnel tunnel(30, {0, 1, 28, 29});
  tunnel.stamp_many(5, 50);
  tunnel.wait(20);
  tunnel.set_cables(false);
  const std::vector<StampResult> last = tunnel.stamp_many(5, 3);
  tunnel.wait(60);
  // This cuts the tunnel, and leaves only the far holder.
  for (DeviceId device = 2; device < 9; ++device) tunnel.stop(device);
  tunnel.set_cables(true);
  tunnel.wait(300);
  EXPECT_EQ(tunnel.archived(28, last), 3);
  EXPECT_EQ(tunnel.nodes[28].entries_taken, 3);
}

TEST(Upload, OneHeadFollowsAQuietDevicesLastStampAndNoneABusyOnes) {
  Tunnel tunnel(8, {0});
  const LogId journal{5, tunnel.nodes[5].boot, Stream::journal};
  const auto heads = [&] {
    return std::ranges::count_if(std::views::iota(Seq{0}, Seq{9}), [&](Seq seq) {
      return tunnel.nodes[0].archive.rows.contains(memory_key(entry_key(journal, seq)));
    });
  };
  for (int stamp = 0; stamp < 5; ++stamp, tunnel.wait(10)) tunnel.stamp_many(5, 1);
  EXPECT_EQ(heads(), 0);
  tunnel.wait(3);
  EXPECT_EQ(heads(), 1);
  tunnel.wait(600);
  EXPECT_EQ(heads(), 1);
}

TEST(Missing, CopiesOfALiveIssuerStayWhereTheyAre) {
  Tunnel tunnel(20, {0});
  tunnel.stamp_many(15, 50);
  tunnel.wait(400);
  EXPECT_EQ(tunnel.nodes[0].entries_taken, 50);
}

TEST(Missing, AHoldersCopiesGetPastALyingRelayOrGatewayAndAGatewayThatRestarts) {
  for (DeviceId liar = 0; liar < 10; ++liar) {
    SCOPED_TRACE(liar);
    Tunnel tunnel(30, {0, 29});
    tunnel.nodes[liar].on_packet = is_health;
    const std::vector<StampResult> issued = tunnel.stamp_many(13, 5);
    tunnel.stop(13);
    tunnel.wait(50);
    tunnel.start(29);
    tunnel.wait(500);
    EXPECT_EQ(tunnel.archived(29, issued), 5);
    EXPECT_EQ(tunnel.archived(0, issued), 5);
  }
}

TEST(Missing, ReceiptsThatAHolderLeftOutStillComeFromTheIssuer) {
  Tunnel tunnel(20, {0, 19});
  const std::vector<StampResult> issued = tunnel.stamp_many(12, 5);
  tunnel.nodes[12].log->flush(tunnel.nodes[12].now());
  tunnel.run(10 * kMillisecond);
  for (const DeviceId device : {12U, 15U}) tunnel.stop(device);
  tunnel.wait(200);
  EXPECT_EQ(tunnel.archived(0, issued), 5);
  EXPECT_EQ(tunnel.receipts_in(0, 12), 5);
  tunnel.start(12);
  tunnel.wait(100);
  EXPECT_GE(tunnel.receipts_in(0, 12), 10);
}

TEST(Missing, MoreDevicesThanAnAdvertHoldsAreNamedInTurn) {
  Tunnel tunnel(100, {99});
  tunnel.set_cables(false);
  const std::vector<StampResult> issued = tunnel.stamp_many(89, 2);
  tunnel.set_cables(true);
  for (DeviceId device = 0; device < 90; ++device) tunnel.stop(device);
  tunnel.wait(260);
  EXPECT_EQ(tunnel.archived(99, issued), 2);
}

TEST(Cable, ARestartCostsEachDeviceAFewMessagesHoweverManyGatewaysThereAre) {
  constexpr DeviceId kDevices = 60;
  std::vector<DeviceId> gateways;
  for (DeviceId device = 0; device < kDevices; device += 2) gateways.push_back(device);
  Tunnel tunnel(kDevices, {gateways.begin(), gateways.end()});
  for (DeviceId device = 0; device < kDevices; ++device) tunnel.stamp_many(device, 1);
  const auto messages_in = [&](int seconds) {
    tunnel.cable_log.clear();
    tunnel.wait(seconds);
    return std::ssize(tunnel.cable_log);
  };
  messages_in(200);
  const auto idle = messages_in(200);
  tunnel.stop(30);
  tunnel.start(30);
  const auto cost = messages_in(200) - idle;
  EXPECT_GT(cost, kDevices) << "each device asks again";
  EXPECT_LT(cost, 60 * kDevices);
}

TEST(Cable, ReplayedMessagesKeepNobodyAlive) {
  Tunnel tunnel(8, {0, 7});
  tunnel.wait(60);
  tunnel.stop(7);
  tunnel.wait(100);
  for (const CableMessage& message : tunnel.cable_log)
    tunnel.nodes[0].log->on_cable(message.bytes, tunnel.nodes[0].now());
  EXPECT_FALSE(tunnel.reporting(0).contains(7));
}

TEST(Advert, NobodyCanClaimToBeNearerOrToBeAGateway) {
  LogMesh mesh(8, 1, {0});
  mesh.stop(0);
  mesh.start(7);
  mesh.run(kSecond);
  const auto believed = [&](DeviceId gateway, int claimed_hops) {
    net::Advert advert{.gateway = gateway, .round = 5, .hops = 3};
    advert.signature = ed25519().sign(test_key(gateway), signed_bytes(advert, ed25519()));
    advert.hops = static_cast<std::uint8_t>(claimed_hops);
    mesh.nodes[7].log->on_message(6, MessageKind::uplink, encode_advert(advert), mesh.nodes[7].now());
    return mesh.nodes[7].log->uplink_report().gateway.has_value();
  };
  EXPECT_FALSE(believed(0, 2));
  EXPECT_FALSE(believed(6, 3));
  EXPECT_TRUE(believed(0, 3));
}

TEST(Upload, MangledPacketsPutNoFalseEntryInTheArchiveAndEraseNothing) {
  Tunnel tunnel(8, {0, 7});
  const std::vector<StampResult> issued = tunnel.stamp_many(4, 3);
  tunnel.wait(60);
  const auto seen = tunnel.sent;
  tunnel.nodes[0].verifies = true;
  const TestDisk before = tunnel.nodes[0].archive;
  const auto any = [&](std::size_t count) { return static_cast<std::size_t>(tunnel.random.next() % count); };
  for (int trial = 0; trial < 5000; ++trial) {
    auto [from, parcel] = seen[any(seen.size())];
    Bytes& body = parcel.body;
    body[any(trial % 2 == 0 ? body.size() : std::min<std::size_t>(body.size(), 6))] =
        static_cast<std::uint8_t>(any(8) << any(6));
    if (trial % 5 == 0) body.resize(any(body.size()));
    const LogMesh::Node& to = tunnel.nodes[any(8)];
    to.log->on_message(from, parcel.kind, body, to.now());
    tunnel.run(kMillisecond);
  }
  tunnel.wait(5);
  std::size_t entries = 0;
  walk_stamp_ids(tunnel.nodes[0].archive.view(), [&](const StampId&) { ++entries; });
  EXPECT_EQ(entries, 3);
  EXPECT_TRUE(tunnel.nodes[0].archive.rows == before.rows);
  EXPECT_EQ(tunnel.archived(0, issued), 3);
  EXPECT_EQ(tunnel.on_own_disk(4, issued), 3);
}

/// Three gateways, of which the first two have the stamps of a device that is gone with all its copies.
class SecondArchiveTest : public testing::Test {
 protected:
  SecondArchiveTest() {
    mesh.run(60 * kSecond);
    for (int turn = 0; turn < 10; ++turn) {
      for (const StampResult& one : mesh.stamp_many(4, 8)) issued.push_back(one);
      mesh.run(8 * kSecond);
    }
    for (const DeviceId device : {3U, 4U, 5U}) mesh.stop(device);
    std::ranges::stable_sort(gateways, std::greater(),
                             [&](DeviceId each) { return mesh.archived(each, issued); });
    for (const DeviceId gateway : gateways) mesh.wipe(gateway);
    mesh.run(60 * kSecond);
  }
  void lose_archive(DeviceId gateway) {
    mesh.nodes[gateway].archive = {};
    mesh.nodes[gateway].tallies.clear();
    mesh.wipe(gateway);
  }
  [[nodiscard]] std::size_t copies() const {
    return mesh.archived(0, issued) + mesh.archived(1, issued) + mesh.archived(2, issued);
  }
  [[nodiscard]] bool is_failing(DeviceId gateway) const {
    const MineReport report = mesh.nodes[gateway].log->mine_report(mesh.nodes[gateway].now()).value();
    return std::ranges::find(report.devices, gateway, &HeardDevice::device)->health.archive_failing;
  }

  LogMesh mesh{6, 1, {0, 1, 2}};
  std::vector<DeviceId> gateways{0, 1, 2};  ///< Those with the stamps first.
  std::vector<StampResult> issued;
};

TEST_F(SecondArchiveTest, ArchivesThatAreLostInTurnLoseNothing) {
  for (std::size_t turn = 0; turn < 6; ++turn) {
    lose_archive(gateways[turn % 3]);
    mesh.run(30 * kSecond);
    EXPECT_EQ(copies(), 2 * issued.size()) << turn;
  }
}

TEST(Upload, ABatchThatTheCableLosesSoonReachesASecondArchiveWithoutItsIssuer) {
  Tunnel tunnel(12, {0, 11});
  tunnel.wait(60);
  tunnel.nodes[11].cabled = false;
  const std::vector<StampResult> issued = tunnel.stamp_many(1, 2);
  tunnel.wait(3);
  tunnel.nodes[11].cabled = true;
  ASSERT_EQ(tunnel.archived(0, issued), 2);
  ASSERT_EQ(tunnel.archived(11, issued), 0);
  tunnel.wait(30);
  EXPECT_EQ(tunnel.archived(11, issued), 2);
}

TEST_F(SecondArchiveTest, GatewaysWithNoCableRefillEachOther) {
  for (LogMesh::Node& node : mesh.nodes) node.cabled = false;
  for (std::size_t turn = 0; turn < 6; ++turn) {
    lose_archive(gateways[turn % 3]);
    mesh.run(900 * kSecond);
    EXPECT_EQ(copies(), 2 * issued.size()) << "erased records are not in two archives, in turn " << turn;
  }
}

TEST(Upload, GatewaysWithNoCableRefillEachOtherAlongALossyTunnelWithReceipts) {
  Tunnel tunnel(24, {0, 23});
  for (auto& node : tunnel.nodes) node.cabled = false;
  std::vector<StampResult> issued;
  for (int turn = 0; turn < 20; ++turn) {
    for (const StampResult& one : tunnel.stamp_many(10, 10)) issued.push_back(one);
  }
  tunnel.wait(700);
  const std::size_t receipts = tunnel.receipts_in(0, 10);
  for (DeviceId device = 1; device < 23; ++device) tunnel.wipe(device);
  for (auto& node : tunnel.nodes) node.on_packet = [&](Bytes&) { return tunnel.random.unit() >= 0.03; };
  for (const DeviceId gateway : {23U, 0U}) {
    tunnel.lose_archive(gateway);
    tunnel.wipe(gateway);
    tunnel.wait(1'200);
    EXPECT_EQ(tunnel.archived(gateway, issued), issued.size());
    EXPECT_EQ(tunnel.receipts_in(gateway, 10), receipts);
  }
}

TEST_F(SecondArchiveTest, ARestartCopiesNothingButAGatewayThatStaysAwayIsStoodInFor) {
  mesh.stop(gateways[1]);
  mesh.start(gateways[2]);
  mesh.run(120 * kSecond);
  EXPECT_EQ(mesh.archived(gateways[2], issued), 0U);
  mesh.run(120 * kSecond);
  EXPECT_EQ(mesh.archived(gateways[2], issued), issued.size());
}

TEST_F(SecondArchiveTest, WhatNoOtherArchiveTakesIsAnAlarmUntilOneDoes) {
  mesh.nodes[gateways[1]].refuses = mesh.nodes[gateways[2]].refuses = 4;
  lose_archive(gateways[1]);
  mesh.run(200 * kSecond);
  EXPECT_TRUE(is_failing(gateways[0]));
  mesh.nodes[gateways[2]].refuses.reset();
  mesh.run(500 * kSecond);
  EXPECT_EQ(mesh.archived(gateways[2], issued), issued.size());
  EXPECT_FALSE(is_failing(gateways[0]));
}

}  // namespace
}  // namespace meshtime
