// In calm, every stored entry regains its near, far and archived copies. Only recent words count, from
// signers in good standing.
#include <gmock/gmock.h>

#include "common/base/text.h"
#include "device/log/test_collector.h"

namespace meshtime {
namespace {

void destroy(LogMesh& mesh, DeviceId device) {
  mesh.stop(device);
  mesh.nodes[device].disk = mesh.nodes[device].archive = {};
  mesh.nodes[device].tallies.clear();
}

void revoke(LogMesh& mesh, DeviceId device) {
  mesh.install(LogMesh::authority().revoke(*mesh.roster, {{device}}));
}

TEST(NearDebt, ArchivedStampsAreCopiedAgain) {
  LogMesh mesh(5, 1, {3, 4});
  mesh.run(30 * kSecond);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 10);
  mesh.run(30 * kSecond);
  ASSERT_EQ(mesh.archived(3, issued) + mesh.archived(4, issued), 20U);
  for (const DeviceId device : {1U, 2U, 3U, 4U, 0U}) {
    mesh.wipe(device);
    mesh.run(60 * kSecond);
    EXPECT_GE(mesh.fewest_disks(issued), 3) << device;
  }
}

TEST(NearDebt, AGatewayCopiesWhatOnlyItsOwnArchiveHas) {
  LogMesh mesh(4, 1, {0});
  mesh.nodes[0].log->set_collector(4, test_key(4));
  mesh.nodes[0].cut_off = true;
  mesh.run(60 * kSecond);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 10);
  mesh.run(60 * kSecond);
  ASSERT_EQ(mesh.archived(0, issued), 10U);
  mesh.nodes[0].cut_off = false;
  mesh.run(60 * kSecond);
  EXPECT_EQ(mesh.fewest_disks(issued), 3);
}

TEST(NearDebt, AReceiptFromADiskThatIsLostBeforeTheIssueDoesNotCount) {
  LogMesh mesh(3);
  mesh.nodes[2].stalled = true;
  const std::uint64_t ticket = mesh.stamp(0);
  mesh.run(kSecond);
  mesh.wipe(1);
  mesh.run(3 * kSecond);
  mesh.nodes[2].stalled = false;
  const StampResult issued = mesh.await(ticket);
  EXPECT_EQ(issued.copies, 3);
  EXPECT_EQ(mesh.disks_with(issued), 3);
}

TEST(NearDebt, TheLastNeighbourGetsWhatDestroyedHoldersHadAndTheRestIsReported) {
  LogMesh mesh(4);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 1);
  for (const DeviceId holder : mesh.holders_of(issued[0])) {
    if (holder != 0) destroy(mesh, holder);
  }
  mesh.run(850 * kSecond);
  EXPECT_EQ(mesh.fewest_disks(issued), 2);
  EXPECT_EQ(mesh.report(0).short_of_copies, 1U);
  EXPECT_EQ(mesh.report(0).overdue_copies, 1U);
  mesh.start(mesh.nodes[1].log ? 2 : 1);
  mesh.run(60 * kSecond);
  EXPECT_EQ(mesh.report(0).overdue_copies, 0U);
}

TEST(NearDebt, ADeviceThatPausesOrRestartsEveryFewMinutesStillReplacesADestroyedHolder) {
  for (const bool restarts : {false, true}) {
    LogMesh mesh(5);
    const std::vector<StampResult> issued = mesh.stamp_many(0, 1);
    destroy(mesh, mesh.holders_of(issued[0]).at(1));
    for (int turn = 0; turn < 3; ++turn) {
      mesh.run(250 * kSecond);
      restarts ? mesh.start(0) : void(mesh.now += 3 * kSecond);
    }
    EXPECT_EQ(mesh.fewest_disks(issued), 3) << restarts;
  }
}

TEST(NearDebt, ReceiptsByKeysThatHaveBeenRetiredStillCountFromTheirHolders) {
  LogMesh mesh(3);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 2, true);
  for (const DeviceId holder : {1U, 2U}) {
    mesh.nodes[holder].key = test_key(100 + holder);
    mesh.install(LogMesh::authority().rotate(*mesh.roster, {{{holder, mesh.nodes[holder].key.public_key}}}));
    mesh.install(LogMesh::authority().retire(*mesh.roster, {{holder}}));
  }
  mesh.wipe(0);
  const StampResult again = mesh.stamp_batch(0, 0, 1)[0];
  EXPECT_EQ(again.copies, 3) << again.error;
  mesh.run(30 * kSecond);
  EXPECT_EQ(mesh.report(0).short_of_copies, 0U);
}

TEST(NearDebt, ARevokedHolderIsReplacedAtOnce) {
  LogMesh mesh(4);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 1);
  const DeviceId holder = mesh.holders_of(issued[0]).at(1);
  revoke(mesh, holder);
  mesh.nodes[holder].disk = {};
  mesh.run(30 * kSecond);
  EXPECT_EQ(mesh.on_disk(holder, issued), 0U);
  EXPECT_EQ(mesh.fewest_disks(issued), 3);
}

TEST(NearDebt, AParkedVehicleReplacesHoldersThatLoseTheirDisksOrFallSilent) {
  for (const bool silent : {false, true}) {
    LogMesh mesh(6, 1, {}, kMaxDevices, {0});
    mesh.run(100 * kSecond);
    const std::vector<StampResult> issued = mesh.stamp_many(0, 5);
    for (int turn = 0; turn < 2; ++turn) {
      const DeviceId holder = mesh.holders_of(issued[0]).at(1);
      silent ? destroy(mesh, holder) : mesh.wipe(holder);
      mesh.run(200 * kSecond);
      EXPECT_GE(mesh.fewest_disks(issued), 3) << silent << turn;
    }
  }
}

TEST(NearDebt, AVehicleThatHasMovedOnReplacesHoldersThatAreDestroyed) {
  LogMesh mesh(5, 1, {}, kMaxDevices, {0});
  const auto be_beside = [&](DeviceId first) {
    mesh.is_parted = [first](DeviceId a, DeviceId b) {
      return std::min(a, b) == 0 && (a + b < first || a + b > first + 1);
    };
    mesh.run(30 * kSecond);
  };
  be_beside(1);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 1);
  ASSERT_THAT(mesh.holders_of(issued[0]), testing::ElementsAre(0, 1, 2));
  be_beside(9);
  be_beside(3);
  destroy(mesh, 1);
  destroy(mesh, 2);
  mesh.run(4000 * kSecond);
  EXPECT_EQ(mesh.fewest_disks(issued), 3) << "its copies are not made again";
}

TEST(NearDebt, AVehicleThatKeepsMeetingItsHoldersCopiesNothingAgain) {
  LogMesh mesh(5, 1, {}, kMaxDevices, {0});
  std::vector<StampResult> issued;
  for (int stop = 0; stop < 8; ++stop) {
    mesh.is_parted = [far_end = stop % 2 == 0](DeviceId a, DeviceId b) {
      return std::min(a, b) == 0 && (a + b > 2) == far_end;
    };
    mesh.run(30 * kSecond);
    if (issued.empty()) issued = mesh.stamp_many(0, 1);
    mesh.run(60 * kSecond);
    mesh.nodes[0].cut_off = true;
    mesh.run(600 * kSecond);
    mesh.nodes[0].cut_off = false;
  }
  EXPECT_THAT(mesh.holders_of(issued[0]), testing::ElementsAre(0, 1, 2));
}

TEST(NearDebt, WhatHoldersErasedOnABrieflyFullDiskIsCountedAndCopiedAgain) {
  LogMesh mesh(5, 1, {3, 4});
  mesh.is_parted = [](DeviceId a, DeviceId b) { return std::min(a, b) == 0 && a + b > 2; };
  mesh.run(30 * kSecond);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 20);
  mesh.run(60 * kSecond);
  mesh.nodes[1].capacity = 0;
  mesh.stamp(1);
  mesh.run(300 * kSecond);
  ASSERT_EQ(mesh.on_disk(1, issued), 0U);
  EXPECT_EQ(mesh.report(0).short_of_copies, 20U);
  EXPECT_EQ(mesh.report(0).overdue_copies, 0U) << "two archives have them";
  mesh.nodes[1].capacity = 64 << 20;
  mesh.run(150 * kSecond);
  EXPECT_EQ(mesh.fewest_disks(issued), 3);
  EXPECT_EQ(mesh.report(0).short_of_copies, 0U);
}

TEST(NearDebt, HoldersAtTheirLimitsAreNotFilledAndEmptiedForEver) {
  LogMesh mesh(5, 1, {3, 4});
  for (LogMesh::Node& node : mesh.nodes) {
    node.limits.bytes_per_issuer = 60'000;
    mesh.start(node.device);
  }
  mesh.run(30 * kSecond);
  mesh.stamp_many(0, 300);
  mesh.run(900 * kSecond);
  const std::size_t syncs = mesh.nodes[1].syncs + mesh.nodes[2].syncs;
  mesh.run(900 * kSecond);
  EXPECT_EQ(mesh.nodes[1].syncs + mesh.nodes[2].syncs, syncs);
  EXPECT_THAT(mesh.report(0).full_neighbours, testing::IsEmpty());
  EXPECT_EQ(mesh.await(mesh.stamp(0)).copies, 3);
}

TEST(NearDebt, GetDoesNotCountHoldersThatHaveFallenSilent) {
  LogMesh mesh(3);
  const StampResult issued = mesh.await(mesh.stamp(0));
  destroy(mesh, 1);
  mesh.run(4 * kSecond);
  EXPECT_EQ(mesh.get(0, issued.id).copies, 2);
}

StampResult stamp_as_a_cut_heals(Nanos after_the_last) {
  LogMesh mesh(4);
  mesh.nodes[0].cut_off = true;
  mesh.run(30 * kSecond);
  EXPECT_EQ(mesh.await(mesh.stamp(0)).copies, 1);
  mesh.run(after_the_last);
  mesh.nodes[0].cut_off = false;
  return mesh.await(mesh.stamp(0));
}

TEST(NearDebt, AStampJustAfterACutHealsHasThreeCopies) { EXPECT_EQ(stamp_as_a_cut_heals(kSecond).copies, 3); }

TEST(NearDebt, AStampJustAfterACutHealsHasThreeCopiesThoughItsClientIsInAHurry) {
  for (Nanos later = 0; later < 200 * kMillisecond; later += 40 * kMillisecond)
    EXPECT_EQ(stamp_as_a_cut_heals(later).copies, 3) << later;
}

TEST(NearDebt, AStampThatWasIssuedShortIsCopiedAsSoonAsTheNeighboursAreHeard) {
  LogMesh mesh(4);
  mesh.nodes[0].cut_off = true;
  mesh.run(30 * kSecond);
  const StampResult issued = mesh.await(mesh.stamp(0));
  mesh.run(70 * kSecond);
  mesh.nodes[0].cut_off = false;
  mesh.run(2 * kSecond);
  EXPECT_EQ(mesh.disks_with(issued), 3);
}

TEST(NearDebt, AStampAtAStartWaitsForANeighbourThatIsSlowToBeHeard) {
  LogMesh mesh(3);
  mesh.await(mesh.stamp(0));
  mesh.nodes[2].cut_off = true;
  mesh.start(0);
  const std::uint64_t ticket = mesh.stamp(0);
  mesh.run(7 * kSecond);
  mesh.nodes[2].cut_off = false;
  EXPECT_EQ(mesh.await(ticket).copies, 3);
}

TEST(NearDebt, ADeviceThatIsCutOffKeepsUpWithAClientThatAsksOneAfterAnother) {
  LogMesh mesh(4);
  mesh.nodes[0].cut_off = true;
  mesh.run(30 * kSecond);
  const Nanos start = mesh.now;
  for (int i = 0; i < 100; ++i) mesh.await(mesh.stamp(0));
  EXPECT_LT(mesh.now - start, 3 * kSecond);
}

TEST(FarDebt, ACopyThatStoppedShortInACutIsMadeAgain) {
  LogMesh mesh(40, 1, {}, 3);
  mesh.run(20 * kSecond);
  mesh.is_parted = [](DeviceId a, DeviceId b) { return (a >= 14 && a <= 26) != (b >= 14 && b <= 26); };
  mesh.run(60 * kSecond);
  const StampResult issued = mesh.await(mesh.stamp(20));
  mesh.run(100 * kSecond);
  ASSERT_EQ(mesh.report(20).short_of_far_copy, 0U);
  mesh.is_parted = {};
  mesh.run(150 * kSecond);
  const std::vector<DeviceId> holders = mesh.holders_of(issued);
  EXPECT_TRUE(holders.front() <= 8 || holders.back() >= 32) << testing::PrintToString(holders);
}

TEST(FarDebt, TwoCopiesThatStoppedShortAreMadeToSpanAFallSoonAfterAHeal) {
  for (DeviceId issuer = 9; issuer < 15; ++issuer) {
    LogMesh mesh(25, issuer, {}, 2);
    mesh.nodes[issuer].on_battery = true;
    mesh.start(issuer);
    mesh.is_parted = [](DeviceId a, DeviceId b) { return (a < 18) != (b < 18); };
    mesh.run(60 * kSecond);
    const StampResult issued = mesh.await(mesh.stamp(issuer));
    mesh.run(700 * kSecond);
    mesh.is_parted = {};
    if (issuer % 2 == 0) mesh.start(issuer);
    mesh.run(kClearWithin);
    const std::vector<DeviceId> holders = mesh.holders_of(issued);
    EXPECT_GE(holders.back() - holders.front(), 20U) << issuer;
    EXPECT_EQ(mesh.report(issuer).exposed, 0U) << issuer;
  }
}

TEST(FarDebt, TwoCopiesThatWentTheSameWayAreNotAddedUp) {
  for (const DeviceId length : {14U, 15U, 16U, 17U, 18U}) {
    LogMesh mesh(length, length, {}, 4);
    mesh.survey();
    // So these seem to lie on different sides of device 0.
    mesh.is_parted = [](DeviceId a, DeviceId b) { return std::min(a, b) == 3 && std::max(a, b) == 4; };
    mesh.run(60 * kSecond);
    const StampResult issued = mesh.await(mesh.stamp(0));
    mesh.run(2 * kClearWithin);
    EXPECT_EQ(mesh.get(0, issued.id).clear, false) << length;
  }
}

void expect_a_far_holder_to_be_replaced(bool on_battery, const std::set<DeviceId>& vehicles = {}) {
  LogMesh mesh(30, 1, {}, 4, vehicles);
  mesh.nodes[0].on_battery = on_battery;
  if (on_battery) mesh.start(0);
  mesh.run(20 * kSecond);
  const StampResult issued = mesh.await(mesh.stamp(0));
  mesh.run(20 * kSecond);
  ASSERT_GT(mesh.holders_of(issued).back(), 20U);
  destroy(mesh, mesh.holders_of(issued).back());
  mesh.run(280 * kSecond);
  EXPECT_GT(mesh.holders_of(issued).back(), 20U) << "it has no far copy again";
}

TEST(FarDebt, ADestroyedHolderIsReplacedWithinMinutes) { expect_a_far_holder_to_be_replaced(false); }

TEST(FarDebt, ADestroyedHolderIsReplacedWithinMinutesOnABattery) { expect_a_far_holder_to_be_replaced(true); }

TEST(FarDebt, AParkedVehicleReplacesADestroyedHolder) { expect_a_far_holder_to_be_replaced(false, {0}); }

TEST(FarDebt, AVehiclesClearStampHasFixedCopiesAFallApartWhereverItWasSentFrom) {
  for (const int sends_from : {8, 16, 24, 32}) {
    LogMesh mesh(41, 1, {}, 0, {40});
    int place = 20;
    const auto place_of = [&](DeviceId device) { return device == 40 ? place : static_cast<int>(device); };
    mesh.is_parted = [&](DeviceId a, DeviceId b) { return std::abs(place_of(a) - place_of(b)) > 4; };
    mesh.range = kMaxDevices;
    mesh.survey();
    mesh.run(30 * kSecond);
    const StampResult issued = mesh.await(mesh.stamp(40));
    place = sends_from;
    mesh.run(kClearWithin);
    ASSERT_EQ(mesh.report(40).exposed, 0U) << sends_from;
    EXPECT_EQ(mesh.get(40, issued.id).clear, true) << sends_from;
    const std::vector<DeviceId> holders = mesh.holders_of(issued);
    EXPECT_GE(holders[holders.size() - 2] - holders[0], 20U) << sends_from;
  }
}

TEST(FarDebt, HoldersSpreadWhatADeadIssuerLeftExposedWithBothReceiptsAndNothingElse) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    LogMesh mesh(40, seed, {}, 4);
    const auto issuer = static_cast<DeviceId>(mesh.random.below(40));
    mesh.loss = 0.1;
    mesh.run(20 * kSecond);
    const StampResult clear = mesh.await(mesh.stamp(issuer));
    mesh.run(30 * kSecond);
    const int copies = mesh.disks_with(clear);
    const StampResult issued = mesh.await(mesh.stamp(issuer));
    destroy(mesh, issuer);
    for (const DeviceId holder : seed % 2 == 0 ? mesh.holders_of(issued) : std::vector<DeviceId>())
      mesh.start(holder);
    mesh.run(kClearWithin);
    const std::vector<DeviceId> holders = mesh.holders_of(issued);
    EXPECT_GE(holders.back() - holders.front(), 20U) << "it stays exposed on seed " << seed;
    for (const Receipt& receipt : issued.receipts) {
      const auto has_it = [&](DeviceId one) {
        return mesh.nodes[one].disk.rows.contains(memory_key(receipt_key(receipt)));
      };
      EXPECT_GE(std::ranges::count_if(holders, has_it), 2) << seed;
    }
    EXPECT_EQ(mesh.disks_with(clear), copies - 1) << seed;
  }
}

TEST(FarDebt, HoldersAnswerAgainForAStampWhoseFarCopyAFallHasTaken) {
  LogMesh mesh(40, 1, {}, 4);
  mesh.survey();
  mesh.run(30 * kSecond);
  const StampResult issued = mesh.await(mesh.stamp(4));
  mesh.run(LogMesh::kUntilAllIsWritten);
  mesh.is_parted = [](DeviceId a, DeviceId b) { return (a < 12) != (b < 12); };
  for (const DeviceId holder : mesh.holders_of(issued)) {
    if (holder >= 12) mesh.wipe(holder);
  }
  mesh.run(2 * kClearWithin);
  ASSERT_EQ(mesh.report(4).exposed, 1U);
  destroy(mesh, 4);
  mesh.run(kClearWithin + kSecond);
  for (const Receipt& receipt : issued.receipts) EXPECT_EQ(mesh.report(receipt.holder).exposed, 1U);
  mesh.is_parted = {};
  mesh.run(2 * kClearWithin);
  EXPECT_GE(mesh.holders_of(issued).back() - mesh.holders_of(issued).front(), 20U);
}

TEST(FarDebt, HoldersReportADeadIssuersStampsWhileTheyCannotGetThemClear) {
  LogMesh mesh(40, 1, {}, 4);
  mesh.is_parted = [](DeviceId a, DeviceId b) { return (a < 12) != (b < 12); };
  mesh.run(60 * kSecond);
  const StampResult issued = mesh.await(mesh.stamp(4));
  destroy(mesh, 4);
  mesh.run(kClearWithin + kSecond);
  for (const Receipt& receipt : issued.receipts)
    EXPECT_GT(mesh.report(receipt.holder).exposed_for, kClearWithin);
  mesh.is_parted = {};
  mesh.run(2 * kClearWithin);
  EXPECT_GE(mesh.holders_of(issued).back(), 20U);
  for (const Receipt& receipt : issued.receipts) EXPECT_EQ(mesh.report(receipt.holder).exposed, 0U);
}

/// A surveyed tunnel makes a hairpin, and has a clear stamp at its end.
class Hairpin : public testing::Test {
 protected:
  static constexpr DeviceId kNear = 5;
  static constexpr DeviceId kFar = 17;

  void SetUp() override {
    mesh.is_parted = [this](DeviceId a, DeviceId b) {
      return std::max(a, b) - std::min(a, b) > 3 &&
             !(has_crosscut && std::min(a, b) == kNear && std::max(a, b) == kFar);
    };
    for (const LogMesh::Node& node : mesh.nodes) mesh.wipe(node.device);
    mesh.survey();
    mesh.run(30 * kSecond);
    mesh.stamp(0);
    mesh.run(kClearWithin);
    ASSERT_EQ(mesh.report(0).exposed, 0U);
  }

  bool has_crosscut = false;
  LogMesh mesh{28};
};

TEST_F(Hairpin, ADeviceThatSleptThroughANewCrosscutCallsNothingClearAsItWakes) {
  std::unique_ptr<Log> frozen = std::move(mesh.nodes[0].log);
  has_crosscut = true;
  mesh.run(kClearWithin);
  mesh.nodes[0].log = std::move(frozen);
  for (int look = 0; look < 300; ++look) {
    mesh.run(kSecond / 10);
    ASSERT_EQ(mesh.report(0).exposed, 1U) << look;
  }
}

TEST_F(Hairpin, ACrosscutIsRememberedThoughOneEndDiesAndTheOtherRestarts) {
  has_crosscut = true;
  mesh.run(LogMesh::kUntilAllIsWritten);
  ASSERT_EQ(mesh.report(0).exposed, 1U);
  mesh.stop(kFar);
  mesh.start(kNear);
  mesh.run(3 * kClearWithin);
  EXPECT_EQ(mesh.report(0).exposed, 1U) << "the cross-cut is forgotten";
}

TEST(ArchiveDebt, ADestroyedGatewaySoonMakesNothingClearAndCountsAgainIfItWasOnlyOff) {
  for (const bool cabled : {true, false}) {
    LogMesh mesh(26, 1, {0, 25}, 3);
    mesh.nodes[0].cabled = cabled;
    mesh.run(kClearWithin);
    const StampResult issued = mesh.await(mesh.stamp(3));
    mesh.run(400 * kSecond);
    ASSERT_EQ(mesh.archived(25, {issued}), 1U);
    for (DeviceId device = 15; device <= 25; ++device) mesh.stop(device);
    mesh.run(105 * kSecond);
    EXPECT_NE(mesh.get(3, issued.id).clear, true) << cabled;
    if (cabled) {
      EXPECT_EQ(mesh.report(3).exposed, 1U);
    }
    for (DeviceId device = 15; device <= 25; ++device) mesh.start(device);
    mesh.run(2 * kClearWithin);
    EXPECT_EQ(mesh.report(3).exposed, 0U) << cabled;
  }
}

/// The further of two gateways is destroyed, perhaps long after a fall has cut the radio.
void expect_a_gateway_to_be_missed_in(Nanos span, bool is_cut) {
  LogMesh mesh(26, 1, {0, 25}, 3);
  mesh.run(kClearWithin);
  mesh.is_parted = [&](DeviceId a, DeviceId b) { return is_cut && (a < 15) != (b < 15); };
  const StampResult issued = mesh.await(mesh.stamp(3));
  mesh.run(3 * kClearWithin);
  ASSERT_EQ(mesh.get(3, issued.id).clear, true);
  destroy(mesh, 25);
  mesh.run(span);
  EXPECT_TRUE(mesh.get(3, issued.id).clear != true || mesh.holders_of(issued).back() >= 20)
      << "its archive still makes a stamp clear";
}

TEST(ArchiveDebt, ADestroyedGatewayIsMissedBehindAFallToo) {
  expect_a_gateway_to_be_missed_in(kGoneAfter, true);
}

TEST(ArchiveDebt, ADestroyedGatewayMakesNothingClearHalfAMinuteLater) {
  expect_a_gateway_to_be_missed_in(kClearWithin / 2, false);
}

TEST(ArchiveDebt, WhatASilentGatewayHadSoonGetsAFarCopy) {
  LogMesh mesh(26, 1, {0, 25}, 3);
  mesh.run(kClearWithin);
  const StampResult issued = mesh.await(mesh.stamp(2));
  mesh.run(kClearWithin);
  destroy(mesh, 25);
  mesh.run(4 * kClearWithin);
  EXPECT_GE(mesh.holders_of(issued).back(), 20U) << "it has no far copy";
}

TEST(ArchiveDebt, AnAlarmCrossesACutCableThoughTheThirdGatewayComesLateInTheRoster) {
  for (const DeviceId last : {19U, 25U}) {
    LogMesh mesh(last + 1, 1, {0, 1, last}, 3);
    mesh.nodes[last].cabled = false;
    mesh.run(2 * kClearWithin);
    const StampResult alarm = mesh.alarm(3).first;
    mesh.run(30 * kSecond);
    EXPECT_EQ(mesh.archived(last, {alarm}), 1U) << last;
  }
}

TEST(ArchiveDebt, AnAlarmThatHasComeBackToAnEmptyDiskStillCrossesACutCable) {
  LogMesh mesh(12, 1, {0, 10, 11}, 3);
  mesh.nodes[0].cabled = false;
  mesh.run(2 * kClearWithin);
  for (const DeviceId gateway : {0U, 10U, 11U}) mesh.nodes[gateway].cut_off = true;
  const StampResult alarm = mesh.alarm(7).first;
  mesh.wipe(7);
  mesh.run(25 * kSecond);
  for (const DeviceId gateway : {10U, 11U, 0U}) {
    mesh.nodes[gateway].cut_off = false;
    mesh.run(kClearWithin);
    EXPECT_EQ(mesh.archived(gateway, {alarm}), 1U) << gateway;
  }
}

TEST(ArchiveDebt, TwoAlarmsThatAreOwedToDifferentSilentGatewaysRestBetweenTries) {
  LogMesh mesh(5, 1, {0, 4}, 2);
  mesh.nodes[0].cabled = false;
  mesh.run(kClearWithin);
  int lost = 0;
  LogMesh::Node& sensor = mesh.nodes[2];
  for (const DeviceId gateway : {0U, 4U}) {
    const Digest digest = sha256(bytes_of(std::to_string(gateway)));
    mesh.nodes[gateway].on_packet = [&lost, digest](Bytes& message) {
      const bool has_it = as_text(message).find(as_text(digest)) != std::string_view::npos;
      lost += has_it ? 1 : 0;
      return !has_it;
    };
    sensor.log->stamp(
        {.ticket = ++mesh.last_ticket, .digest = digest, .at = sensor.counter(), .urgent = true},
        sensor.now());
    const StampResult alarm = mesh.await(mesh.last_ticket);
    for (int step = 0; step < 30'000; ++step) {
      mesh.run(kMillisecond);
      ASSERT_LT(lost, 40);
    }
    ASSERT_EQ(mesh.archived(4 - gateway, {alarm}), 1U);
  }
}

TEST(ArchiveDebt, HoldersThatKeepPausingStillSendALostIssuersAlarm) {
  LogMesh mesh(4, 1, {0}, 2);
  mesh.run(kClearWithin);
  mesh.nodes[0].on_packet = [](Bytes&) { return false; };
  const StampResult alarm = mesh.alarm(3).first;
  mesh.stop(3);
  mesh.run(kSecond);
  mesh.nodes[0].on_packet = {};
  std::array<std::unique_ptr<Log>, 3> frozen;
  for (int turn = 0; turn < 6; ++turn) {
    for (const DeviceId holder : {1U, 2U}) std::swap(frozen.at(holder), mesh.nodes[holder].log);
    mesh.run((turn % 2 == 0 ? 3 : 6) * kSecond);
  }
  EXPECT_EQ(mesh.archived(0, {alarm}), 1U);
}

TEST(ArchiveDebt, ANewGatewayIsFilledOnceTheOldIsRevokedOrGone) {
  for (const bool revoked : {true, false}) {
    LogMesh mesh(6, 1, {0});
    mesh.nodes[0].log->set_collector(6, test_key(6));
    mesh.run(30 * kSecond);
    const std::vector<StampResult> issued = mesh.stamp_many(3, 10);
    mesh.run(30 * kSecond);
    ASSERT_EQ(mesh.archived(0, issued), 10U);
    destroy(mesh, 0);
    if (revoked) revoke(mesh, 0);
    if (revoked) revoke(mesh, 6);
    mesh.install(LogMesh::authority().set_gateways(*mesh.roster, {{5}}, true));
    mesh.run((revoked ? 150 : 900) * kSecond);
    EXPECT_EQ(mesh.archived(5, issued), 10U) << revoked;
  }
}

TEST(ArchiveDebt, CollectedRecordsThatARevokedGatewayHadAreNamed) {
  LogMesh mesh(6, 1, {0});
  LogMesh::Node& node = mesh.nodes[3];
  mesh.run(30 * kSecond);
  mesh.stamp_many(3, 10);
  mesh.run(30 * kSecond);
  ASSERT_TRUE(collect_from(mesh, {3, mesh.nodes[3].boot}, 10, 6));
  mesh.run(10 * kSecond);
  EXPECT_EQ(node.log->uplink_report().unrefillable, 0U);
  destroy(mesh, 0);
  revoke(mesh, 0);
  mesh.install(LogMesh::authority().set_gateways(*mesh.roster, {{5}}, true));
  mesh.run(150 * kSecond);
  EXPECT_EQ(node.log->uplink_report().unrefillable, 10U);
}

TEST(ArchiveDebt, AThirdGatewayTakesThePlaceOfOneThatIsDestroyed) {
  LogMesh mesh(12, 1, {0, 1, 11}, 3);
  mesh.run(30 * kSecond);
  const std::vector<StampResult> issued = mesh.stamp_many(3, 10);
  mesh.run(30 * kSecond);
  ASSERT_EQ(mesh.archived(1, issued), 10U);
  destroy(mesh, 1);
  mesh.run(1800 * kSecond);
  EXPECT_EQ(mesh.archived(0, issued) + mesh.archived(11, issued), 20U);
}

TEST(ArchiveDebt, WhatACollectorsGatewayTakesReachesASecondArchiveByCableOrByRadio) {
  for (const bool cabled : {true, false}) {
    LogMesh mesh(12, 1, {0, 11}, 3);
    mesh.nodes[0].cabled = cabled;
    mesh.nodes[0].log->set_collector(12, test_key(12));
    mesh.run(200 * kSecond);
    const std::vector<StampResult> issued = mesh.stamp_many(2, 5);
    mesh.run((cabled ? 20 : 400) * kSecond);
    EXPECT_EQ(mesh.archived(11, issued), 5U) << cabled;
  }
}

TEST(ArchiveDebt, AGatewaysWordFreesRecordsAgainOnceItHasTheCollectorsNewKey) {
  LogMesh mesh(4, 1, {0});
  mesh.nodes[0].log->set_collector(4, test_key(4));
  mesh.install(LogMesh::authority().rotate(*mesh.roster, {{{4, test_key(99).public_key}}}));
  mesh.install(LogMesh::authority().retire(*mesh.roster, {{4}}));
  mesh.nodes[2].limits.own_bytes = 1;
  mesh.start(2);
  const std::vector<StampResult> issued = mesh.stamp_many(2, 5);
  mesh.run(100 * kSecond);
  EXPECT_EQ(mesh.on_disk(2, issued), 5U);
  mesh.nodes[0].log->set_collector(4, test_key(99));
  mesh.run(300 * kSecond);
  EXPECT_EQ(mesh.on_disk(2, issued), 0U);
}

TEST(ArchiveDebt, HoldersSendForADeviceThatIsHeardButDeaf) {
  LogMesh mesh(5, 1, {4});
  mesh.nodes[4].log->set_cable(false, mesh.nodes[4].now());
  mesh.run(100 * kSecond);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 5);
  mesh.nodes[0].deaf = true;
  mesh.nodes[4].log->set_cable(true, mesh.nodes[4].now());
  mesh.run(300 * kSecond);
  EXPECT_EQ(mesh.archived(4, issued), 5U);
}

TEST(ArchiveDebt, AFarHolderSendsForAUnitThatWasReplacedUnderItsNumber) {
  LogMesh mesh(30, 1, {29}, 4);
  mesh.stop(29);
  mesh.run(20 * kSecond);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 5);
  mesh.run(30 * kSecond);
  for (DeviceId device = 0; device <= 4; ++device) {
    destroy(mesh, device);
    mesh.nodes[device].key = test_key(100 + device);
    mesh.install(LogMesh::authority().rotate(*mesh.roster, {{{device, mesh.nodes[device].key.public_key}}}));
    mesh.install(LogMesh::authority().retire(*mesh.roster, {{device}}));
  }
  for (const DeviceId device : {0U, 1U, 2U, 3U, 4U, 29U}) mesh.start(device);
  mesh.run(200 * kSecond);
  EXPECT_EQ(mesh.archived(29, issued), 5U);
}

TEST(ArchiveDebt, ArchivesThatAreLostInTurnCostNoErasedRecord) {
  LogMesh mesh(6, 1, {0, 5});
  for (LogMesh::Node& node : mesh.nodes) {
    node.limits = {.bytes_per_issuer = 50'000, .own_bytes = 50'000};
    mesh.start(node.device);
  }
  mesh.run(60 * kSecond);
  std::vector<StampResult> issued;
  for (int turn = 0; turn < 15; ++turn) {
    for (const StampResult& one : mesh.stamp_many(2, 8)) issued.push_back(one);
    mesh.run(8 * kSecond);
  }
  ASSERT_EQ(mesh.archived(0, issued) + mesh.archived(5, issued), 2 * issued.size());
  for (const DeviceId gateway : {0U, 5U}) {
    destroy(mesh, gateway);
    mesh.start(gateway);
    mesh.run(1800 * kSecond);
  }
  EXPECT_EQ(mesh.archived(0, issued), issued.size()) << "erased records are in no archive";
}

TEST(Revoked, ADevicesLaterRecordsAreNeitherKeptNorArchivedButItsEarlierOnesAre) {
  LogMesh mesh(5, 1, {4});
  mesh.nodes[4].log->set_cable(false, mesh.nodes[4].now());
  const std::vector<StampResult> earlier = mesh.stamp_many(0, 3);
  mesh.nodes[0].cut_off = true;
  mesh.run(15 * kSecond);
  const std::vector<StampResult> later = mesh.stamp_many(0, 3);
  // It does not hear of this itself.
  std::unique_ptr<Log> unaware = std::move(mesh.nodes[0].log);
  revoke(mesh, 0);
  mesh.nodes[0].log = std::move(unaware);
  mesh.nodes[0].cut_off = false;
  mesh.nodes[4].log->set_cable(true, mesh.nodes[4].now());
  mesh.run(300 * kSecond);
  for (const StampResult& one : later) EXPECT_EQ(mesh.disks_with(one), 1);
  EXPECT_EQ(mesh.archived(4, later), 0U);
  EXPECT_EQ(mesh.archived(4, earlier), 3U);
}

}  // namespace
}  // namespace meshtime
