#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "device/log/copies/holder_watch.h"
#include "device/log/test_collector.h"
#include "device/record/record.h"

namespace meshtime {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Devices in a row that hear four each way, once they know who lies where.
std::unique_ptr<LogMesh> tunnel(DeviceId devices) {
  auto mesh = std::make_unique<LogMesh>(devices, 1, std::set<DeviceId>(), 4);
  mesh->run(20 * kSecond);
  return mesh;
}

/// From the first device that has the record to the last.
DeviceId span_of(const LogMesh& mesh, const StampResult& result) {
  const std::vector<DeviceId> holders = mesh.holders_of(result);
  return holders.empty() ? 0 : holders.back() - holders.front() + 1;
}

TEST(Doubt, WhileNeighboursAreHeardAStampIsLoggedAtOnceButNotIssuedWithoutCopies) {
  LogMesh mesh(5);
  mesh.nodes[0].jammed = true;
  std::vector<std::uint64_t> tickets;
  for (std::uint8_t i = 0; i < 50; ++i) {
    tickets.push_back(mesh.stamp(0, RetryKey{i}));
    mesh.run(100 * kMillisecond);
  }
  mesh.run(2 * kSecond);
  int logged = 0;
  walk_stamp_ids(mesh.nodes[0].disk.view(), [&](const StampId&) { ++logged; });
  EXPECT_EQ(logged, 50);
  EXPECT_TRUE(mesh.results.empty());

  mesh.run(kInDoubtAfter);
  for (const std::uint64_t ticket : tickets) {
    EXPECT_TRUE(mesh.results[ticket].in_doubt && mesh.results[ticket].record.empty());
    EXPECT_THAT(mesh.results[ticket].error, HasSubstr("same retry key"));
  }
  EXPECT_EQ(mesh.report(0).in_doubt, 50U);
  mesh.nodes[0].jammed = false;
  const StampResult again = mesh.await(mesh.stamp(0, RetryKey{0}));
  EXPECT_EQ(again.id, mesh.results[tickets[0]].id);
  EXPECT_GE(mesh.disks_with(again), 3);
  mesh.run(60 * kSecond);
  EXPECT_EQ(mesh.report(0).short_of_copies, 0U) << "the rest are copied with nobody asking";
}

TEST(Doubt, OneMuteNeighbourDelaysOneStampAndBlocksNone) {
  for (const DeviceId devices : {3U, 6U}) {
    LogMesh mesh(devices);
    mesh.nodes[1].jammed = true;
    EXPECT_EQ(mesh.await(mesh.stamp(0)).copies, devices == 3 ? 2 : 3);
    const Nanos before = mesh.now;
    EXPECT_EQ(mesh.await(mesh.stamp(0)).error, "");
    EXPECT_LT(mesh.now - before, 200 * kMillisecond);
  }
}

TEST(Doubt, ADeviceThatWasFrozenListensBeforeItThinksItselfAlone) {
  LogMesh mesh(4);
  mesh.nodes[0].cut_off = true;
  mesh.now += 60 * kSecond;
  const std::uint64_t ticket = mesh.stamp(0);
  mesh.run(kSecond);
  mesh.nodes[0].cut_off = false;
  EXPECT_EQ(mesh.await(ticket).copies, 3);
}

TEST(Chatter, MoreStampsThanTheAirCanCopyAreRefusedAtOnceAndTheRestAreIssued) {
  LogMesh mesh(4);
  for (auto& node : mesh.nodes) node.air.byte_time = 80 * kMicrosecond;
  for (int i = 0; i < 1000; ++i) mesh.stamp(0);
  mesh.run(kMillisecond);
  const std::size_t refused = mesh.results.size();
  ASSERT_GT(refused, 0U);
  EXPECT_THAT(mesh.results.begin()->second.error, HasSubstr("faster than they can be copied"));
  mesh.run(kInDoubtAfter);
  const auto issued = std::count_if(mesh.results.begin(), mesh.results.end(),
                                    [](const auto& one) { return one.second.copies == 3; });
  EXPECT_EQ(static_cast<std::size_t>(issued), 1000 - refused);
}

TEST(Fall, TheFirstHoldersAreTheFurthestOnEachSide) {
  const auto mesh = tunnel(17);
  EXPECT_THAT(mesh->holders_of(mesh->await(mesh->stamp(8))), ElementsAre(4, 8, 12));
  EXPECT_THAT(mesh->holders_of(mesh->await(mesh->stamp(0))), ElementsAre(0, 3, 4));
  mesh->loss = 0.25;
  for (int i = 0; i < 200; ++i) EXPECT_GE(span_of(*mesh, mesh->await(mesh->stamp(8))), 6U);
}

TEST(Fall, NeighboursLearnOfANewcomerOnLossyAir) {
  const auto mesh = tunnel(17);
  for (const DeviceId device : {4U, 5U, 6U}) mesh->stop(device);
  mesh->run(60 * kSecond);
  mesh->loss = 0.5;
  for (const DeviceId device : {4U, 5U, 6U}) mesh->start(device);
  mesh->run(90 * kSecond);
  mesh->loss = 0;
  for (DeviceId issuer = 4; issuer <= 12; ++issuer) {
    EXPECT_THAT(mesh->holders_of(mesh->await(mesh->stamp(issuer))),
                ElementsAre(issuer - 4, issuer, issuer + 4));
  }
}

TEST(Fall, ACopyLiesMoreThanTwentyDevicesAwayInTenSecondsEvenFromADeadEnd) {
  const auto mesh = tunnel(40);
  std::vector<StampResult> issued;
  for (const DeviceId issuer : {0U, 6U, 13U, 33U, 39U}) issued.push_back(mesh->await(mesh->stamp(issuer)));
  mesh->run(10 * kSecond);
  for (const StampResult& result : issued) {
    EXPECT_GT(span_of(*mesh, result), 21U) << result.id;
    EXPECT_EQ(mesh->get(mesh->holders_of(result).back(), result.id).record, result.record);
  }
  EXPECT_EQ(mesh->report(13).short_of_far_copy, 0U);
}

TEST(Fall, AFarCopyGoesRoundAMuteRelayAndIsStillOwedAfterARestart) {
  const auto mesh = tunnel(30);
  mesh->nodes[8].jammed = true;
  const StampResult issued = mesh->await(mesh->stamp(0));
  mesh->start(0);
  mesh->run(200 * kSecond);
  EXPECT_GT(span_of(*mesh, issued), 18U);
}

TEST(Fall, ARelayCannotPoseAsTheFarHolder) {
  for (const DeviceId liar : {4U, 8U}) {
    const auto mesh = tunnel(30);
    mesh->nodes[liar].on_packet = [](Bytes& message) {
      Reader in(message);
      net::Packet packet = net::read_packet(in);
      packet.heading.onward = 0;
      Writer out;
      net::write_packet(out, packet, true);
      message = out.take();
      return true;
    };
    const StampResult issued = mesh->await(mesh->stamp(0));
    mesh->run(200 * kSecond);
    EXPECT_GT(span_of(*mesh, issued), 18U);
  }
}

TEST(Fall, AStampFromTheFirstSecondGetsAFarCopyToo) {
  LogMesh mesh(40, 1, {}, 4);
  for (DeviceId device = 0; device < 40; ++device) mesh.start(device);
  std::vector<StampResult> issued;
  issued.reserve(40);
  for (DeviceId device = 0; device < 40; ++device) issued.push_back(mesh.await(mesh.stamp(device)));
  mesh.run(60 * kSecond);
  for (const StampResult& result : issued) EXPECT_GT(span_of(mesh, result), 20U) << result.id;
}

TEST(Fall, AFarCopyThatIsDamagedOrLostIsMadeAgain) {
  const auto mesh = tunnel(26);
  const std::vector<StampResult> issued = mesh->stamp_many(0, 3);
  mesh->run(20 * kSecond);
  const DeviceId far = mesh->holders_of(issued[1]).back();
  ASSERT_GT(far, 20U);
  const auto all_are_far = [&] {
    return std::ranges::all_of(issued, [&](const StampResult& one) { return span_of(*mesh, one) > 21; });
  };

  mesh->nodes[far].disk.rows.at(memory_key(entry_key({0, mesh->nodes[0].boot}, 1))).at(60) ^= 1U;
  ASSERT_FALSE(all_are_far());
  mesh->run(HolderWatch::kAskEvery + 60 * kSecond);
  EXPECT_TRUE(all_are_far()) << "after a flipped bit";

  mesh->nodes[far].disk = {};
  mesh->start(far);
  mesh->run(HolderWatch::kAskEvery + 60 * kSecond);
  EXPECT_TRUE(all_are_far()) << "after an empty disk";

  mesh->stop(far);
  mesh->nodes[far].disk = {};
  mesh->run(HolderWatch::kAskEvery + 900 * kSecond);
  EXPECT_TRUE(all_are_far()) << "after the holder has gone";
}

TEST(Space, AtTheLendingLimitBothSidesSaySo) {
  LogMesh mesh(3);
  mesh.nodes[1].limits.bytes_per_issuer = 10'000;
  mesh.start(1);
  mesh.run(10 * kSecond);
  EXPECT_EQ(mesh.stamp_many(0, 30).back().copies, 2);
  EXPECT_THAT(mesh.report(0).full_neighbours, ElementsAre(1));
  EXPECT_GT(mesh.report(0).issued_short, 0U);
  EXPECT_TRUE(mesh.report(1).declining);
}

TEST(Space, FreeingAnIssuerReachesAFarHolderAndOneThatWasOffAtTheNextVisit) {
  const auto mesh = tunnel(26);
  const std::vector<StampResult> issued = mesh->stamp_many(0, 5);
  mesh->run(20 * kSecond);
  ASSERT_THAT(mesh->holders_of(issued[4]), ElementsAre(0, 3, 4, 24));
  mesh->stop(3);
  const Acknowledgement collected = collected_from(*mesh, {0, mesh->nodes[0].boot}, 5, 26);
  EXPECT_TRUE(mesh->nodes[0].log->acknowledge(collected, mesh->nodes[0].now()).value);
  mesh->run(200 * kSecond);
  EXPECT_THAT(mesh->holders_of(issued[4]), ElementsAre(3));
  mesh->start(0);
  mesh->start(3);
  mesh->run(60 * kSecond);
  EXPECT_THAT(mesh->holders_of(issued[4]), ElementsAre(3));
  EXPECT_TRUE(mesh->nodes[0].log->acknowledge(collected, mesh->nodes[0].now()).value);
  mesh->run(60 * kSecond);
  EXPECT_EQ(mesh->disks_with(issued[4]), 0);
}

TEST(Scrub, DamageIsRepairedBothWaysBeforeTheOtherDisksAreReplaced) {
  LogMesh mesh(3);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 40);
  const LogId log{0, mesh.nodes[0].boot};
  mesh.nodes[0].disk.rows.at(memory_key(entry_key(log, 10))).at(60) ^= 1U;
  mesh.nodes[0].disk.rows.erase(memory_key(entry_key(log, 20)));
  mesh.nodes[1].disk.rows.at(memory_key(entry_key(log, 30))).at(60) ^= 1U;
  mesh.nodes[2].disk.rows.lower_bound(memory_key(block_key(log, 0)))->second.back() ^= 1U;
  mesh.run(200 * kSecond);
  for (const StampResult& result : issued) EXPECT_EQ(mesh.disks_with(result), 3) << result.id;
  EXPECT_EQ(mesh.report(0).repaired, 2U);
  EXPECT_EQ(mesh.report(1).repaired, 1U);
  EXPECT_EQ(mesh.report(2).damaged, 0U);
  for (const DeviceId holder : {1U, 2U}) {
    mesh.nodes[holder].disk = {};
    mesh.start(holder);
    mesh.run(120 * kSecond);
  }
  for (const StampResult& result : issued) EXPECT_EQ(mesh.disks_with(result), 3) << result.id;
}

TEST(Scrub, DevicesThatStartedTogetherTakeTurns) {
  LogMesh mesh(6);
  DeviceId done = 0;
  for (int second = 0; second < 140; ++second) {
    mesh.run(kSecond);
    const DeviceId before = std::exchange(done, 0);
    for (DeviceId device = 0; device < 6; ++device) done += mesh.report(device).scrub_passes > 1 ? 1U : 0U;
    ASSERT_LE(done, before + 1) << "at " << second << " s";
  }
  EXPECT_EQ(done, 6U);
}

TEST(Scrub, WhatNobodyCanSupplyStaysReported) {
  LogMesh mesh(3);
  mesh.stamp_many(0, 3);
  for (auto& node : mesh.nodes)
    node.disk.rows.at(memory_key(entry_key({0, mesh.nodes[0].boot}, 1))).at(60) ^= 1U;
  mesh.run(300 * kSecond);
  EXPECT_EQ(mesh.report(0).damaged, 1U);
  EXPECT_GE(mesh.report(0).scrub_passes, 2U);
}

TEST(Scrub, WhatADeadHolderHadIsCopiedAgain) {
  LogMesh mesh(4);
  const StampResult issued = mesh.await(mesh.stamp(0));
  const DeviceId dead = mesh.holders_of(issued).at(1);
  mesh.stop(dead);
  mesh.nodes[dead].disk = {};
  mesh.run(kGoneAfter + 120 * kSecond);
  EXPECT_EQ(mesh.disks_with(issued), 3);
}

}  // namespace
}  // namespace meshtime
