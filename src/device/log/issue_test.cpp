#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "device/evidence/trail.h"
#include "device/log/test_mesh.h"
#include "device/record/accusation.h"
#include "device/record/record.h"

namespace meshtime {
namespace {

using testing::HasSubstr;

std::vector<Entry> entries_on(const TestDisk& disk, const LogId& log) {
  std::vector<Entry> entries;
  walk_log(disk.view(), {log, 0, kMaxSeq},
           {.on_entry = [&](const Entry& entry) { entries.push_back(entry); }});
  return entries;
}

TEST(Issue, AStampIsOnThreeDisksAtTheMomentOfIssue) {
  for (const std::size_t frame : {70U, 105U, 1024U, 65'000U}) {
    LogMesh mesh(6);
    for (auto& node : mesh.nodes) node.air.payload = frame;
    mesh.loss = 0.1;
    for (int i = 0; i < 30; ++i) {
      mesh.run(300 * kMillisecond);
      const StampResult result = mesh.await(mesh.stamp(0));
      ASSERT_EQ(result.error, "") << frame;
      EXPECT_EQ(result.copies, 3) << frame;
      EXPECT_GE(mesh.disks_with(result), 3);
      EXPECT_EQ(find_record(mesh.nodes[0].disk.view(), result.id), result.record);
      EXPECT_EQ(decode_record(result.record).stamp().answer, result.answer);
    }
  }
}

TEST(Issue, AnyHolderReturnsTheSameBytesAndItsReceiptVerifies) {
  LogMesh mesh(3);
  mesh.nodes[2].odd_certificate = true;
  const StampResult issued = mesh.await(mesh.stamp(0));
  mesh.stop(0);
  for (const DeviceId holder : {1U, 2U}) {
    mesh.start(holder);
    EXPECT_EQ(mesh.get(holder, issued.id).record, issued.record);
    std::vector<Receipt> receipts;
    const DiskView disk = mesh.nodes[holder].disk.view();
    walk_log(disk, list_logs(disk).at(0),
             {.on_receipt = [&](const Receipt& one) { receipts.push_back(one); }});
    ASSERT_EQ(receipts.size(), 1U);
    EXPECT_TRUE(verify_receipt(receipts[0], *mesh.roster));
    EXPECT_TRUE(receipts[0].interval.has_value());
    EXPECT_EQ(receipts[0].hash, entry_hash(encode_payload(decode_record(issued.record).entry), ed25519()));
  }
  EXPECT_THAT(mesh.get(1, "0-0000000000000001-0-0").error, HasSubstr("holds no record"));
  EXPECT_THAT(mesh.get(1, "nonsense").error, HasSubstr("not a stamp's id"));
}

TEST(Issue, ABatchSharesSignaturesInALinkedLogWithACheckpointOnNeighbours) {
  LogMesh mesh(4);
  for (int i = 0; i < 200; ++i) mesh.stamp(0);
  mesh.run(LogMesh::kUntilAllIsWritten);
  std::set<std::string> ids;
  for (const auto& [ticket, result] : mesh.results) ids.insert(result.id);
  EXPECT_EQ(ids.size(), 200U);

  const std::vector<Entry> entries = entries_on(mesh.nodes[0].disk, {0, mesh.nodes[0].boot});
  EXPECT_LE(entries.size(), 13U);
  MerkleTree tree;
  Digest previous{};
  for (const Entry& entry : entries) {
    EXPECT_EQ(entry.previous, previous);
    previous = entry_hash(encode_payload(entry), ed25519());
    tree.append(previous, ed25519());
  }
  int kept = 0;
  for (const auto& node : mesh.nodes) {
    walk_checkpoints(node.disk.view(), [&](const Checkpoint& checkpoint) {
      kept += checkpoint.root == tree.root(ed25519()) && verify_checkpoint(checkpoint, *mesh.roster) ? 1 : 0;
    });
  }
  EXPECT_GE(kept, 3);
}

TEST(Issue, StampsShareEvidenceToSaveSpaceButNotAtTheCostOfTheirBound) {
  for (const Nanos ageing : {kMicrosecond, 20 * kMicrosecond}) {
    LogMesh mesh(4);
    mesh.nodes[0].ageing = ageing;
    for (int i = 0; i < 300; ++i) {
      mesh.stamp(0);
      mesh.run(100 * kMillisecond);
    }
    constexpr std::size_t kChainLinks = kWantedReceipts * sizeof(Digest);
    EXPECT_LT(mesh.nodes[0].disk.bytes() / 300 - kChainLinks, ageing == kMicrosecond ? 620U : 750U);
    std::erase_if(mesh.nodes[0].disk.rows, [](const auto& row) {
      return parse_place(bytes_of(row.first)).value_or(RowPlace{}).kind == RowPlace::Kind::receipt;
    });
    EXPECT_LT(mesh.nodes[0].disk.bytes() / 300, ageing == kMicrosecond ? 330U : 450U) << "without receipts";
    for (const auto& [ticket, result] : mesh.results) {
      EXPECT_LT(result.answer.interval.value_or(Interval<MeshTime>{}).width(), 172 * kMicrosecond);
    }
  }
}

TEST(Issue, EarlierEvidenceNeverMakesAStampTighterThanTheDevicesAnswer) {
  LogMesh mesh(3);
  mesh.nodes[0].ageing = -50 * kMicrosecond;
  for (const StampResult& result : mesh.stamp_many(0, 20))
    EXPECT_GE(result.answer.interval.value_or(Interval<MeshTime>{}).width(), 170 * kMicrosecond);
}

TEST(Issue, AloneItStampsAndMakesItsCopiesLaterEvenAfterARestart) {
  LogMesh mesh(4);
  mesh.nodes[0].cut_off = true;
  mesh.run(10 * kSecond);
  std::vector<StampResult> issued(20);
  for (StampResult& result : issued) result = mesh.await(mesh.stamp(0));
  EXPECT_EQ(issued.back().copies, 1);
  mesh.start(0);
  mesh.stop(2);
  mesh.stop(3);
  mesh.nodes[0].cut_off = false;
  mesh.run(60 * kSecond);
  for (const StampResult& result : issued) EXPECT_EQ(mesh.disks_with(result), 2);
  EXPECT_EQ(mesh.await(mesh.stamp(0)).copies, 2);
  mesh.start(2);
  mesh.run(60 * kSecond);
  for (const StampResult& result : issued) EXPECT_EQ(mesh.disks_with(result), 3);
  EXPECT_EQ(mesh.get(0, issued[0].id).copies, 3);
  EXPECT_EQ(mesh.nodes[0].log->report(mesh.nodes[0].now()).short_of_copies, 0U);
}

TEST(Issue, JustAfterAStartAnEventIsRecordedWithNoIntervalAndStillCopied) {
  LogMesh mesh(4);
  mesh.start(0);
  const StampResult result = mesh.await(mesh.stamp(0));
  EXPECT_EQ(result.answer.status, Status::unsynchronized);
  EXPECT_FALSE(result.answer.interval);
  EXPECT_GE(mesh.disks_with(result), 3);
}

TEST(Issue, AFullDiskRefusesClearlyAndLeavesNoGap) {
  LogMesh mesh(4);
  mesh.nodes[0].full = true;
  const StampResult first = mesh.await(mesh.stamp(0, RetryKey{1}));
  EXPECT_THAT(first.error, HasSubstr("disk is full"));
  EXPECT_TRUE(first.in_doubt) << "it was signed before the disk refused it";
  mesh.run(5 * kSecond);
  const StampResult second = mesh.await(mesh.stamp(0));
  EXPECT_THAT(second.error, HasSubstr("no space left"));
  EXPECT_FALSE(second.in_doubt);
  mesh.nodes[0].full = false;
  EXPECT_EQ(mesh.await(mesh.stamp(0)).copies, 3);
  EXPECT_EQ(mesh.await(mesh.stamp(0, RetryKey{1})).copies, 3);
  EXPECT_EQ(entries_on(mesh.nodes[0].disk, {0, mesh.nodes[0].boot}).size(), 2U);
}

TEST(Issue, AStampInDoubtStaysSoWhileTheDiskIsFull) {
  LogMesh mesh(4);
  mesh.nodes[0].full = true;
  const StampResult first = mesh.await(mesh.stamp(0, RetryKey{1}));
  const StampResult again = mesh.await(mesh.stamp(0, RetryKey{1}));
  EXPECT_TRUE(again.in_doubt) << again.error;
  EXPECT_EQ(again.id, first.id);
  mesh.run(8 * kSecond);
  mesh.nodes[0].full = false;
  mesh.run(8 * kSecond);
  EXPECT_EQ(mesh.get(0, first.id).receipts.size(), 2U) << "they came while the disk was full";
  const StampResult issued = mesh.await(mesh.stamp(0, RetryKey{1}));
  EXPECT_EQ(issued.receipts.size(), 2U);
  EXPECT_EQ(issued.id, first.id);
  EXPECT_EQ(issued.copies, 3);
}

TEST(Issue, FullAndFlaggedNeighboursArePassedOver) {
  LogMesh mesh(7);
  mesh.nodes[1].full = mesh.nodes[2].full = mesh.nodes[3].full = true;
  mesh.nodes[4].flagged = true;
  mesh.run(kSecond);
  for (int i = 0; i < 10; ++i) EXPECT_EQ(mesh.disks_with(mesh.await(mesh.stamp(0))), 3);
  EXPECT_TRUE(list_logs(mesh.nodes[4].disk.view()).empty());
}

TEST(Issue, NoNeighbourGetsAnEntryBeforeItsIssuersDiskHasIt) {
  LogMesh mesh(4);
  mesh.await(mesh.stamp(0));
  const LogId log{0, mesh.nodes[0].boot};
  // A request that takes a second holds up those behind it.
  mesh.nodes[0].requests.emplace_back(mesh.now + kSecond, DiskRequest{});
  const std::uint64_t ticket = mesh.stamp(0);
  mesh.run(900 * kMillisecond);
  for (const auto& node : mesh.nodes) EXPECT_LE(entries_on(node.disk, log).size(), 1U);
  EXPECT_EQ(mesh.await(ticket).copies, 3);
}

TEST(Issue, ARetryKeyGivesTheFirstStampAgainWheneverThePowerFails) {
  for (Nanos cut = 0; cut < 16 * kMillisecond; cut += kMillisecond) {
    LogMesh mesh(4);
    const std::uint64_t first = mesh.stamp(0, RetryKey{7});
    const std::uint64_t twin = mesh.stamp(0, RetryKey{7});
    mesh.run(cut);
    mesh.start(0);
    const StampResult again = mesh.await(mesh.stamp(0, RetryKey{7}));
    EXPECT_GE(mesh.disks_with(again), 3) << cut;
    EXPECT_EQ(mesh.await(mesh.stamp(0, RetryKey{7})).record, again.record);
    for (const std::uint64_t ticket : {first, twin}) {
      if (mesh.results.contains(ticket)) {
        EXPECT_EQ(mesh.results[ticket].record, again.record);
      }
    }
  }
}

TEST(Issue, RefusesReadingsThatCannotBe) {
  LogMesh mesh(3);
  mesh.await(mesh.stamp(0, RetryKey{1}));
  const Counter at = mesh.nodes[0].counter();
  const Uptime now = mesh.nodes[0].now();
  mesh.nodes[0].log->stamp({101, {}, at + 1}, now);
  mesh.nodes[0].log->stamp({102, {}, at, std::nullopt, mesh.nodes[0].boot + 1}, now);
  EXPECT_THAT(mesh.await(101).error, HasSubstr("never had that reading"));
  EXPECT_THAT(mesh.await(102).error, HasSubstr("before the device last started"));
}

TEST(Issue, TakesAReadingBelowZeroOnlyIfTheCounterHasBeenThere) {
  LogMesh mesh(3);
  LogMesh::Node& node = mesh.nodes[0];
  const auto error_at = [&](Counter reading) {
    node.log->stamp({++mesh.last_ticket, {}, reading}, node.now());
    return mesh.await(mesh.last_ticket).error;
  };
  EXPECT_THAT(error_at({-kSecond}), HasSubstr("never had that reading"));
  node.step = -node.now().ns - 3 * kSecond;
  const Counter captured = node.counter();
  mesh.run(10 * kSecond);
  EXPECT_EQ(error_at(captured), "");
  EXPECT_THAT(error_at({-3600 * kSecond}), HasSubstr("never had that reading"));
}

TEST(Issue, AnIdleDeviceSendsAndSyncsNothing) {
  LogMesh mesh(4);
  mesh.run(90 * kSecond);
  const std::size_t frames = mesh.sent.size();
  mesh.run(3600 * kSecond);
  EXPECT_EQ(mesh.sent.size(), frames);
  EXPECT_EQ(mesh.nodes[0].syncs, 0U);
}

TEST(Journal, KeepsTrailsAndARationOfAccusationsOffTheAir) {
  LogMesh mesh(3);
  mesh.run(90 * kSecond);
  const std::size_t frames = mesh.sent.size();
  for (int i = 0; i < 100; ++i) {
    KeeperOutput output{.accusations = {{.accused = 1, .cleared = i % 2 == 1, .statement = {9, 9}}}};
    if (i % 10 == 0) output.trails.push_back(encode_trail({.round = i}));
    mesh.nodes[0].log->keep(output, {}, mesh.nodes[0].now());
    mesh.run(10 * kMillisecond);
  }
  const std::vector<Entry> entries = entries_on(mesh.nodes[0].disk, {0, mesh.nodes[0].boot, Stream::journal});
  ASSERT_EQ(entries.size(), 3U + 15U) << "the last two trails are still in memory";
  mesh.nodes[0].log->flush(mesh.nodes[0].now());
  mesh.run(kSecond);
  std::size_t accusations = 0;
  std::vector<std::int64_t> rounds;
  for (const Entry& entry : entries_on(mesh.nodes[0].disk, entries[0].log)) {
    for (const Note& note : entry.notes) {
      accusations += note.kind == NoteKind::accusation ? 1 : 0;
      if (note.kind != NoteKind::trail) continue;
      for (const Trail& trail : decode_trails(note.body)) rounds.push_back(trail.round);
    }
  }
  EXPECT_EQ(accusations, 15U) << "the last clearing waits";
  EXPECT_EQ(rounds, (std::vector<std::int64_t>{0, 10, 20, 30, 40, 50, 60, 70, 80, 90}));
  EXPECT_EQ(decode_accusation(entries[1].notes.at(0).body).value_or(LoggedAccusation{}).accusation.statement,
            (Bytes{9, 9}));
  EXPECT_EQ(mesh.sent.size(), frames);
}

/// Whether each note on device 0's disk about an accusation is a clearing.
std::vector<bool> clearings(const LogMesh& mesh) {
  std::vector<bool> found;
  for (const Entry& entry : entries_on(mesh.nodes[0].disk, {0, mesh.nodes[0].boot, Stream::journal}))
    found.push_back(
        decode_accusation(entry.notes.at(0).body).value_or(LoggedAccusation{}).accusation.cleared);
  return found;
}

void accuse(LogMesh& mesh, bool cleared, Nanos then_wait) {
  KeeperOutput output{.accusations = {{.accused = 1, .cleared = cleared}}};
  mesh.nodes[0].log->keep(output, {}, mesh.nodes[0].now());
  mesh.run(then_wait);
}

TEST(Journal, NeverCallsAFlagClearedWhileItIsUpAndClearsItInTheEnd) {
  LogMesh mesh(3);
  for (int spell = 0; spell < 40; ++spell) {
    accuse(mesh, false, kSecond);
    ASSERT_FALSE(clearings(mesh).back()) << spell;
    accuse(mesh, true, 99 * kSecond);
  }
  mesh.run(300 * kSecond);
  EXPECT_TRUE(clearings(mesh).back());
  EXPECT_LE(clearings(mesh).size(), 2U * (8 + 14));
}

TEST(Journal, AccusationsAndClearingsWaitForAFullDisk) {
  LogMesh mesh(3);
  mesh.nodes[0].full = true;
  mesh.await(mesh.stamp(0));
  accuse(mesh, false, 20 * kSecond);
  accuse(mesh, true, 100 * kSecond);
  mesh.nodes[0].full = false;
  mesh.run(5 * kSecond);
  EXPECT_THAT(clearings(mesh), testing::ElementsAre(false, true));
}

TEST(Issue, ACaptureThatNeighboursCannotDateSharesNoEntryWithOthers) {
  LogMesh mesh(3);
  mesh.run(200 * kSecond);
  mesh.nodes[0].log->stamp({101, {}, Counter{kSecond}}, mesh.nodes[0].now());
  const StampResult fresh = mesh.await(mesh.stamp(0));
  EXPECT_EQ(decode_record(fresh.record).entry.stamps.size(), 1U);
}

TEST(Issue, NoEntryIsTooLongToComeBackOrToReachAnArchive) {
  LogMesh mesh(4, 1, {3});
  LogMesh::Node& node = mesh.nodes[0];
  mesh.run(400 * kSecond);
  // Readings that were captured far apart share no evidence.
  node.ageing = kSecond;
  for (std::uint64_t ticket = 1; ticket <= 64; ++ticket) {
    const Counter at = node.counter() - (121 + static_cast<Nanos>(ticket % 7) * 40) * kSecond;
    node.log->stamp({ticket, {}, at, LogMesh::nth_key(static_cast<int>(ticket)), {}, std::string(64, 'x')},
                    node.now());
  }
  std::vector<StampResult> issued;
  for (std::uint64_t ticket = 1; ticket <= 64; ++ticket) issued.push_back(mesh.await(ticket));
  mesh.run(60 * kSecond);
  EXPECT_EQ(mesh.archived(3, issued), 64U);
  mesh.wipe(0);
  mesh.run(60 * kSecond);
  EXPECT_EQ(mesh.on_disk(0, issued), 64U);
}

}  // namespace
}  // namespace meshtime
