#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "device/log/exchange/batch.h"
#include "device/log/exchange/messages.h"
#include "device/log/stamps/log_writer.h"
#include "device/log/test_collector.h"
#include "device/net/packet.h"
#include "device/record/record.h"

namespace meshtime {
namespace {

TEST(Recovery, AnOldOrEmptyDiskHasItsHeadBeforeItAnswersAndThenEveryRecord) {
  for (const std::size_t frame : {127U, 1024U}) {
    LogMesh mesh(6, 3);
    for (auto& node : mesh.nodes) node.air.payload = frame;
    mesh.loss = 0.08;
    mesh.nodes[1].keeps_no_copies = true;
    std::vector<StampResult> issued = mesh.stamp_many(0, 40);
    const TestDisk old = frame == 127 ? mesh.nodes[0].disk : TestDisk{};
    for (const StampResult& result : mesh.stamp_many(0, 80)) issued.push_back(result);

    LogMesh::Node& node = mesh.nodes[0];
    node.disk = old;
    mesh.start(0);
    while (!node.log->head_confirmed()) mesh.run(10 * kMillisecond);
    EXPECT_EQ(mesh.get(0, issued.back().id).record, issued.back().record);

    const Entry last = decode_record(issued.back().record).entry;
    const Head head{last.log.boot, last.seq + 1, entry_hash(encode_payload(last), ed25519())};
    EXPECT_THAT(decode_record(mesh.await(mesh.stamp(0)).record).entry.follows, testing::ElementsAre(head));
    mesh.run(60 * kSecond);
    for (const StampResult& result : issued)
      EXPECT_EQ(find_record(node.disk.view(), result.id), result.record);
    EXPECT_FALSE(node.log->report(node.now()).restoring);
  }
}

TEST(Recovery, AHolderThatComesBackLaterIsAskedToo) {
  LogMesh mesh(5);
  mesh.nodes[3].cut_off = mesh.nodes[4].cut_off = true;
  mesh.run(10 * kSecond);
  const StampResult issued = mesh.await(mesh.stamp(0));
  for (auto& node : mesh.nodes) node.cut_off = node.device == 1 || node.device == 2;
  mesh.nodes[0].disk = {};
  mesh.start(0);
  mesh.run(20 * kSecond);
  EXPECT_TRUE(mesh.nodes[0].log->head_confirmed());
  mesh.nodes[1].cut_off = false;
  mesh.run(100 * kSecond);
  EXPECT_EQ(mesh.get(0, issued.id).record, issued.record);
}

TEST(Recovery, RecordsOutliveEveryDiskBeingLostInTurn) {
  LogMesh mesh(4);
  mesh.loss = 0.05;
  const std::vector<StampResult> issued = mesh.stamp_many(0, 300);
  for (const DeviceId device : {1U, 2U, 3U, 0U, 1U, 2U, 3U, 0U}) {
    mesh.nodes[device].disk = {};
    mesh.start(device);
    mesh.run(120 * kSecond);
  }
  for (const StampResult& result : issued) ASSERT_GE(mesh.disks_with(result), 3) << result.id;
}

TEST(Recovery, CopiesAreMadeAgainHoweverOftenAHolderLosesItsDiskAndTheirCountIsTrue) {
  LogMesh mesh(3);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 300);
  for (int loss = 0; loss < 5; ++loss) {
    mesh.nodes[1].disk = {};
    mesh.start(1);
    if (loss == 3) mesh.start(0);
    mesh.run(kSecond);
    for (int look = 0; look < 60; ++look) {
      const int said = mesh.get(0, issued.back().id).copies;
      ASSERT_LE(said, mesh.disks_with(issued.back()));
      mesh.run(kSecond);
    }
    for (const StampResult& result : issued)
      ASSERT_EQ(mesh.disks_with(result), 3) << loss << ": " << result.id;
    EXPECT_EQ(mesh.get(0, issued[0].id).copies, 3);
  }
}

TEST(Recovery, ARetryKeyGetsItsFirstStampAfterAnyFaultOfTheDisk) {
  const auto lose = [](TestDisk& disk, Table table) {
    std::erase_if(disk.rows, [&](const auto& row) { return row.first[0] == static_cast<char>(table); });
  };
  const std::vector<std::function<void(TestDisk&, const TestDisk& old)>> faults{
      [](TestDisk& disk, const TestDisk&) { disk = {}; },
      [](TestDisk& disk, const TestDisk& old) { disk = old; },
      [&](TestDisk& disk, const TestDisk&) { lose(disk, Table::retries); },
      [&](TestDisk& disk, const TestDisk&) { lose(disk, Table::retries), lose(disk, Table::index); },
      [&](TestDisk& disk, const TestDisk&) { lose(disk, Table::retries), lose(disk, Table::entries); }};
  for (const auto& fault : faults) {
    SCOPED_TRACE(&fault - faults.data());
    LogMesh mesh(4);
    mesh.stamp_many(0, 5);
    const TestDisk old = mesh.nodes[0].disk;
    const std::vector<StampResult> issued = mesh.stamp_many(0, 60, true);
    fault(mesh.nodes[0].disk, old);
    mesh.start(0);
    const std::vector<StampResult> again = mesh.stamp_many(0, 60, true);
    for (std::size_t i = 0; i < issued.size(); ++i)
      ASSERT_EQ(again[i].record, issued[i].record) << again[i].error;
    EXPECT_EQ(mesh.await(mesh.stamp(0, RetryKey{99})).copies, 3);
  }
}

TEST(Recovery, ARetryKeyFindsAnEntryThatAFullDiskLeftWithTheNeighboursAlone) {
  LogMesh mesh(4);
  mesh.nodes[0].full = true;
  const StampResult first = mesh.await(mesh.stamp(0, RetryKey{1}));
  mesh.run(kSecond);
  mesh.start(0);
  mesh.nodes[0].full = false;
  EXPECT_EQ(mesh.await(mesh.stamp(0, RetryKey{1})).id, first.id);
}

TEST(Recovery, AnIndexThatIsLostOrOfAnEarlierVersionCostsNoCopying) {
  LogMesh mesh(3);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 100);
  mesh.run(LogMesh::kUntilAllIsWritten);
  for (auto& node : mesh.nodes) {
    node.disk.rows.at(memory_key(log_key(Table::index, decode_record(issued[0].record).entry.log))).at(0) = 2;
    mesh.start(node.device);
    node.sent_bytes = 0;
  }
  mesh.run(30 * kSecond);
  EXPECT_EQ(mesh.report(0).short_of_copies, 0U);
  EXPECT_LT(mesh.nodes[0].sent_bytes, 1000U);
  EXPECT_EQ(decode_record(mesh.await(mesh.stamp(0)).record).entry.follows.at(0).size, 100U);
}

TEST(Recovery, AHolderThatRestartsWithItsDiskIsSentNothingAgain) {
  LogMesh mesh(3);
  mesh.stamp_many(0, 100);
  const std::size_t frames = mesh.nodes[0].messages;
  mesh.start(1);
  mesh.run(200 * kSecond);
  EXPECT_LT(mesh.nodes[0].messages - frames, 12U);
}

TEST(Survival, NoIssuedRecordIsLostToRandomPowerCutsAndFullDisks) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    LogMesh mesh(5, seed);
    mesh.loss = 0.15;
    mesh.nodes[4].keeps_no_copies = true;
    for (int step = 0; step < 400; ++step) {
      const auto device = static_cast<DeviceId>(mesh.random.below(4));
      const std::int64_t dice = mesh.random.below(40);
      if (dice == 0) mesh.start(device);
      if (dice <= 4) mesh.nodes[device].full = dice == 1;
      if (dice > 4) mesh.stamp(device);
      mesh.run(mesh.random.below(30 * kMillisecond));
    }
    for (auto& node : mesh.nodes) node.full = false;
    mesh.run(120 * kSecond);
    std::map<std::string, int> issued;
    for (const auto& [ticket, result] : mesh.results) {
      if (!result.error.empty()) continue;
      EXPECT_EQ(++issued[result.id], 1);
      const DeviceId issuer = decode_record(result.record).entry.log.device;
      EXPECT_EQ(find_record(mesh.nodes[issuer].disk.view(), result.id), result.record);
      EXPECT_GE(mesh.disks_with(result), 2) << "seed " << seed << ", " << result.id;
    }
    EXPECT_GT(issued.size(), 150U);
  }
}

TEST(Survival, APowerCutSecondsAfterAStampLeavesItsIssuerTheReceipts) {
  LogMesh mesh(3);
  const StampResult issued = mesh.await(mesh.stamp(0));
  mesh.run(3 * kSecond);
  for (const DeviceId holder : {1U, 2U}) mesh.stop(holder);
  mesh.start(0);
  mesh.run(kSecond);
  EXPECT_THAT(mesh.get(0, issued.id).receipts, testing::UnorderedElementsAreArray(issued.receipts));
}

TEST(Flood, ReplayedAndDamagedFramesCostNoSpaceAndStopNothing) {
  LogMesh mesh(3);
  mesh.stamp_many(0, 40);
  mesh.run(LogMesh::kUntilAllIsWritten);
  const TestDisk before = mesh.nodes[1].disk;
  const auto messages = mesh.sent;
  for (int round = 0; round < 20; ++round) {
    for (auto [from, parcel] : messages) {
      Bytes& body = parcel.body;
      if (round > 0) body[mesh.random.next() % body.size()] ^= static_cast<std::uint8_t>(mesh.random.next());
      mesh.nodes[1].log->on_message(from, parcel.kind, body, mesh.nodes[1].now());
      mesh.run(kMillisecond);
    }
  }
  mesh.run(100 * kSecond);
  EXPECT_EQ(mesh.nodes[1].disk.rows, before.rows);
  EXPECT_EQ(mesh.await(mesh.stamp(0)).copies, 3);
}

TEST(Flood, OneIssuerCannotTakeMoreThanItsQuota) {
  LogMesh mesh(4);
  mesh.nodes[1].limits.bytes_per_issuer = 20'000;
  mesh.start(1);
  mesh.stop(3);
  mesh.run(10 * kSecond);
  EXPECT_EQ(mesh.stamp_many(0, 100).back().copies, 2);
  EXPECT_LE(mesh.nodes[1].disk.bytes(), 21'000U);
  EXPECT_EQ(mesh.await(mesh.stamp(2)).copies, 3);
}

/// Device 0 gives a holder another entry for its first place.
PackedEntry fork_at(LogMesh& mesh, DeviceId holder) {
  LogMesh::Node& liar = mesh.nodes[0];
  Context context({0, liar.boot, test_key(0), mesh.roster}, liar, liar.air, Uptime{});
  const OpenedEntry open = LogWriter(context, Stream::stamps).seal({.stamps = {Stamp{}}}, {});
  const PackedEntry& rewrite = open.parcel;
  BatchWriter batch;
  Thread thread;
  batch.add({open}, Form::packed, thread, {}, *mesh.roster);
  Writer message;
  net::write_packet(
      message,
      {.body = encode_request({.log = rewrite.log, .wants_receipt = true, .entries = batch.bytes()})}, true);
  mesh.nodes[holder].log->on_message(0, MessageKind::record, message.view(), mesh.nodes[holder].now());
  mesh.run(kSecond);
  return rewrite;
}

int first_entries_on(const TestDisk& disk, const LogId& log) {
  int entries = 0;
  walk_log(disk.view(), {log, 0, 1}, {.on_entry = [&](const Entry&) { ++entries; }});
  return entries;
}

/// Device 5 has only the entry that no other has.
LogId fork_at_a_bystander(LogMesh& mesh) {
  mesh.run(30 * kSecond);
  EXPECT_EQ(mesh.on_disk(5, mesh.stamp_many(0, 1)), 0U);
  const LogId log = fork_at(mesh, 5).log;
  mesh.run(30 * kSecond);
  EXPECT_EQ(first_entries_on(mesh.nodes[5].disk, log), 1);
  return log;
}

TEST(Fork, AHolderThatNeedsRoomKeepsTheOnlyEvidenceAndSendsItUp) {
  LogMesh mesh(6, 1, {3, 4});
  const LogId log = fork_at_a_bystander(mesh);
  mesh.nodes[5].capacity = 0;
  mesh.stamp(5);
  mesh.run(300 * kSecond);
  EXPECT_EQ(first_entries_on(mesh.nodes[5].disk, log), 1);
  for (const DeviceId gateway : {3U, 4U})
    EXPECT_EQ(mesh.nodes[gateway].tallies[log].holding(log, {0, 1}).signatures.size(), 2U);
  EXPECT_LE(mesh.nodes[3].entries_taken, 3U) << "it is sent again and again";
}

TEST(Fork, AHolderThatACollectorFreesKeepsTheOnlyEvidence) {
  LogMesh mesh(6);
  const LogId log = fork_at_a_bystander(mesh);
  EXPECT_TRUE(collect_from(mesh, {0, mesh.nodes[0].boot}, 1, 6));
  mesh.run(100 * kSecond);
  EXPECT_EQ(first_entries_on(mesh.nodes[5].disk, log), 1) << "the evidence is erased";
}

TEST(Fork, WhereverTheCollectedSpanEndsOnlyTheEntriesThatItLinksToAreErased) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    LogMesh mesh(6, seed);
    mesh.run(30 * kSecond);
    const std::vector<StampResult> issued = mesh.stamp_many(0, 6);
    DeviceId bystander = 1;
    while (mesh.on_disk(bystander, issued) > 0) ++bystander;
    const LogId log = fork_at(mesh, bystander).log;
    EXPECT_TRUE(collect_from(mesh, {0, mesh.nodes[0].boot}, seed, 6));
    mesh.run(200 * kSecond);
    EXPECT_EQ(first_entries_on(mesh.nodes[bystander].disk, log), 1) << seed;
    for (std::size_t i = 0; i < issued.size(); ++i)
      EXPECT_EQ(mesh.disks_with(issued[i]) == 0, i < seed) << seed;
  }
}

TEST(Fork, AHolderKeepsBothEntriesAndReturnsTheFirst) {
  LogMesh mesh(3);
  const StampResult issued = mesh.await(mesh.stamp(0));
  const PackedEntry rewrite = fork_at(mesh, 1);
  EXPECT_TRUE(
      mesh.nodes[1].log->acknowledge(LogMesh::acknowledgement(rewrite.log, 1, 3), mesh.nodes[1].now()).value);
  mesh.run(kSecond);

  EXPECT_EQ(first_entries_on(mesh.nodes[1].disk, rewrite.log), 2);
  EXPECT_EQ(mesh.get(1, issued.id).record, issued.record);
}

TEST(Prune, FreeingAnIssuerFreesItsCopiesAndOnlyWhatACollectorHasAcknowledged) {
  LogMesh mesh(3);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 300, true);
  const LogId log{0, mesh.nodes[0].boot};
  const auto tell_all = [&](Seq end) {
    EXPECT_TRUE(collect_from(mesh, {0, mesh.nodes[0].boot}, end, 3));
    mesh.run(40 * kSecond);
  };
  EXPECT_TRUE(
      mesh.nodes[0].log->acknowledge(LogMesh::acknowledgement(log, 300, 1), mesh.nodes[0].now()).problem);
  tell_all(255);
  for (std::size_t i = 0; i < issued.size(); ++i) EXPECT_EQ(mesh.disks_with(issued[i]), i < 255 ? 0 : 3) << i;
  tell_all(280);
  for (std::size_t i = 0; i < issued.size(); ++i) EXPECT_EQ(mesh.disks_with(issued[i]), i < 280 ? 0 : 3) << i;
  EXPECT_THAT(mesh.stamp_many(0, 1, true)[0].error,
              testing::HasSubstr(issued[0].id + ", whose record is now in the archive"));
  tell_all(300);
  EXPECT_EQ(mesh.nodes[1].disk.rows.size(), 2U) << "all but the name of its owner, and where the log ended";
  EXPECT_TRUE(mesh.nodes[1].disk.rows.contains(memory_key(log_key(Table::index, log))));
  EXPECT_LT(mesh.nodes[1].disk.bytes(), 300U * 20);
  EXPECT_EQ(mesh.disks_with(mesh.await(mesh.stamp(0))), 3);
}

TEST(Damage, AFlippedBitIsNamedAndANeighbourStillHasTheRecord) {
  LogMesh mesh(3);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 3);
  mesh.nodes[0].disk.rows.at(memory_key(entry_key({0, mesh.nodes[0].boot}, 1))).at(60) ^= 1U;
  EXPECT_THAT(mesh.get(0, issued[1].id).error, testing::HasSubstr("damaged"));
  EXPECT_EQ(mesh.get(0, issued[2].id).record, issued[2].record);
  EXPECT_EQ(mesh.get(1, issued[1].id).record, issued[1].record);
}

}  // namespace
}  // namespace meshtime
