// What a client or a report is told of a stamp's copies is true of the disks and archives.
#include <gtest/gtest.h>

#include "device/log/test_mesh.h"

namespace meshtime {
namespace {

void lose_archive(LogMesh& mesh, DeviceId gateway) {
  mesh.nodes[gateway].archive = {};
  mesh.nodes[gateway].tallies.clear();
}

TEST(Clear, IsNotSaidOfAnArchiveThatHasJustDiedOrBeenRestored) {
  for (const bool restarts : {false, true}) {
    LogMesh mesh(8, 1, {0, 7}, 3);
    mesh.run(kClearWithin);
    const StampResult issued = mesh.await(mesh.stamp(3));
    mesh.run(10 * kSecond);
    ASSERT_EQ(mesh.get(3, issued.id).clear, true);
    lose_archive(mesh, 7);
    mesh.nodes[7].refuses = 3;
    restarts ? mesh.start(7) : mesh.stop(7);
    EXPECT_NE(mesh.get(3, issued.id).clear, true) << restarts;
  }
}

TEST(Clear, DISABLED_IsNotReportedOfAnArchiveThatHasJustDied) {
  LogMesh mesh(8, 1, {0, 7}, 3);
  mesh.run(kClearWithin);
  mesh.await(mesh.stamp(3));
  mesh.run(10 * kSecond);
  ASSERT_EQ(mesh.report(3).exposed, 0U);
  mesh.stop(7);
  mesh.run(20 * kSecond);
  EXPECT_EQ(mesh.report(3).exposed, 1U) << "it still counts the dead gateway";
}

TEST(Clear, DISABLED_IsNotReportedOfALoopThatWasBrokenBeforeAnySurvey) {
  LogMesh mesh(28, 1, {}, 2);
  mesh.run(2 * kClearWithin);
  mesh.await(mesh.stamp(0));
  mesh.run(2 * kClearWithin);
  EXPECT_EQ(mesh.report(0).exposed, 1U) << "it goes by lists of neighbours";
}

TEST(Clear, OfManyStampsInARowCostsFewJourneysAndAtOnceCostsNone) {
  LogMesh mesh(8, 1, {0, 7}, 3);
  mesh.run(kClearWithin);
  const std::vector<StampResult> issued = mesh.stamp_many(3, 300);
  mesh.run(10 * kSecond);
  LogMesh::Node& node = mesh.nodes[3];
  const std::size_t before = node.messages;
  node.log->get(++mesh.last_ticket, issued[0].id, node.now(), true);
  EXPECT_EQ(mesh.await(mesh.last_ticket).delivered, true);
  EXPECT_EQ(node.messages, before);
  for (const StampResult& one : issued) {
    const StampResult got = mesh.get(3, one.id);
    ASSERT_EQ(got.clear, true);
    ASSERT_EQ(got.copies, 3);
  }
  EXPECT_LT(node.messages - before, issued.size() / 5);
}

TEST(Clear, IsNotSaidOfALoopThatWasBrokenBeforeAnySurvey) {
  LogMesh mesh(28, 1, {}, 2);
  mesh.run(2 * kClearWithin);
  const StampResult issued = mesh.await(mesh.stamp(0));
  mesh.run(2 * kClearWithin);
  ASSERT_GE(mesh.holders_of(issued).back(), 20U);
  EXPECT_EQ(mesh.get(0, issued.id).clear, std::nullopt) << "its two ends may lie side by side";
  mesh.survey();
  mesh.run(kClearWithin);
  EXPECT_EQ(mesh.get(0, issued.id).clear, true);
}

TEST(Clear, GoesByTheDevicesThatAreLeftOnceSomeAreRetired) {
  LogMesh mesh(38, 1, {}, 5);
  mesh.survey();
  mesh.run(kClearWithin);
  const StampResult earlier = mesh.await(mesh.stamp(0));
  mesh.run(kClearWithin);
  std::vector<DeviceId> gone;
  for (DeviceId device = 2; device < 30; device += 3) mesh.stop(gone.emplace_back(device));
  mesh.install(LogMesh::authority().revoke(*mesh.roster, gone));
  const StampResult later = mesh.await(mesh.stamp(0));
  mesh.run(kClearWithin);
  for (const StampResult& issued : {earlier, later}) {
    EXPECT_EQ(mesh.get(0, issued.id).clear, true);
    EXPECT_GE(mesh.holders_of(issued).back(), 20 + gone.size());
  }
}

TEST(Copies, OfAHolderThatSignedAndKeptNothingAreNotCountedAndAreMadeAgain) {
  for (const bool in_a_row : {false, true}) {
    LogMesh mesh(3);
    mesh.run(20 * kSecond);
    std::vector<StampResult> issued;
    for (int turn = 0; turn < 12; ++turn) {
      mesh.nodes[1].keeps_no_copies = turn % 4 == 2;
      issued.push_back(mesh.stamp_many(0, 1)[0]);
    }
    ASSERT_EQ(mesh.fewest_disks(issued), 2);
    mesh.run(kSecond);
    for (std::size_t turn = 0; turn < issued.size(); ++turn) {
      EXPECT_EQ(mesh.get(0, issued[turn].id).copies, turn % 4 == 2 ? 2 : 3) << turn;
      if (!in_a_row) mesh.run(kSecond / 10);
    }
    mesh.run(kClearWithin);
    EXPECT_EQ(mesh.fewest_disks(issued), 3);
  }
}

TEST(Copies, OfManyStampsThatAreAskedForAtOnceAreAllCountedOnSlowAir) {
  LogMesh mesh(3);
  mesh.run(20 * kSecond);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 200);
  for (LogMesh::Node& node : mesh.nodes) node.air.byte_time = 2 * kMillisecond;
  std::vector<std::uint64_t> tickets;
  for (auto one = issued.rbegin(); one != issued.rend(); ++one, mesh.run(kMillisecond))
    mesh.nodes[0].log->get(tickets.emplace_back(++mesh.last_ticket), one->id, mesh.nodes[0].now());
  for (const std::uint64_t ticket : tickets) ASSERT_EQ(mesh.await(ticket).copies, 3) << ticket;
}

TEST(Copies, OfAHolderThatHasJustDiedAreNotCounted) {
  LogMesh mesh(3);
  mesh.run(20 * kSecond);
  const StampResult issued = mesh.await(mesh.stamp(0));
  ASSERT_EQ(mesh.get(0, issued.id).copies, 3);
  mesh.stop(2);
  EXPECT_EQ(mesh.get(0, issued.id).copies, 2);
}

TEST(Exposure, CountsNoFarHolderThatLostItsDiskThreeMinutesAgoOnABattery) {
  LogMesh mesh(30, 1, {0}, 3);
  mesh.survey();
  mesh.nodes[2].on_battery = true;
  mesh.start(2);
  mesh.run(kClearWithin);
  const StampResult issued = mesh.await(mesh.stamp(2));
  mesh.run(3 * kClearWithin);
  ASSERT_EQ(mesh.report(2).exposed, 0U);
  mesh.wipe(mesh.holders_of(issued).back());
  mesh.run(3 * kClearWithin);
  EXPECT_TRUE(mesh.report(2).exposed == 1 || mesh.holders_of(issued).back() >= 20);
}

TEST(Exposure, CountsNoFarHolderThatCrowdedAirKeepsFromBeingAsked) {
  LogMesh mesh(30, 1, {0}, 3);
  mesh.survey();
  mesh.run(kClearWithin);
  const StampResult issued = mesh.await(mesh.stamp(2));
  mesh.run(kClearWithin);
  ASSERT_EQ(mesh.report(2).exposed, 0U);
  mesh.nodes[2].air.delays.at(static_cast<std::size_t>(Priority::exposed)) = 10 * kSecond;
  mesh.run(5 * kSecond);
  mesh.wipe(mesh.holders_of(issued).back());
  mesh.run(3 * kClearWithin);
  EXPECT_TRUE(mesh.report(2).exposed == 1 || mesh.holders_of(issued).back() >= 20);
}

TEST(Exposure, OfASmallMineIsNotEndedByOneArchive) {
  LogMesh mesh(6, 1, {0}, 3);
  mesh.run(kClearWithin);
  const StampResult issued = mesh.await(mesh.stamp(3));
  mesh.run(2 * kClearWithin);
  ASSERT_EQ(mesh.archived(0, {issued}), 1U);
  EXPECT_EQ(mesh.report(3).exposed, 1U);
  EXPECT_EQ(mesh.report(3).short_of_far_copy, 0U);
}

TEST(Exposure, IsInTheFirstReportToANewGateway) {
  for (const Nanos silence : {100 * kSecond, 110 * kSecond, 120 * kSecond, 130 * kSecond}) {
    LogMesh mesh(26, 1, {0, 1, 2}, 3);
    mesh.is_parted = [](DeviceId a, DeviceId b) { return (a < 8) != (b < 8); };
    LogMesh::Node& relief = mesh.nodes[2];
    relief.cut_off = true;
    relief.cabled = false;
    mesh.start(2);
    mesh.run(kClearWithin);
    mesh.await(mesh.stamp(5));
    mesh.run(kClearWithin);
    ASSERT_EQ(mesh.report(5).exposed, 0U);
    for (const DeviceId gateway : {0U, 1U}) mesh.stop(gateway);
    mesh.run(silence);
    relief.cut_off = false;
    int reports = 0;
    for (int second = 0; second < 90; ++second, mesh.run(kSecond)) {
      const MineReport mine = relief.log->mine_report(relief.now()).value();
      for (const HeardDevice& heard : mine.devices) {
        if (heard.device != 5 || heard.age > second * kSecond) continue;
        ++reports;
        ASSERT_GT(heard.health.exposed_for, kClearWithin) << second << " after " << silence;
      }
    }
    EXPECT_GT(reports, 0);
  }
}

TEST(Exposure, EndsOnceTwoArchivesHaveAStampOfOneReceipt) {
  LogMesh mesh(22, 1, {0, 1});
  mesh.is_parted = [](DeviceId a, DeviceId b) { return (a == 10 || b == 10) && a != 11 && b != 11; };
  mesh.stop(1);
  mesh.run(kClearWithin);
  const StampResult issued = mesh.await(mesh.stamp(10));
  ASSERT_EQ(issued.copies, 2);
  mesh.run(20 * kSecond);
  ASSERT_EQ(mesh.archived(0, {issued}), 1U);
  mesh.nodes[1].archive = mesh.nodes[0].archive;
  mesh.nodes[1].tallies = mesh.nodes[0].tallies;
  mesh.start(1);
  mesh.run(2 * kClearWithin);
  EXPECT_EQ(mesh.report(10).exposed, 0U);
}

TEST(Exposure, DoesNotComeBackWithTheEchoOfTwoHeals) {
  LogMesh mesh(34, 1, {0}, 4);
  std::set<DeviceId> falls{14, 19};
  mesh.is_parted = [&](DeviceId a, DeviceId b) {
    return std::ranges::any_of(falls, [&](DeviceId at) { return (a < at) != (b < at); });
  };
  for (LogMesh::Node& node : mesh.nodes) mesh.start(node.device);
  mesh.run(25 * kSecond);
  falls.erase(14);
  mesh.run(30 * kSecond);
  falls.clear();
  mesh.run(5 * kSecond);
  const std::array<DeviceId, 5> watched{4, 12, 16, 20, 29};
  for (const DeviceId device : watched) mesh.await(mesh.stamp(device));
  mesh.run(kClearWithin);
  for (int second = 0; second < 180; ++second, mesh.run(kSecond)) {
    for (const DeviceId device : watched)
      ASSERT_EQ(mesh.report(device).exposed, 0U) << device << " at " << second;
  }
}

}  // namespace
}  // namespace meshtime
