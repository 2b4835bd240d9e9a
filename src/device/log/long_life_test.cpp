// Limits that sound devices reach in time. Nobody lies.
#include <gmock/gmock.h>

#include "device/log/store/log_state.h"
#include "device/log/test_mesh.h"

namespace meshtime {
namespace {

/// Device 0 stamps with retry keys, while its links to two of its four neighbours fade in turn.
std::vector<StampResult> stamp_through_fades(LogMesh& mesh, int count) {
  std::vector<StampResult> issued;
  for (int n = 0; n < count; ++n) {
    const auto one = static_cast<DeviceId>(mesh.random.below(4));
    const auto other = static_cast<DeviceId>((one + 1 + mesh.random.below(3)) % 4);
    for (DeviceId near = 0; near < 4; ++near) mesh.nodes[near + 1].jammed = near == one || near == other;
    issued.push_back(mesh.await(mesh.stamp(0, LogMesh::nth_key(n))));
    EXPECT_EQ(issued.back().copies, 3);
  }
  for (LogMesh::Node& node : mesh.nodes) node.jammed = false;
  return issued;
}

TEST(Scattered, CopiesAreCountedAndAllComeBackWithTheirRetryKeys) {
  LogMesh mesh(5);
  const std::vector<StampResult> issued = stamp_through_fades(mesh, 700);
  for (DeviceId device = 0; device < 5; ++device) mesh.start(device);
  mesh.run(30 * kSecond);
  for (const StampResult& one : issued) ASSERT_EQ(mesh.get(0, one.id).copies, 3) << one.id;
  mesh.wipe(0);
  mesh.run(60 * kSecond);
  EXPECT_EQ(mesh.on_disk(0, issued), issued.size());
  EXPECT_FALSE(mesh.report(0).restoring);
  const std::vector<StampResult> again = mesh.stamp_batch(0, 500, 200);
  for (std::size_t i = 0; i < again.size(); ++i) ASSERT_EQ(again[i].id, issued[500 + i].id) << again[i].error;
}

TEST(Scattered, CopiesOfADestroyedDeviceReachTheArchive) {
  LogMesh mesh(5, 1, {4});
  mesh.nodes[4].log->set_cable(false, mesh.nodes[4].now());
  const std::vector<StampResult> issued = stamp_through_fades(mesh, 700);
  mesh.stop(0);
  mesh.nodes[4].log->set_cable(true, mesh.nodes[4].now());
  mesh.run(400 * kSecond);
  EXPECT_EQ(mesh.archived(4, issued), issued.size());
  EXPECT_LE(mesh.nodes[4].entries_taken, 3 * issued.size());
}

TEST(Scattered, AnArchiveThatLosesEveryOtherEntryIsSentJustThose) {
  LogMesh mesh(4, 1, {3});
  mesh.run(30 * kSecond);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 400);
  mesh.run(30 * kSecond);
  LogMesh::Node& gateway = mesh.nodes[3];
  const LogId log{0, mesh.nodes[0].boot};
  for (Seq seq = 0; seq < 400; seq += 2) {
    gateway.archive.rows.erase(memory_key(entry_key(log, seq)));
    gateway.tallies[log].forget({seq, seq + 1});
  }
  gateway.entries_taken = 0;
  gateway.log->on_archive_changed(gateway.now());
  mesh.run(120 * kSecond);
  EXPECT_EQ(mesh.archived(3, issued), issued.size());
  EXPECT_EQ(gateway.entries_taken, 200U);
}

TEST(ManyStarts, CostNoCopiesAndAllComeBack) {
  LogMesh mesh(3);
  std::vector<StampResult> issued;
  TestDisk old;
  for (int start = 0; start < 300; ++start) {
    if (start == 290) old = mesh.nodes[1].disk;
    mesh.start(0);
    issued.push_back(mesh.await(mesh.stamp(0, LogMesh::nth_key(start))));
    ASSERT_EQ(issued.back().copies, 3) << "start " << start;
  }
  mesh.nodes[1].disk = old;
  mesh.start(1);
  mesh.run(60 * kSecond);
  EXPECT_EQ(mesh.fewest_disks(issued), 3) << "after a holder's old disk";
  mesh.wipe(0);
  const std::vector<StampResult> again = mesh.stamp_batch(0, 0, 300);
  for (std::size_t i = 0; i < again.size(); ++i) ASSERT_EQ(again[i].id, issued[i].id) << again[i].error;
}

TEST(ManyStarts, ADevicesOwnLogsTakeNoPlaceFromItsNeighbours) {
  LogMesh mesh(3);
  for (BootId boot = 1; boot <= 4200; ++boot)
    mesh.nodes[1].disk.put(
        index_row({1, boot}, {.order = boot, .end = 1, .erased = {0, 1}, .collected = {0, 1}}));
  mesh.start(1);
  mesh.run(5 * kSecond);
  EXPECT_EQ(mesh.await(mesh.stamp(0)).copies, 3);
}

std::size_t retry_rows_on(const TestDisk& disk) {
  return disk.read(keys_under(table_key(Table::retries), 1'000'000)).size();
}

/// Stamps with new keys until one fails, or there are `most`, and then has a collector free them all.
int stamp_and_free(LogMesh& mesh, int& keys, int most) {
  int issued = 0;
  for (bool sound = true; sound && issued < most; keys += 256) {
    for (const StampResult& result : mesh.stamp_batch(0, keys, 256)) {
      sound = sound && result.error.empty();
      issued += sound ? 1 : 0;
    }
    mesh.results.clear();
    mesh.sent.clear();
  }
  LogMesh::Node& node = mesh.nodes[0];
  mesh.run(10 * kSecond);
  EXPECT_TRUE(
      node.log->acknowledge(LogMesh::acknowledgement({0, node.boot}, mesh.report(0).entries, 1), node.now())
          .value);
  mesh.run(10 * kSecond);
  return issued;
}

TEST(RetryKeys, ThoseOfErasedStampsAreLimitedByTheirNumberAndTheLatestStay) {
  LogMesh mesh(1);
  int keys = 0;
  for (int visit = 0; visit < 5; ++visit) stamp_and_free(mesh, keys, 20'000);
  EXPECT_GE(retry_rows_on(mesh.nodes[0].disk), 65'536U);
  EXPECT_LT(retry_rows_on(mesh.nodes[0].disk), 70'000U);
  EXPECT_THAT(mesh.stamp_batch(0, keys - 65'536, 1)[0].error, testing::HasSubstr("now in the archive"));
}

void expect_keys_to_outlast_other_files(bool restarts) {
  LogMesh mesh(1);
  mesh.nodes[0].capacity = 64 << 20;
  int keys = 0;
  stamp_and_free(mesh, keys, 10'000);
  mesh.nodes[0].capacity = 0;
  if (restarts) mesh.start(0);
  mesh.await(mesh.stamp(0));
  mesh.run(30 * kSecond);
  EXPECT_EQ(retry_rows_on(mesh.nodes[0].disk), static_cast<std::size_t>(keys)) << "keys are forgotten";
}

TEST(RetryKeys, ThoseOfErasedStampsStayWhileOtherFilesFillALargeDisk) {
  expect_keys_to_outlast_other_files(false);
}

TEST(RetryKeys, ThoseOfErasedStampsStayThroughAStartOnADiskThatOtherFilesFill) {
  expect_keys_to_outlast_other_files(true);
}

TEST(RetryKeys, ThoseOfErasedStampsDoNotFillASmallDiskForGood) {
  LogMesh mesh(1);
  mesh.nodes[0].capacity = 600'000;
  int keys = 0;
  const int first = stamp_and_free(mesh, keys, 100'000);
  for (int visit = 0; visit < 8; ++visit) EXPECT_GT(stamp_and_free(mesh, keys, 100'000), first / 3) << visit;
}

}  // namespace
}  // namespace meshtime
