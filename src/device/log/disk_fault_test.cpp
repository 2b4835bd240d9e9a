// A failed or salvaged read proves nothing, and nothing is counted until it is written.
#include <gmock/gmock.h>

#include "device/log/store/log_state.h"
#include "device/log/test_collector.h"
#include "device/record/record.h"

namespace meshtime {
namespace {

using testing::HasSubstr;

/// Device 0 issues these with one copy, and is left cut off.
std::vector<StampResult> stamp_alone(LogMesh& mesh, int count) {
  mesh.nodes[0].cut_off = true;
  mesh.run(15 * kSecond);
  return mesh.stamp_many(0, count);
}

std::size_t receipts_on(const TestDisk& disk, const LogId& log) {
  std::size_t count = 0;
  walk_log(disk.view(), {log, 0, kMaxSeq}, {.on_receipt = [&](const Receipt&) { ++count; }});
  return count;
}

TEST(Salvage, LaterStampsAreWrittenWithTheirEvidence) {
  LogMesh mesh(4);
  stamp_alone(mesh, 3);
  mesh.salvage(0, [](ByteView key) { return key[0] == static_cast<std::uint8_t>(Table::blobs); });
  for (int i = 0; i < 5; ++i) {
    const StampResult issued = mesh.await(mesh.stamp(0));
    ASSERT_EQ(issued.error, "");
    EXPECT_EQ(mesh.disks_with(issued), 1) << i;
  }
}

TEST(Salvage, AHolderSoonHasItsCopiesAgain) {
  LogMesh mesh(3);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 20);
  mesh.run(30 * kSecond);
  mesh.salvage(1, [](ByteView key) { return parse_place(key).value_or(RowPlace{}).seq % 2 == 1; });
  mesh.stamp_many(0, 1);
  mesh.run(10 * kSecond);
  EXPECT_EQ(mesh.fewest_disks(issued), 3);
}

TEST(Salvage, AFarCopyThatNobodySendsAgainIsNotReportedForEver) {
  LogMesh mesh(28, 1, {}, 2);
  mesh.survey();
  mesh.run(kClearWithin);
  const StampResult issued = mesh.await(mesh.stamp(0));
  mesh.run(kClearWithin);
  const DeviceId far = mesh.holders_of(issued).back();
  ASSERT_GE(far, 20U);
  mesh.is_parted = [](DeviceId one, DeviceId other) { return (one < 10) != (other < 10); };
  mesh.salvage(far, [](ByteView key) { return key[0] == 'E' && parse_place(key).value().log.device == 0; });
  mesh.stamp_many(far, 1);
  mesh.run(10 * kSecond);
  EXPECT_EQ(mesh.report(far).damaged, 1U);
  mesh.run(11 * kClearWithin);
  EXPECT_EQ(mesh.report(far).damaged, 0U);
}

TEST(Unreadable, AtAStartHidesNoLogAndNoSavedState) {
  LogMesh mesh(4);
  const std::vector<StampResult> issued = stamp_alone(mesh, 10);
  LogMesh::Node& node = mesh.nodes[0];
  node.disk.put({table_key(Table::keeper), {7, 7}});
  node.unreadable = true;
  mesh.start(0);
  std::optional<Bytes> state;
  node.log->load_state([&](ByteView saved) { state.emplace(saved.begin(), saved.end()); }, node.now());
  const StampResult refused = mesh.await(mesh.stamp(0));
  EXPECT_THAT(refused.error, HasSubstr("input/output error"));
  EXPECT_NE(mesh.report(0).disk_error, "");
  node.unreadable = node.cut_off = false;
  mesh.run(60 * kSecond);
  EXPECT_EQ(state, (Bytes{7, 7}));
  EXPECT_EQ(mesh.fewest_disks(issued), 3);
  EXPECT_EQ(mesh.report(0).disk_error, "");
}

TEST(Unreadable, ForAWhileIsTroubleAndNoDamage) {
  LogMesh mesh(4);
  const std::vector<StampResult> issued = stamp_alone(mesh, 10);
  mesh.nodes[0].unreadable = true;
  for (const StampResult& one : issued)
    EXPECT_THAT(mesh.get(0, one.id).error, HasSubstr("cannot read its disk"));
  EXPECT_EQ(mesh.report(0).damaged, 0U);
  EXPECT_NE(mesh.report(0).disk_error, "");
  mesh.nodes[0].unreadable = mesh.nodes[0].cut_off = false;
  mesh.run(45 * kSecond);
  EXPECT_EQ(mesh.fewest_disks(issued), 3);
  EXPECT_EQ(mesh.report(0).disk_error, "");
}

TEST(Stalled, AHolderIsNotCountedAndSaysSo) {
  LogMesh mesh(3);
  mesh.nodes[1].stalled = true;
  const StampResult issued = mesh.await(mesh.stamp(0));
  ASSERT_EQ(issued.copies, 2);
  mesh.start(0);
  mesh.run(20 * kSecond);
  EXPECT_EQ(mesh.get(0, issued.id).copies, 2);
  EXPECT_THAT(mesh.report(1).disk_error, HasSubstr("stalled"));
  mesh.nodes[1].stalled = false;
  mesh.run(60 * kSecond);
  EXPECT_EQ(mesh.get(0, issued.id).copies, 3);
}

TEST(FullDisk, StampsThatWereIssuedAloneAreStillCopiedNearAndFar) {
  LogMesh mesh(30, 1, {}, 4);
  const std::vector<StampResult> issued = stamp_alone(mesh, 20);
  mesh.nodes[0].full = true;
  EXPECT_TRUE(mesh.await(mesh.stamp(0)).in_doubt);
  mesh.nodes[0].cut_off = false;
  mesh.run(90 * kSecond);
  EXPECT_GE(mesh.fewest_disks(issued), 4);
  const std::size_t sent = mesh.nodes[0].messages;
  mesh.run(100 * kSecond);
  EXPECT_LT(mesh.nodes[0].messages - sent, 20U);
}

TEST(FullDisk, AStampInDoubtKeepsNoOtherFromTheArchive) {
  LogMesh mesh(4, 1, {3});
  mesh.stop(3);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 50);
  mesh.start(0);
  mesh.run(5 * kSecond);
  mesh.nodes[0].full = true;
  EXPECT_TRUE(mesh.await(mesh.stamp(0)).in_doubt);
  mesh.start(3);
  mesh.run(100 * kSecond);
  EXPECT_EQ(mesh.archived(3, issued), issued.size());
}

TEST(FullDisk, ReceiptsOutlastAFailedWrite) {
  LogMesh mesh(3);
  LogMesh::Node& node = mesh.nodes[0];
  mesh.await(mesh.stamp(0));
  node.full = true;
  node.log->flush(node.now());
  mesh.run(3 * kSecond);
  mesh.stop(1);
  mesh.stop(2);
  node.full = false;
  mesh.run(10 * kSecond);
  EXPECT_EQ(receipts_on(node.disk, {0, node.boot}), 2U);
}

TEST(FullDisk, CopiesLeaveRoomForTheDevicesOwnStamps) {
  LogMesh mesh(3);
  mesh.nodes[1].capacity = 200'000;
  EXPECT_EQ(mesh.stamp_many(0, 600).back().copies, 2);
  for (const StampResult& result : mesh.stamp_many(1, 20)) ASSERT_EQ(result.error, "");
}

TEST(Collector, APowerCutWhileErasingMakesNothingSeemLost) {
  for (Nanos cut = 0; cut < 3 * kMillisecond; cut += kMillisecond / 4) {
    LogMesh mesh(1);
    mesh.stamp_many(0, 5);
    LogMesh::Node& node = mesh.nodes[0];
    EXPECT_TRUE(node.log->acknowledge(LogMesh::acknowledgement({0, node.boot}, 5, 1), node.now()).value);
    mesh.run(cut);
    mesh.start(0);
    mesh.run(30 * kSecond);
    EXPECT_EQ(mesh.report(0).damaged, 0U) << cut;
  }
}

TEST(Collector, ReceiptsThatCameAfterItBeganToReadAreKeptForItsNextVisit) {
  LogMesh mesh(3);
  LogMesh::Node& node = mesh.nodes[0];
  const LogId log{0, node.boot};
  const auto free_both = [&] {
    EXPECT_TRUE(collect_from(mesh, log, 2, 3));
    mesh.run(10 * kSecond);
  };
  const std::vector<StampResult> before = mesh.stamp_many(0, 1);
  node.log->flush(node.now());
  mesh.stamp_many(0, 1);
  free_both();
  free_both();
  EXPECT_EQ(mesh.disks_with(before[0]), 0);
  EXPECT_EQ(receipts_on(node.disk, log), 2U);
  node.log->flush(node.now());
  free_both();
  EXPECT_EQ(receipts_on(node.disk, log), 0U);
}

TEST(Collector, HoldersKeepTheReceiptsThatAPowerCutTookFromTheIssuer) {
  LogMesh mesh(3);
  LogMesh::Node& node = mesh.nodes[0];
  const LogId log{0, node.boot};
  const std::vector<StampResult> issued = mesh.stamp_many(0, 2);
  node.cut_off = true;
  mesh.start(0);
  mesh.run(kSecond);
  ASSERT_EQ(receipts_on(node.disk, log), 2U);
  EXPECT_TRUE(collect_from(mesh, log, 2, 3));
  node.cut_off = false;
  mesh.run(100 * kSecond);
  EXPECT_EQ(mesh.disks_with(issued[0]), 0);
  EXPECT_THAT(mesh.holders_of(issued[1]), testing::ElementsAre(1, 2));
}

TEST(Collector, HoldersKeepTheReceiptsThatAFullDiskCouldNotShowIt) {
  LogMesh mesh(3);
  LogMesh::Node& node = mesh.nodes[0];
  const std::vector<StampResult> issued = mesh.stamp_many(0, 2);
  node.full = true;
  node.log->flush(node.now());
  mesh.run(kSecond);
  EXPECT_TRUE(collect_from(mesh, {0, mesh.nodes[0].boot}, 2, 3));
  mesh.run(100 * kSecond);
  EXPECT_EQ(mesh.disks_with(issued[0]), 0);
  EXPECT_THAT(mesh.holders_of(issued[1]), testing::ElementsAre(1, 2));
}

TEST(Salvage, NewKeysDoNotWaitForEntriesThatHadNoCopy) {
  LogMesh mesh(4);
  stamp_alone(mesh, 0);
  mesh.stamp_many(0, 3, true);
  mesh.salvage(0, [](ByteView key) { return key[0] == 'E' || key[0] == 'R'; });
  EXPECT_EQ(mesh.stamp_batch(0, 9, 1)[0].error, "");
}

/// A row of the index as each release wrote it, for an own log of 5 entries whose first 3 are erased.
Bytes released_row(std::uint8_t version) {
  Writer out;
  const auto put = [&](std::initializer_list<std::uint64_t> numbers) {
    for (const std::uint64_t number : numbers) out.varint(number);
  };
  put({version, 1, 5, 900, 0});
  if (version == 2) put({1, 0, 5, 1, 0, 3});
  if (version == 3) put({0, 0});
  out.raw(Digest{});
  if (version == 1) put({0, 3, 1, 0, 5, 1, 0, 5, 1});
  if (version == 2) put({0, 1, 0, 5, 1});
  if (version < 3) out.raw(std::array<std::uint8_t, 12>{});
  if (version < 3) put({0, 5});
  if (version == 2) put({1, 0, 5, 1, 2, 7, 9});
  if (version == 3) put({1, 3, 5, 0, 1, 0, 3, 1, 0, 3, 1, 0, 5, 0, 1, 1, 0, 1, 0, 5, 0, 0});
  return out.take();
}

TEST(Upgrade, AHolderListsAtOnceWhatItsOldIndexHadForgotten) {
  LogMesh mesh(2);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 100);
  Writer row;
  for (const unsigned number : {3U, 1U, 100U, 900U, 0U, 0U, 0U}) row.varint(number);
  row.raw(Digest{});
  RangeSet remembered;
  for (Seq seq = 5; seq < 100; seq += 2) remembered.add({seq, seq + 1});
  remembered.write(row);
  row.raw(Bytes(7));
  mesh.nodes[1].disk.put({log_key(Table::index, {0, mesh.nodes[0].boot}), row.take()});
  mesh.start(1);
  mesh.wipe(0);
  mesh.run(10 * kSecond);
  EXPECT_EQ(mesh.on_disk(0, issued), issued.size());
}

TEST(Upgrade, WhatAReleaseHadArchivedButNotErasedIsStillOwedItsCopies) {
  for (const std::uint8_t version : Bytes{1, 2}) {
    LogMesh mesh(3);
    mesh.stop(2);
    const std::vector<StampResult> issued = mesh.stamp_many(0, 5);
    mesh.nodes[0].disk.put({log_key(Table::index, {0, mesh.nodes[0].boot}), released_row(version)});
    mesh.start(0);
    mesh.start(2);
    mesh.run(60 * kSecond);
    EXPECT_EQ(mesh.fewest_disks(issued), 3) << int{version};
  }
}

TEST(Upgrade, WhatEachReleaseErasedIsNotFetchedBack) {
  for (const std::uint8_t version : Bytes{1, 2, 3}) {
    LogMesh mesh(3);
    const std::vector<StampResult> issued = mesh.stamp_many(0, 5);
    TestDisk& disk = mesh.nodes[0].disk;
    const LogId log{0, mesh.nodes[0].boot};
    for (const Row& row : disk.read(place_range(log, 0, 3, 99))) disk.rows.erase(memory_key(row.key));
    disk.put({log_key(Table::index, log), released_row(version)});
    disk.put({table_key(Table::owner), Bytes(4)});
    mesh.start(0);
    mesh.run(60 * kSecond);
    EXPECT_EQ(mesh.on_disk(0, issued), 2U) << int{version};
    EXPECT_EQ(mesh.report(0).damaged, 0U);
    EXPECT_EQ(mesh.get(0, issued[4].id).copies, 3);
  }
}

TEST(FullDisk, TakesTheTimekeepersStateThoughAStampIsHeldUp) {
  LogMesh mesh(3);
  LogMesh::Node& node = mesh.nodes[0];
  for (const std::uint8_t state : {std::uint8_t{1}, std::uint8_t{2}}) {
    bool durable = false;
    KeeperOutput output{.save = Bytes{state}};
    node.log->keep(
        output, [&](bool saved) { durable = saved; }, node.now());
    mesh.run(kSecond);
    EXPECT_TRUE(durable);
    EXPECT_EQ(node.disk.read(keys_under(table_key(Table::keeper), 1)).at(0).value, Bytes{state});
    node.capacity = 0;
    mesh.await(mesh.stamp(0));
  }
}

TEST(Salvage, TheLossOfSharedBlobsCostsNoBlockAlsoOnceSomeOfItIsFreed) {
  LogMesh mesh(1);
  LogMesh::Node& node = mesh.nodes[0];
  mesh.stamp_many(0, 1);
  const std::vector<Row> first = node.disk.read(keys_under(table_key(Table::blobs), 100));
  mesh.stamp_many(0, 40);
  mesh.run(kSecond);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 20);
  EXPECT_TRUE(node.log->acknowledge(LogMesh::acknowledgement({0, node.boot}, 41, 1), node.now()).value);
  mesh.run(kSecond);
  mesh.salvage(0, [&](ByteView key) {
    return std::ranges::any_of(first, [&](const Row& row) { return std::ranges::equal(row.key, key); });
  });
  EXPECT_EQ(mesh.on_disk(0, issued), issued.size());
  EXPECT_TRUE(node.log->acknowledge(LogMesh::acknowledgement({0, node.boot}, 61, 1), node.now()).value);
  mesh.run(kSecond);
  EXPECT_THAT(node.disk.read(keys_under(table_key(Table::blobs), 100)), testing::IsEmpty());
}

TEST(Salvage, AnIndexThatWasPassedOverDeniesNothingAndIsReadOnceItCanBe) {
  LogMesh mesh(4, 1, {3});
  mesh.stop(3);
  mesh.run(20 * kSecond);
  const std::vector<StampResult> own = mesh.stamp_many(0, 5);
  const StampResult held = mesh.stamp_batch(1, 0, 1)[0];
  mesh.stop(1);
  mesh.stop(2);
  mesh.nodes[0].bad_index = true;
  mesh.start(0);
  mesh.run(40 * kSecond);
  EXPECT_EQ(mesh.await(mesh.stamp(0)).error, "");
  mesh.wipe(1);
  mesh.run(20 * kSecond);
  EXPECT_TRUE(mesh.get(1, held.id).in_doubt);
  mesh.nodes[0].bad_index = false;
  ++mesh.nodes[0].losses;
  mesh.start(3);
  mesh.run(100 * kSecond);
  EXPECT_EQ(mesh.stamp_batch(1, 0, 1)[0].record, held.record);
  EXPECT_EQ(mesh.archived(3, own), own.size());
  EXPECT_EQ(mesh.fewest_disks(own), 3);
  EXPECT_EQ(mesh.report(0).disk_error, "");
}

TEST(BadDisk, AtAStartLeavesOrdinaryStampsToTheHoldersWhateverIsWrongWithIt) {
  for (const auto fault : {&LogMesh::Node::unreadable, &LogMesh::Node::stalled, &LogMesh::Node::full}) {
    LogMesh mesh(8, 1, {0}, 3);
    mesh.stop(0);
    mesh.run(20 * kSecond);
    const std::vector<StampResult> issued = mesh.stamp_many(5, 40);
    mesh.nodes[5].*fault = true;
    mesh.wipe(5);
    mesh.run(kGoneAfter);
    EXPECT_GT(mesh.report(issued.back().receipts.at(0).holder).exposed, 0U);
    mesh.start(0);
    mesh.run(kClearWithin);
    EXPECT_EQ(mesh.archived(0, issued), issued.size());
  }
}

TEST(FailedArchive, StopsCountingThoughItsGatewayIsNeverHeard) {
  LogMesh mesh(24, 1, {0, 23}, 3);
  mesh.is_parted = [](DeviceId a, DeviceId b) { return (a < 8) != (b < 8); };
  mesh.start(3);
  mesh.run(kClearWithin);
  const StampResult issued = mesh.await(mesh.stamp(3));
  mesh.run(kClearWithin);
  ASSERT_EQ(mesh.get(3, issued.id).clear, true);
  mesh.nodes[23].log->set_archive_faulty(true);
  mesh.nodes[23].log->set_cable(false, mesh.nodes[23].now());
  mesh.run(kClearWithin);
  EXPECT_NE(mesh.get(3, issued.id).clear, true);
  EXPECT_EQ(mesh.report(3).exposed, 1U);
}

TEST(BadDisk, OfTheOnlyHolderIsAskedAgainOnceItIsBack) {
  LogMesh mesh(3);
  mesh.run(20 * kSecond);
  const StampResult issued = mesh.stamp_batch(0, 0, 1)[0];
  mesh.stop(2);
  mesh.nodes[1].unreadable = true;
  mesh.get(1, issued.id);
  mesh.run(20 * kSecond);
  mesh.wipe(0);
  mesh.run(100 * kSecond);
  mesh.nodes[1].unreadable = false;
  mesh.run(kClearWithin + 10 * kSecond);
  EXPECT_EQ(mesh.stamp_batch(0, 0, 1)[0].record, issued.record);
}

}  // namespace
}  // namespace meshtime
