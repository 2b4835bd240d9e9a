// The retry key of a stamp that has been erased outlasts its issuer's disk.
#include "device/log/keys/erased_keys.h"

#include <gmock/gmock.h>

#include "device/log/keys/key_book.h"
#include "device/log/test_mesh.h"

namespace meshtime {
namespace {

using testing::HasSubstr;

void free_all(LogMesh& mesh) {
  LogMesh::Node& node = mesh.nodes[0];
  const auto collector = static_cast<DeviceId>(mesh.nodes.size());
  node.log->flush(node.now());
  mesh.run(kSecond);
  const Acknowledgement all = LogMesh::acknowledgement({0, node.boot}, mesh.report(0).entries, collector);
  ASSERT_TRUE(node.log->acknowledge(all, node.now()).value);
  mesh.run(10 * kSecond);
}

void expect_archived(LogMesh& mesh, int first, const std::vector<StampResult>& issued) {
  const std::vector<StampResult> again = mesh.stamp_batch(0, first, static_cast<int>(issued.size()));
  for (std::size_t i = 0; i < issued.size(); ++i) {
    ASSERT_EQ(again[i].id, issued[i].id) << i << again[i].error;
    ASSERT_TRUE(again[i].settled) << i << again[i].error;
  }
}

std::vector<Row> kept_by(const LogMesh::Node& node) {
  return node.disk.read(keys_under(table_key(Table::erased_keys), 100'000));
}

TEST(ErasedKeys, OutlastAnEmptyDiskAndRestarts) {
  LogMesh mesh(6);
  const std::vector<StampResult> lone = mesh.stamp_many(0, 300, true);
  free_all(mesh);
  mesh.start(0);
  const std::vector<StampResult> batch = mesh.stamp_batch(0, 1000, 500);
  free_all(mesh);
  ASSERT_EQ(mesh.disks_with(lone[0]) + mesh.disks_with(batch[0]), 0);
  for (DeviceId device = 1; device < 6; ++device) mesh.start(device);
  for (const bool wipes : {true, false, true}) {
    wipes ? mesh.wipe(0) : mesh.start(0);
    mesh.run(10 * kSecond);
    expect_archived(mesh, 0, lone);
    expect_archived(mesh, 1000, batch);
  }
  EXPECT_EQ(mesh.stamp_batch(0, 9999, 1)[0].copies, 3);
}

TEST(ErasedKeys, AreWaitedForThroughACutAndARestart) {
  LogMesh mesh(3);
  const std::vector<StampResult> issued = mesh.stamp_batch(0, 0, 2000);
  free_all(mesh);
  mesh.wipe(0);
  while (mesh.nodes[0].disk.read(keys_under(table_key(Table::retries), 1)).empty() &&
         mesh.now < 100 * kSecond)
    mesh.run(kMillisecond);
  mesh.nodes[0].cut_off = true;
  mesh.start(0);
  mesh.run(700 * kSecond);
  EXPECT_TRUE(mesh.stamp_batch(0, 1999, 1)[0].in_doubt) << "stamped twice";
  mesh.nodes[0].cut_off = false;
  mesh.run(20 * kSecond);
  expect_archived(mesh, 0, issued);
}

TEST(ErasedKeys, OutlastACollectorThatComesAtAnyMomentOfARestore) {
  for (const std::vector<DeviceId>& visited : {std::vector<DeviceId>{0}, {1, 2}, {0, 1, 2}}) {
    for (const std::uint64_t restored : {0U, 1U, 2U, 20U}) {
      LogMesh mesh(3);
      const std::vector<StampResult> issued = mesh.stamp_many(0, 40, true);
      const Acknowledgement all = LogMesh::acknowledgement({0, mesh.nodes[0].boot}, 40, 3);
      mesh.wipe(0);
      while (!mesh.report(0).restoring || mesh.report(0).restored < restored) mesh.run(kMillisecond);
      for (const DeviceId device : visited)
        ASSERT_TRUE(mesh.nodes[device].log->acknowledge(all, mesh.nodes[device].now()).value);
      mesh.run(60 * kSecond);
      const std::vector<StampResult> again = mesh.stamp_batch(0, 0, 41);
      for (std::size_t i = 0; i < issued.size(); ++i)
        ASSERT_EQ(again[i].id, issued[i].id) << visited.size() << ' ' << restored << again[i].error;
      EXPECT_EQ(again.back().copies, 3);
    }
  }
}

TEST(ErasedKeys, ComeBackFromHoldersThatHaveYetToHearOfACollector) {
  LogMesh mesh(3);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 40, true);
  mesh.nodes[0].cut_off = true;
  free_all(mesh);
  mesh.run(LogMesh::kUntilAllIsWritten);
  mesh.salvage(0, [](ByteView key) { return key[0] == static_cast<std::uint8_t>(Table::retries); });
  mesh.await(mesh.stamp(0));
  mesh.nodes[0].cut_off = false;
  mesh.run(60 * kSecond);
  const std::vector<StampResult> again = mesh.stamp_batch(0, 0, 40);
  for (std::size_t i = 0; i < issued.size(); ++i) ASSERT_EQ(again[i].id, issued[i].id) << again[i].error;
}

TEST(ErasedKeys, ThatCameBackOutlastRowsThatARunningDiskLoses) {
  for (const bool restarts : {false, true}) {
    LogMesh mesh(3);
    const std::vector<StampResult> issued = mesh.stamp_batch(0, 0, 200);
    free_all(mesh);
    mesh.wipe(0);
    mesh.run(LogMesh::kUntilAllIsWritten);
    if (restarts) mesh.start(0);
    mesh.run(10 * kSecond);
    mesh.salvage(0, [](ByteView key) { return key[0] == static_cast<std::uint8_t>(Table::retries); });
    mesh.await(mesh.stamp(0));
    mesh.run(10 * kSecond);
    expect_archived(mesh, 0, issued);
  }
}

TEST(ErasedKeys, AreStillCalledArchivedAfterTheirLogsRowOfTheIndexIsLost) {
  LogMesh mesh(3);
  const std::vector<StampResult> issued = mesh.stamp_batch(0, 0, 200);
  free_all(mesh);
  mesh.run(LogMesh::kUntilAllIsWritten);
  mesh.start(0);
  mesh.salvage(0, [](ByteView key) { return key[0] == static_cast<std::uint8_t>(Table::index); });
  mesh.run(20 * kSecond);
  expect_archived(mesh, 0, issued);
}

TEST(ErasedKeys, OfStampsThatWereCollectedBehindACutReachHolders) {
  for (const std::set<DeviceId>& vehicles : {std::set<DeviceId>{}, {0}}) {
    LogMesh mesh(3, 1, {}, kMaxDevices, vehicles);
    mesh.nodes[0].cut_off = true;
    mesh.run(20 * kSecond);
    const std::vector<StampResult> issued = mesh.stamp_batch(0, 0, 5);
    free_all(mesh);
    mesh.nodes[0].cut_off = false;
    mesh.run(20 * kSecond);
    free_all(mesh);
    mesh.wipe(0);
    mesh.run(10 * kSecond);
    expect_archived(mesh, 0, issued);
  }
}

TEST(ErasedKeys, OutlastAStoreThatIsOldOrHasLostTheirRows) {
  for (const bool old_store : {true, false}) {
    LogMesh mesh(4);
    mesh.stamp_batch(0, 1000, 100);
    const TestDisk old = mesh.nodes[0].disk;
    const std::vector<StampResult> issued = mesh.stamp_many(0, 100, true);
    free_all(mesh);
    if (old_store) mesh.nodes[0].disk = old;
    if (old_store) mesh.start(0);
    mesh.salvage(0, [&](ByteView key) { return !old_store && key[0] == table_key(Table::retries)[0]; });
    mesh.stamp_batch(0, 0, 1);
    mesh.run(10 * kSecond);
    expect_archived(mesh, 0, issued);
    EXPECT_EQ(mesh.stamp_batch(0, 9999, 1)[0].copies, 3);
  }
}

TEST(ErasedKeys, OutlastAPowerCutAsTheyAreErased) {
  LogMesh mesh(3);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
  LogMesh::Node& node = mesh.nodes[0];
  ASSERT_TRUE(node.log->acknowledge(LogMesh::acknowledgement({0, node.boot}, 1, 3), node.now()).value);
  while ((mesh.nodes[1].log || mesh.nodes[2].log) && mesh.now < 100 * kSecond) {
    mesh.run(LogMesh::kSync / 4);
    for (const DeviceId holder : {1U, 2U}) {
      if (mesh.on_disk(holder, issued) == 0) mesh.stop(holder);
    }
  }
  for (const DeviceId holder : {1U, 2U}) mesh.start(holder);
  mesh.wipe(0);
  mesh.run(10 * kSecond);
  expect_archived(mesh, 0, issued);
}

TEST(ErasedKeys, OutlastErasingForRoom) {
  LogMesh mesh(5, 1, {3, 4});
  const std::vector<StampResult> issued = mesh.stamp_many(0, 20, true);
  for (DeviceId device = 1; device < 5; ++device) {
    mesh.nodes[device].limits.bytes_per_issuer = 1;
    mesh.start(device);
  }
  mesh.run(400 * kSecond);
  ASSERT_EQ(mesh.disks_with(issued[0]), 1);
  mesh.wipe(0);
  mesh.run(10 * kSecond);
  expect_archived(mesh, 0, issued);
}

TEST(ErasedKeys, OneHoldersWordSettlesNothing) {
  LogMesh mesh(4);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
  free_all(mesh);
  const DeviceId away = issued[0].receipts[0].holder;
  mesh.stop(away);
  mesh.wipe(0);
  const StampResult again = mesh.stamp_batch(0, 0, 1)[0];
  EXPECT_TRUE(again.in_doubt && !again.settled && again.id.empty());
  EXPECT_THAT(again.error, HasSubstr(issued[0].id));
  EXPECT_EQ(mesh.stamp_batch(0, 1, 1)[0].copies, 3);
  mesh.run(LogMesh::kUntilAllIsWritten);
  mesh.start(0);
  mesh.start(away);
  mesh.stamp_batch(0, 0, 1);
  mesh.run(10 * kSecond);
  expect_archived(mesh, 0, issued);
}

TEST(ErasedKeys, AreNotTakenFromALiarByASoundDisk) {
  LogMesh mesh(4);
  mesh.stamp_many(0, 1);
  Bytes value(10);
  std::ranges::copy(LogMesh::nth_key(7), std::back_inserter(value));
  const Row invented{key_run_key({0, 99}, 0, 1), value};
  ASSERT_TRUE(decode_key_run(invented));
  mesh.nodes[1].disk.apply({.puts = {invented}});
  mesh.run(LogMesh::kUntilAllIsWritten);
  mesh.start(0);
  EXPECT_EQ(mesh.stamp_batch(0, 7, 1)[0].copies, 3);
}

TEST(ErasedKeys, TakeASmallShareOfAHoldersDiskAndTheLatestStay) {
  LogMesh mesh(3);
  for (LogMesh::Node& node : mesh.nodes) node.capacity = node.device == 0 ? 64 << 20 : 1 << 20;
  std::vector<StampResult> latest;
  for (int turn = 0; turn < 12; ++turn) {
    latest = mesh.stamp_batch(0, 1000 * turn, 1000);
    free_all(mesh);
  }
  std::size_t bytes = 0;
  for (const Row& row : kept_by(mesh.nodes[1])) bytes += row.value.size();
  EXPECT_LT(bytes, (1U << 20) / 12);
  mesh.wipe(0);
  mesh.run(10 * kSecond);
  expect_archived(mesh, 11'000, latest);
}

TEST(ErasedKeys, GiveWayToCopiesOnceSomethingElseHasFilledTheDisk) {
  for (const bool restarts : {false, true}) {
    LogMesh mesh(3);
    for (LogMesh::Node& node : mesh.nodes) node.capacity = 64 << 20;
    mesh.stamp_batch(0, 0, 4000);
    free_all(mesh);
    for (const DeviceId holder : {1U, 2U}) {
      mesh.nodes[holder].capacity = mesh.nodes[holder].disk.bytes();
      if (restarts) mesh.start(holder);
    }
    mesh.stamp_many(0, 1);
    mesh.run(30 * kSecond);
    EXPECT_EQ(mesh.await(mesh.stamp(0)).copies, 3);
    EXPECT_FALSE(kept_by(mesh.nodes[1]).empty());
  }
}

TEST(ErasedKeys, GiveWayOnAHolderThatDeclinesCopiesBeforeAnyWriteFails) {
  LogMesh mesh(3);
  for (LogMesh::Node& node : mesh.nodes) node.capacity = 64 << 20;
  mesh.stamp_batch(0, 0, 4000);
  free_all(mesh);
  mesh.run(LogMesh::kUntilAllIsWritten);
  for (const DeviceId holder : {1U, 2U}) mesh.nodes[holder].capacity = mesh.nodes[holder].disk.bytes() + 1;
  mesh.stamp_many(0, 2);
  mesh.run(30 * kSecond);
  EXPECT_EQ(mesh.await(mesh.stamp(0)).copies, 3);
}

TEST(ErasedKeys, OfTheLatestStampsStayWhicheverLogIsFreedFirst) {
  LogMesh mesh(3);
  for (LogMesh::Node& node : mesh.nodes) node.capacity = node.device == 0 ? 64 << 20 : 2 << 20;
  LogMesh::Node& node = mesh.nodes[0];
  for (int turn = 0; turn < 6; ++turn) mesh.stamp_batch(0, 1000 * turn, 1000);
  const Acknowledgement earlier = LogMesh::acknowledgement({0, node.boot}, mesh.report(0).entries, 3);
  mesh.run(LogMesh::kUntilAllIsWritten);
  mesh.start(0);
  const std::vector<StampResult> latest = mesh.stamp_batch(0, 6000, 1000);
  free_all(mesh);
  ASSERT_TRUE(node.log->acknowledge(earlier, node.now()).value);
  mesh.run(20 * kSecond);
  ASSERT_LT(kept_by(mesh.nodes[1]).size(), 7000U / kMaxStamps) << "some had to go";
  mesh.wipe(0);
  mesh.run(10 * kSecond);
  expect_archived(mesh, 6000, latest);
}

void expect_the_oldest_to_go_after_a_restore(bool timeless, bool restarts = false) {
  constexpr int kStarts = 7;
  constexpr int kEach = 15'000;
  LogMesh mesh(3);
  mesh.nodes[0].timeless = timeless;
  std::vector<Acknowledgement> collected;
  for (int start = 0; start < kStarts; ++start) {
    mesh.start(0);
    for (int n = 0; n < kEach; n += 1000) mesh.stamp_batch(0, start * kEach + n, 1000);
    collected.push_back(LogMesh::acknowledgement({0, mesh.nodes[0].boot}, mesh.report(0).entries, 3));
  }
  mesh.wipe(0);
  for (int start = 0; restarts && start < kStarts - 1; ++start) {
    while (mesh.report(0).restored < collected[0].end) mesh.run(10 * kMillisecond);
    mesh.start(0);
  }
  do mesh.run(10 * kSecond);
  while (mesh.report(0).restoring);
  for (const Acknowledgement& one : collected)
    ASSERT_TRUE(mesh.nodes[0].log->acknowledge(one, mesh.nodes[0].now()).value);
  mesh.run(60 * kSecond);
  ASSERT_LT(mesh.nodes[0].disk.read(keys_under(table_key(Table::retries), 200'000)).size(), kStarts * kEach);
  for (int n = kStarts * kEach - static_cast<int>(KeyBook::kKeysKept); n < kStarts * kEach; n += 1000)
    ASSERT_TRUE(mesh.stamp_batch(0, n, 1)[0].settled) << "stamped twice: " << n;
}

TEST(ErasedKeys, OfLogsThatCameBackAreForgottenOldestFirst) {
  expect_the_oldest_to_go_after_a_restore(false);
}

TEST(ErasedKeys, OfLogsThatCameBackAreForgottenOldestFirstThoughTheyHaveNoTimes) {
  expect_the_oldest_to_go_after_a_restore(true);
}

TEST(ErasedKeys, OfLogsThatCameBackAreForgottenOldestFirstThoughRestartsBreakUpTheRestore) {
  expect_the_oldest_to_go_after_a_restore(true, true);
}

TEST(ErasedKeys, ThatCameBackAreForgottenOldestFirst) {
  LogMesh mesh(3);
  LogMesh::Node& node = mesh.nodes[0];
  mesh.stop(0);
  // The places of two starts run side by side.
  for (Seq n = 0; n < 2 * KeyBook::kKeysKept; ++n) {
    const bool late = n >= KeyBook::kKeysKept;
    const RecalledKey key{{{0, late ? 1U : 2U}, n % KeyBook::kKeysKept}, static_cast<Nanos>(n)};
    node.disk.apply({.puts = {{retry_row_key(LogMesh::nth_key(static_cast<int>(n))), encode_recalled(key)}}});
  }
  mesh.start(0);
  mesh.run(10 * kSecond);
  EXPECT_EQ(node.disk.read(keys_under(table_key(Table::retries), 200'000)).size(), KeyBook::kKeysKept);
  EXPECT_TRUE(mesh.stamp_batch(0, KeyBook::kKeysKept, 1)[0].settled) << "stamped twice";
}

}  // namespace
}  // namespace meshtime
