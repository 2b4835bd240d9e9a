// A retry key gets a new stamp only once its first is known not to exist, and a refused event is in no log.
#include <gmock/gmock.h>

#include "device/log/store/retry_keys.h"
#include "device/log/test_mesh.h"
#include "device/record/record.h"

namespace meshtime {
namespace {

using testing::HasSubstr;

void expect_in_doubt(const StampResult& result) {
  EXPECT_TRUE(result.in_doubt) << result.id << result.error;
  EXPECT_THAT(result.error, HasSubstr("ask again"));
}

void expect_first_stamps(LogMesh& mesh, const std::vector<StampResult>& issued) {
  const std::vector<StampResult> again = mesh.stamp_batch(0, 0, static_cast<int>(issued.size()));
  for (std::size_t i = 0; i < issued.size(); ++i)
    ASSERT_EQ(again[i].record, issued[i].record) << i << again[i].error;
}

bool is_of(Table table, ByteView key) { return key[0] == static_cast<std::uint8_t>(table); }

TEST(RetryKey, WaitsThroughACutInTheMiddleOfARestore) {
  for (const bool restarts : {false, true}) {
    LogMesh mesh(4);
    mesh.stamp_many(0, 1);
    const TestDisk old = mesh.nodes[0].disk;
    const std::vector<StampResult> issued = mesh.stamp_many(0, 200, true);
    mesh.nodes[0].disk = old;
    mesh.start(0);
    while (mesh.report(0).restored < 2) mesh.run(kMillisecond);
    mesh.nodes[0].cut_off = true;
    mesh.run(60 * kSecond);
    if (restarts) mesh.start(0);
    expect_in_doubt(mesh.stamp_batch(0, 150, 1)[0]);
    EXPECT_EQ(mesh.await(mesh.stamp(0)).error, "") << "an event with no key is stamped meanwhile";
    mesh.nodes[0].cut_off = false;
    expect_first_stamps(mesh, issued);
    EXPECT_EQ(mesh.stamp_batch(0, 999, 1)[0].copies, 3);
  }
}

TEST(RetryKey, EitherOfTwoFindsTheStampAndNeitherIsSignedTwice) {
  constexpr int kEvents = 100;
  LogMesh mesh(4);
  mesh.stamp_many(0, 1);
  const auto ask = [&](int first, std::optional<int> second = {}) {
    auto& node = mesh.nodes[0];
    node.log->stamp({.ticket = ++mesh.last_ticket,
                     .at = node.counter(),
                     .retry_key = LogMesh::nth_key(first),
                     .second_key = second ? std::optional(LogMesh::nth_key(*second)) : std::nullopt},
                    node.now());
    return mesh.last_ticket;
  };
  for (int n = 0; n < kEvents; ++n) ask(n, kEvents + n);
  const std::uint64_t first = mesh.last_ticket + 1 - kEvents;
  expect_in_doubt(mesh.await(ask(900, kEvents)));
  const StampResult last = mesh.await(first + kEvents - 1);
  EXPECT_LE(keyed_stamps(decode_record(mesh.await(first + 1).record).entry).size(), kMaxStamps);
  EXPECT_EQ(mesh.await(ask(900, 2 * kEvents - 1)).id, last.id);
  mesh.wipe(0);
  for (const int key : {kEvents - 1, 2 * kEvents - 1}) EXPECT_EQ(mesh.await(ask(key)).id, last.id);
}

TEST(RetryKey, StampsOnceThoughItIsTheFirstOfOneRequestAndTheSecondOfAnother) {
  using Keys = std::pair<std::optional<RetryKey>, std::optional<RetryKey>>;
  const RetryKey a = LogMesh::nth_key(1);
  const RetryKey b = LogMesh::nth_key(2);
  for (const Keys& later : {Keys{b, {}}, Keys{b, a}, Keys{{}, b}, Keys{{}, a}}) {
    LogMesh mesh(3);
    mesh.stamp_many(0, 1, true);
    const auto ask = [&](const Keys& keys) {
      auto& node = mesh.nodes[0];
      node.log->stamp({.ticket = ++mesh.last_ticket,
                       .at = node.counter(),
                       .retry_key = keys.first,
                       .second_key = keys.second},
                      node.now());
      return mesh.last_ticket;
    };
    const std::uint64_t first = ask({a, b});
    const StampResult meanwhile = mesh.await(ask(later));
    const std::string id = mesh.await(first).id;
    ASSERT_NE(id, "");
    EXPECT_TRUE(meanwhile.in_doubt || meanwhile.id == id) << "stamped twice";
    EXPECT_EQ(mesh.await(ask(later)).id, id);
  }
}

void expect_to_wait_alone(Nanos span) {
  LogMesh mesh(4);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
  for (DeviceId device = 1; device < 4; ++device) mesh.stop(device);
  mesh.wipe(0);
  mesh.await(mesh.stamp(0));
  mesh.start(0);
  mesh.run(span);
  ASSERT_TRUE(mesh.stamp_batch(0, 0, 1)[0].in_doubt) << "stamped twice";
  for (DeviceId device = 1; device < 4; ++device) mesh.start(device);
  expect_first_stamps(mesh, issued);
}

TEST(RetryKey, WaitsWhileAnEmptyDiskHasMetNobody) { expect_to_wait_alone(500 * kSecond); }

TEST(RetryKey, WaitsOverTenMinutesWhileAnEmptyDiskHasMetNobody) { expect_to_wait_alone(1000 * kSecond); }

TEST(RetryKey, WaitsForHoldersThatOtherNeighboursMissUntilOneIsRevoked) {
  for (const bool they_return : {true, false}) {
    LogMesh mesh(8);
    const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
    const std::vector<DeviceId> holders = mesh.holders_of(issued[0]);
    for (const DeviceId device : holders) mesh.stop(device);
    mesh.wipe(0);
    expect_in_doubt(mesh.stamp_batch(0, 0, 1)[0]);
    if (they_return) {
      mesh.start(holders[1]);
      expect_first_stamps(mesh, issued);
    }
    if (!they_return) mesh.install(LogMesh::authority().revoke(*mesh.roster, {{holders[1]}}));
    EXPECT_EQ(mesh.stamp_batch(0, 1, 1)[0].copies, 3);
  }
}

TEST(RetryKey, WaitsThroughAPowerCutSoonAfterTheDiskWasFoundOld) {
  LogMesh mesh(4);
  mesh.stamp_many(0, 1);
  const TestDisk old = mesh.nodes[0].disk;
  mesh.stamp_many(0, 1, true);
  mesh.nodes[0].cut_off = true;
  mesh.nodes[0].disk = old;
  mesh.start(0);
  mesh.nodes[0].losses = 1;
  mesh.run(kSecond);
  mesh.start(0);
  expect_in_doubt(mesh.stamp_batch(0, 0, 1)[0]);
}

/// The timekeeper saves its state, as it does once it has a time.
void save_states(LogMesh& mesh) {
  for (LogMesh::Node& node : mesh.nodes) {
    if (!node.log) continue;
    KeeperOutput output{.save = Bytes{1}};
    node.log->keep(
        output, [](bool) {}, node.now());
  }
  mesh.run(kSecond);
}

TEST(RetryKey, WaitsForHoldersOnEitherSideThatOneNeighbourEachMisses) {
  LogMesh mesh(5, 1, {}, 2);
  mesh.run(20 * kSecond);
  const std::vector<StampResult> issued = mesh.stamp_many(2, 1, true);
  ASSERT_THAT(mesh.holders_of(issued[0]), testing::ElementsAre(0, 2, 4));
  mesh.stop(0);
  mesh.stop(4);
  mesh.wipe(2);
  expect_in_doubt(mesh.stamp_batch(2, 0, 1)[0]);
}

TEST(RetryKey, WaitsForHoldersThatAreSlowToComeBackFromAPowerCut) {
  LogMesh mesh(5);
  save_states(mesh);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
  const std::vector<DeviceId> holders = mesh.holders_of(issued[0]);
  for (DeviceId device = 1; device < 5; ++device)
    net::contains(holders, device) ? mesh.stop(device) : mesh.start(device);
  mesh.wipe(0);
  expect_in_doubt(mesh.stamp_batch(0, 0, 1)[0]);
  mesh.start(holders[1]);
  expect_first_stamps(mesh, issued);
}

void expect_to_wait_after_a_power_cut(Nanos time_off) {
  LogMesh mesh(8);
  // Each of the others hears only the device, and one more.
  mesh.is_parted = [](DeviceId a, DeviceId b) { return std::min(a, b) > 0 && (a + 1) / 2 != (b + 1) / 2; };
  mesh.run(700 * kSecond);
  save_states(mesh);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
  const std::vector<DeviceId> holders = mesh.holders_of(issued[0]);
  if (time_off > 0) {
    mesh.nodes[0].cut_off = true;
    mesh.run(time_off);
    save_states(mesh);
    mesh.nodes[0].cut_off = false;
  }
  for (DeviceId device = 1; device < 8; ++device) {
    const auto is_beside = [&](DeviceId holder) { return !mesh.is_parted(holder, device) && holder != 0; };
    std::ranges::any_of(holders, is_beside) ? mesh.stop(device) : mesh.start(device);
  }
  mesh.wipe(0);
  expect_in_doubt(mesh.stamp_batch(0, 0, 1)[0]);
  mesh.start(holders[1]);
  expect_first_stamps(mesh, issued);
}

TEST(RetryKey, WaitsAfterAPowerCutForHoldersThatNoOtherNeighbourHears) {
  expect_to_wait_after_a_power_cut(0);
}

TEST(RetryKey, WaitsAfterAPowerCutThoughTheDeviceWasOffForOverTenMinutes) {
  expect_to_wait_after_a_power_cut(700 * kSecond);
}

TEST(RetryKey, WaitsThoughAVehicleThatNeverMetTheDeviceAnswers) {
  LogMesh mesh(5, 1, {}, kMaxDevices, {4});
  mesh.stop(4);
  mesh.stamp_many(0, 1, true);
  for (DeviceId device = 1; device < 4; ++device) mesh.stop(device);
  mesh.wipe(0);
  mesh.wipe(4);
  expect_in_doubt(mesh.stamp_batch(0, 0, 1)[0]);
}

TEST(RetryKey, ADeviceThatIsAloneStampsAtOnceOnASoundDiskAndInTheEndOnADamagedOne) {
  LogMesh mesh(4);
  save_states(mesh);
  mesh.nodes[0].cut_off = true;
  mesh.start(0);
  EXPECT_EQ(mesh.stamp_batch(0, 0, 1)[0].copies, 1);
  mesh.start(0);
  mesh.nodes[0].losses = 1;
  mesh.run(600 * kSecond);
  EXPECT_EQ(mesh.stamp_batch(0, 1, 1)[0].copies, 1);
}

/// Nobody misses the holders, but the neighbours remember whom the device heard.
TEST(RetryKey, WaitsForHoldersThatOnlyTheEmptyDiskCannotReach) {
  LogMesh mesh(8);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
  const std::vector<DeviceId> holders = mesh.holders_of(issued[0]);
  mesh.is_parted = [&](DeviceId a, DeviceId b) {
    return std::min(a, b) == 0 && net::contains(holders, a + b);
  };
  mesh.wipe(0);
  EXPECT_THAT(mesh.stamp_batch(0, 0, 1)[0].id, testing::AnyOf(issued[0].id, "")) << "stamped twice";
}

/// Once the crowd has come, the first three are no longer its partners, unless it seeks them.
TEST(RetryKey, SeeksHoldersThatACrowdHasDisplaced) {
  for (const bool empty : {true, false}) {
    LogMesh mesh(24);
    mesh.is_parted = [](DeviceId a, DeviceId b) { return std::min(a, b) == 0 && a + b < 21; };
    mesh.run(700 * kSecond);
    mesh.stamp_many(0, 1);
    const TestDisk old = mesh.nodes[0].disk;
    const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
    mesh.is_parted = [&](DeviceId a, DeviceId b) {
      return std::min(a, b) == 0 && a + b > 4 && !net::contains(mesh.nodes[0].air.sought, a + b);
    };
    mesh.run(40 * kSecond);
    mesh.nodes[0].disk = empty ? TestDisk() : old;
    mesh.start(0);
    mesh.run(30 * kSecond);
    expect_first_stamps(mesh, issued);
    EXPECT_EQ(mesh.stamp_batch(0, 1, 1)[0].copies, 3);
    mesh.run(30 * kSecond);
    EXPECT_THAT(mesh.nodes[0].air.sought, testing::IsEmpty());
  }
}

TEST(RetryKey, WaitsForHoldersThatItHeardBeforeALongTimeOff) {
  LogMesh mesh(8);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
  const std::vector<DeviceId> holders = mesh.holders_of(issued[0]);
  mesh.stop(0);
  mesh.run(3600 * kSecond);
  mesh.is_parted = [&](DeviceId a, DeviceId b) {
    return std::min(a, b) == 0 && net::contains(holders, a + b);
  };
  mesh.wipe(0);
  mesh.run(300 * kSecond);
  expect_in_doubt(mesh.stamp_batch(0, 0, 1)[0]);
  mesh.is_parted = {};
  expect_first_stamps(mesh, issued);
}

TEST(RetryKey, WaitsWithoutLimitAndThroughRestartsForHoldersThatAreAway) {
  LogMesh mesh(8);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
  const std::vector<DeviceId> holders = mesh.holders_of(issued[0]);
  for (const DeviceId device : holders) mesh.stop(device);
  mesh.wipe(0);
  for (int turn = 0; turn < 3; ++turn) {
    mesh.run(1500 * kSecond);
    EXPECT_THAT(mesh.stamp_batch(0, 0, 1)[0].error,
                HasSubstr("devices " + std::to_string(holders[1]) + ", " + std::to_string(holders[2])));
    save_states(mesh);
    for (const LogMesh::Node& node : mesh.nodes) {
      if (node.log) mesh.start(node.device);
    }
  }
  mesh.start(holders[1]);
  expect_first_stamps(mesh, issued);
  EXPECT_EQ(mesh.stamp_batch(0, 1, 1)[0].copies, 3);
}

/// Devices 4 and 5 take a stamp while the old neighbours below 3 are off, so only 3 can name them afterwards.
std::vector<StampResult> lose_disk_with_one_witness(LogMesh& mesh, const std::vector<DeviceId>& were_off) {
  for (DeviceId device = 1; device < 6; ++device) {
    if (device != 3 && !net::contains(were_off, device)) mesh.stop(device);
  }
  mesh.run(1500 * kSecond);
  save_states(mesh);
  for (const DeviceId device : were_off) mesh.stop(device);
  mesh.nodes[3].flagged = true;
  mesh.start(4);
  mesh.start(5);
  mesh.run(60 * kSecond);
  std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
  EXPECT_THAT(mesh.holders_of(issued[0]), testing::ElementsAre(0, 4, 5));
  for (const DeviceId device : {0U, 4U, 5U}) mesh.stop(device);
  for (const DeviceId device : were_off) mesh.start(device);
  mesh.wipe(0);
  return issued;
}

TEST(RetryKey, OneNeighboursWordLapsesOnlyIfTwoOthersKnewTheDevice) {
  for (const std::vector<DeviceId>& others : {std::vector<DeviceId>{1}, {1, 2}}) {
    LogMesh mesh(6);
    lose_disk_with_one_witness(mesh, others);
    mesh.run(500 * kSecond);
    expect_in_doubt(mesh.stamp_batch(0, 1, 1)[0]);
    mesh.run(300 * kSecond);
    EXPECT_EQ(mesh.stamp_batch(0, 1, 1)[0].in_doubt, others.size() < 2);
  }
}

TEST(RetryKey, DISABLED_WaitsOverTenMinutesOnAStoreThatIsFoundOld) {
  LogMesh mesh(4);
  mesh.stamp_many(0, 1);
  const TestDisk old = mesh.nodes[0].disk;
  const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
  mesh.nodes[0].cut_off = true;
  mesh.nodes[0].disk = old;
  mesh.start(0);
  mesh.nodes[0].losses = 1;
  mesh.run(700 * kSecond);
  EXPECT_THAT(mesh.stamp_batch(0, 0, 1)[0].id, testing::AnyOf(issued[0].id, "")) << "stamped twice";

  LogMesh empty(6);
  const std::string first = lose_disk_with_one_witness(empty, {1, 2})[0].id;
  empty.run(800 * kSecond);
  EXPECT_THAT(empty.stamp_batch(0, 0, 1)[0].id, testing::AnyOf(first, "")) << "stamped twice on one's word";
}

TEST(RetryKey, WaitsOnOneNeighboursWordThoughAStrangerKnowsNothing) {
  for (const std::set<DeviceId>& vehicles : {std::set<DeviceId>{4}, {}}) {
    LogMesh mesh(5, 1, {}, kMaxDevices, vehicles);
    mesh.stop(4);
    mesh.run(700 * kSecond);
    for (const DeviceId device : mesh.holders_of(mesh.stamp_many(0, 1, true)[0])) mesh.stop(device);
    mesh.wipe(0);
    mesh.wipe(4);
    for (int turn = 0; turn < 2; ++turn) {
      mesh.run(700 * kSecond);
      EXPECT_TRUE(mesh.stamp_batch(0, 0, 1)[0].in_doubt) << "stamped twice";
      mesh.start(0);
    }
  }
}

TEST(RetryKey, WaitsThroughARestartThoughTheOnlyNeighbourThatKnewIsAway) {
  LogMesh mesh(5);
  mesh.stop(4);
  mesh.run(700 * kSecond);
  for (const DeviceId device : mesh.holders_of(mesh.stamp_many(0, 1, true)[0])) mesh.stop(device);
  mesh.wipe(0);
  mesh.wipe(4);
  mesh.run(20 * kSecond);
  for (DeviceId device = 1; device < 4; ++device) mesh.stop(device);
  mesh.wipe(4);
  mesh.start(0);
  mesh.run(700 * kSecond);
  EXPECT_TRUE(mesh.stamp_batch(0, 0, 1)[0].in_doubt) << "stamped twice";
}

TEST(RetryKey, DoesNotWaitAfterARestartForThoseThatOnlyItsNeighboursHaveMissed) {
  LogMesh mesh(7, 1, {}, 3);
  mesh.stamp_many(0, 1, true);
  mesh.stop(4);
  mesh.stop(5);
  mesh.wipe(0);
  for (int start = 0; start < 2; ++start) {
    expect_in_doubt(mesh.stamp_batch(0, 1, 1)[0]);
    mesh.start(0);
  }
  mesh.start(4);
  mesh.start(5);
  mesh.run(20 * kSecond);
  EXPECT_EQ(mesh.stamp_batch(0, 1, 1)[0].error, "");
}

TEST(RetryKey, WaitsThoughTheNeighbourThatNamedItsHoldersLosesItsDiskToo) {
  for (const bool restarts : {false, true}) {
    LogMesh mesh(4);
    mesh.run(60 * kSecond);
    const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
    const std::vector<DeviceId> holders = mesh.holders_of(issued[0]);
    const DeviceId other = 6 - holders[1] - holders[2];
    const auto retry = [&] {
      EXPECT_TRUE(mesh.stamp_batch(0, 0, 1)[0].in_doubt) << "stamped twice " << restarts;
      if (restarts) mesh.start(0);
    };
    for (const DeviceId device : holders) mesh.stop(device);
    mesh.wipe(0);
    retry();
    retry();
    mesh.wipe(other);
    for (int turn = 0; turn < 3; ++turn) retry();
    mesh.start(holders[1]);
    expect_first_stamps(mesh, issued);
  }
}

TEST(RetryKey, WaitsInARoomOfTwentyForHoldersThatHaveBeenOffSinceBeforeAPowerCut) {
  constexpr DeviceId kHolder = 18;
  for (const bool lost_first : {true, false}) {
    LogMesh mesh(kHolder + 2);
    for (DeviceId device = 1; device < kHolder; ++device) mesh.stop(device);
    mesh.run(20 * kSecond);
    const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
    for (DeviceId device = 1; device < kHolder; ++device) mesh.start(device);
    mesh.run(30 * kSecond);
    save_states(mesh);
    for (const DeviceId device : {0U, kHolder, kHolder + 1}) mesh.stop(device);
    const auto cut_power = [&] {
      for (DeviceId device = 0; device < kHolder; ++device) {
        if (mesh.nodes[device].log) mesh.start(device);
      }
    };
    lost_first ? mesh.wipe(0) : cut_power();
    mesh.run(800 * kSecond);
    save_states(mesh);
    lost_first ? cut_power() : mesh.wipe(0);
    EXPECT_TRUE(mesh.stamp_batch(0, 0, 1)[0].in_doubt) << "stamped twice " << lost_first;
    mesh.start(kHolder);
    expect_first_stamps(mesh, issued);
  }
}

TEST(RetryKey, DoesNotWaitForThoseThatAVehicleHasLeftBehind) {
  LogMesh mesh(6, 1, {}, kMaxDevices, {1});
  DeviceId vehicle_is_at = 4;
  const auto place = [&](DeviceId device) { return (device == 1 ? vehicle_is_at : device) / 4; };
  mesh.is_parted = [&](DeviceId a, DeviceId b) { return place(a) != place(b); };
  mesh.run(1000 * kSecond);
  mesh.stamp_many(0, 1, true);
  mesh.stamp_many(1, 1);
  vehicle_is_at = 0;
  mesh.run(10 * kSecond);
  mesh.wipe(0);
  EXPECT_EQ(mesh.stamp_batch(0, 1, 1)[0].error, "");
}

TEST(RetryKey, DoesNotWaitForNeighboursThatWereReplacedBeforeTheDiskWasLost) {
  LogMesh mesh(8);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
  for (const Receipt& receipt : issued[0].receipts) mesh.stop(receipt.holder);
  mesh.run(1000 * kSecond);
  mesh.wipe(0);
  expect_first_stamps(mesh, issued);
  EXPECT_EQ(mesh.stamp_batch(0, 1, 1)[0].copies, 3);
}

TEST(RetryKey, WaitsForVehiclesOnlyIfTheyHoldItsEntries) {
  for (const bool cut : {true, false}) {
    LogMesh mesh(5, 1, {}, kMaxDevices, {1, 2});
    mesh.is_parted = [cut](DeviceId a, DeviceId b) { return cut && std::min(a, b) == 0 && a + b > 2; };
    mesh.run(20 * kSecond);
    const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
    mesh.is_parted = {};
    mesh.stop(0);
    mesh.run(20 * kSecond);
    mesh.nodes[1].cut_off = mesh.nodes[2].cut_off = true;
    mesh.wipe(0);
    EXPECT_EQ(mesh.stamp_batch(0, 1, 1)[0].in_doubt, cut);
    mesh.nodes[2].cut_off = false;
    expect_first_stamps(mesh, issued);
  }
}

/// Two vehicles take a stamp of a device that is cut off, and leave. It then loses its disk in a power cut.
StampResult retry_after_vehicles_have_left(bool neighbours_hear_them) {
  LogMesh mesh(5, 1, {}, kMaxDevices, {1, 2});
  mesh.is_parted = [=](DeviceId a, DeviceId b) {
    return std::max(a, b) > 2 && std::min(a, b) < (neighbours_hear_them ? 1U : 3U);
  };
  mesh.run(20 * kSecond);
  mesh.stamp_many(0, 1, true);
  mesh.run(5 * kSecond);
  mesh.is_parted = {};
  mesh.stop(1);
  mesh.stop(2);
  mesh.start(3);
  mesh.start(4);
  mesh.wipe(0);
  return mesh.stamp_batch(0, 0, 1)[0];
}

TEST(RetryKey, WaitsAfterAPowerCutForVehiclesThatHoldItsEntries) {
  expect_in_doubt(retry_after_vehicles_have_left(true));
}

TEST(RetryKey, WaitsForVehiclesThatHaveBeenParkedWithItsEntries) {
  LogMesh mesh(5, 1, {}, kMaxDevices, {1, 2});
  mesh.is_parted = [](DeviceId a, DeviceId b) { return std::min(a, b) == 0 && a + b > 2; };
  mesh.run(20 * kSecond);
  mesh.stamp_many(0, 1, true);
  mesh.is_parted = {};
  mesh.run(2000 * kSecond);
  mesh.stop(1);
  mesh.stop(2);
  mesh.wipe(0);
  EXPECT_TRUE(mesh.stamp_batch(0, 0, 1)[0].in_doubt) << "stamped twice";
}

TEST(RetryKey, WaitsForVehiclesThatHaveTakenItsEntriesForOverTenMinutes) {
  LogMesh mesh(5, 1, {}, kMaxDevices, {1, 2});
  mesh.is_parted = [](DeviceId a, DeviceId b) { return std::min(a, b) == 0 && a + b > 2; };
  for (int turn = 0; turn < 35; ++turn) {
    mesh.run(20 * kSecond);
    mesh.stamp_batch(0, turn, 1);
  }
  mesh.is_parted = {};
  mesh.stop(1);
  mesh.stop(2);
  mesh.wipe(0);
  EXPECT_TRUE(mesh.stamp_batch(0, 34, 1)[0].in_doubt) << "stamped twice";
}

StampResult retry_on_a_backup_out_of_reach() {
  LogMesh mesh(4);
  mesh.stamp_many(0, 1);
  const TestDisk old = mesh.nodes[0].disk;
  mesh.stamp_many(0, 1, true);
  mesh.nodes[0].disk = old;
  mesh.nodes[0].cut_off = true;
  mesh.start(0);
  return mesh.stamp_batch(0, 0, 1)[0];
}

StampResult retry_on_a_vehicle_that_has_left_its_holders() {
  LogMesh mesh(5, 1, {}, kMaxDevices, {0});
  mesh.nodes[3].cut_off = mesh.nodes[4].cut_off = true;
  mesh.run(30 * kSecond);
  mesh.stamp_many(0, 1, true);
  mesh.nodes[3].cut_off = mesh.nodes[4].cut_off = false;
  mesh.is_parted = [](DeviceId a, DeviceId b) { return std::min(a, b) == 0 && a + b < 3; };
  mesh.wipe(0);
  return mesh.stamp_batch(0, 0, 1)[0];
}

StampResult retry_after_all_three_disks_are_lost_in_turn() {
  LogMesh mesh(3);
  mesh.stamp_many(0, 1, true);
  LogMesh::Node& node = mesh.nodes[0];
  EXPECT_TRUE(node.log->acknowledge(LogMesh::acknowledgement({0, node.boot}, 1, 3), node.now()).value);
  for (const DeviceId device : {1U, 2U, 0U}) {
    mesh.run(100 * kSecond);
    mesh.wipe(device);
  }
  return mesh.stamp_batch(0, 0, 1)[0];
}

StampResult retry_after_the_holders_were_full() {
  LogMesh mesh(3);
  for (LogMesh::Node& node : mesh.nodes) node.capacity = 64 << 20;
  mesh.stamp_batch(0, 0, 4000);
  LogMesh::Node& node = mesh.nodes[0];
  EXPECT_TRUE(
      node.log->acknowledge(LogMesh::acknowledgement({0, node.boot}, mesh.report(0).entries, 3), node.now())
          .value);
  mesh.run(10 * kSecond);
  for (const DeviceId holder : {1U, 2U}) mesh.nodes[holder].capacity = mesh.nodes[holder].disk.bytes();
  mesh.stamp_many(0, 1);
  mesh.run(30 * kSecond);
  mesh.wipe(0);
  return mesh.stamp_batch(0, 0, 1)[0];
}

StampResult retry_while_the_only_holder_is_off() {
  LogMesh mesh(5);
  mesh.is_parted = [](DeviceId a, DeviceId b) { return std::min(a, b) == 0 && a + b > 1; };
  mesh.run(20 * kSecond);
  EXPECT_EQ(mesh.stamp_many(0, 1, true)[0].copies, 2);
  mesh.is_parted = {};
  mesh.stop(1);
  mesh.wipe(0);
  return mesh.stamp_batch(0, 0, 1)[0];
}

TEST(RetryKey, DISABLED_WaitsWhereNobodyInReachKnowsOfItsHolders) {
  EXPECT_TRUE(retry_on_a_backup_out_of_reach().in_doubt) << "stamped twice on a backup";
  EXPECT_TRUE(retry_on_a_vehicle_that_has_left_its_holders().in_doubt) << "stamped twice on a vehicle";
  EXPECT_TRUE(retry_after_vehicles_have_left(false).in_doubt) << "stamped twice after vehicles took it";
  EXPECT_TRUE(retry_after_all_three_disks_are_lost_in_turn().in_doubt) << "stamped twice once it was erased";
  EXPECT_TRUE(retry_after_the_holders_were_full().in_doubt) << "stamped twice once its key had made room";
  EXPECT_TRUE(retry_while_the_only_holder_is_off().in_doubt) << "stamped twice while its one holder was off";
}

TEST(RetryKey, WaitsForNeighboursThatAreHeardButSlowToAnswerAnOldDisk) {
  for (const bool they_answer : {true, false}) {
    LogMesh mesh(4);
    mesh.stamp_many(0, 1);
    const TestDisk old = mesh.nodes[0].disk;
    const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
    for (const Receipt& receipt : issued[0].receipts) mesh.nodes[receipt.holder].jammed = true;
    mesh.nodes[0].disk = old;
    mesh.start(0);
    expect_in_doubt(mesh.stamp_batch(0, 0, 1)[0]);
    for (LogMesh::Node& node : mesh.nodes) node.jammed = node.jammed && !they_answer;
    mesh.run(70 * kSecond);
    if (they_answer) expect_first_stamps(mesh, issued);
    EXPECT_NE(mesh.stamp_batch(0, 1, 1)[0].id, "") << "they are not waited for without end";
  }
}

TEST(RetryKey, GoesToNoNeighbourWhileTheDiskTakesNoWriteAtAll) {
  for (const bool restarts : {false, true}) {
    LogMesh mesh(4);
    mesh.stamp_many(0, 1);
    mesh.nodes[0].full = true;
    for (int tries = 0; tries < 2; ++tries) {
      const StampResult first = mesh.stamp_batch(0, 0, 1)[0];
      expect_in_doubt(first);
      EXPECT_EQ(first.id, "") << "no id is promised";
      mesh.run(100 * kSecond);
    }
    mesh.nodes[0].full = false;
    mesh.nodes[0].cut_off = restarts;
    if (restarts) mesh.start(0);
    const StampResult again = mesh.stamp_batch(0, 0, 1)[0];
    mesh.nodes[0].cut_off = false;
    mesh.run(100 * kSecond);
    EXPECT_EQ(mesh.disks_with(again), 3);
    EXPECT_EQ(mesh.report(0).restored, 0U) << "a neighbour has another stamp for the key";
  }
}

TEST(RetryKey, ADiskThatHasNeverHadARowWaitsForNobodyUnlessItReplacesAnother) {
  for (const bool replaces : {false, true}) {
    LogMesh mesh(4);
    LogMesh::Node& node = mesh.nodes[0];
    if (replaces) {
      node.key = test_key(100);
      mesh.install(LogMesh::authority().rotate(*mesh.roster, {{{0, node.key.public_key}}}));
    }
    node.cut_off = node.unstarted = true;
    mesh.wipe(0);
    EXPECT_EQ(mesh.stamp_batch(0, 0, 1)[0].in_doubt, replaces);
  }
}

/// Nothing tells it from the device of `WaitsOverTenMinutesWhileAnEmptyDiskHasMetNobody`.
/// Device 3 stops serving 5 and 6, which run on, and which 0 has never heard.
StampResult stamp_beside_former_partners(LogMesh& mesh) {
  mesh.stamp_many(0, 1, true);
  mesh.run(20 * kSecond);
  mesh.is_parted = [](DeviceId a, DeviceId b) { return std::min(a, b) == 3 && std::max(a, b) >= 5; };
  mesh.run(20 * kSecond);
  mesh.wipe(0);
  return mesh.stamp_batch(0, 1, 1)[0];
}

TEST(RetryKey, DISABLED_IsStampedInTheEndByANewDeviceThatIsAloneAndHasNoMark) {
  LogMesh mesh(4);
  mesh.nodes[0].cut_off = true;
  mesh.wipe(0);
  mesh.run(1000 * kSecond);
  EXPECT_EQ(mesh.stamp_batch(0, 0, 1)[0].error, "");

  LogMesh fall(8);
  fall.stamp_many(0, 1);
  fall.stop(1);
  fall.stop(2);
  fall.wipe(0);
  fall.run(1000 * kSecond);
  EXPECT_EQ(fall.stamp_batch(0, 0, 1)[0].error, "") << "beside two that are destroyed, and not revoked";

  LogMesh crowd(7, 1, {}, 3);
  EXPECT_EQ(stamp_beside_former_partners(crowd).error, "") << "beside a crowd that has changed its partners";
}

TEST(RetryKey, WaitsBesideACrowdOnlyUntilItForgetsItsFormerPartners) {
  LogMesh mesh(7, 1, {}, 3);
  stamp_beside_former_partners(mesh);
  mesh.run(720 * kSecond);
  EXPECT_EQ(mesh.stamp_batch(0, 1, 1)[0].error, "");
}

TEST(RetryKey, TheDiskHearsThatALossIsNotedOnlyOnceThatIsWritten) {
  LogMesh mesh(4);
  mesh.stamp_many(0, 1);
  LogMesh::Node& node = mesh.nodes[0];
  node.cut_off = node.full = true;
  mesh.start(0);
  node.losses = 1;
  mesh.run(40 * kSecond);
  EXPECT_EQ(node.losses_noted, 0U);
  node.full = false;
  mesh.run(40 * kSecond);
  EXPECT_EQ(node.losses_noted, 1U);
  mesh.start(0);
  expect_in_doubt(mesh.stamp_batch(0, 0, 1)[0]);
}

TEST(RetryKey, ANewOneDoesNotWaitOnASoundDiskNorForOneMissingNeighbour) {
  LogMesh mesh(30, 1, {}, 3);
  EXPECT_EQ(mesh.stamp_batch(10, 0, 1)[0].copies, 3) << "at the first start";
  mesh.stop(11);
  mesh.wipe(10);
  EXPECT_EQ(mesh.stamp_batch(10, 1, 1)[0].copies, 3);
  mesh.nodes[10].cut_off = true;
  mesh.start(10);
  EXPECT_EQ(mesh.stamp_batch(10, 2, 1)[0].copies, 1);
}

TEST(RetryKey, ComesBackFromVehicles) {
  LogMesh mesh(6, 1, {}, kMaxDevices, {1, 2});
  for (const DeviceId device : {3U, 4U, 5U}) mesh.nodes[device].cut_off = true;
  mesh.run(100 * kSecond);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 5, true);
  for (LogMesh::Node& node : mesh.nodes) node.cut_off = false;
  mesh.run(20 * kSecond);
  mesh.wipe(0);
  expect_first_stamps(mesh, issued);
}

TEST(RetryKey, GetsTheIdThatItWasToldAfterAFullDiskAndARestartOutOfReach) {
  LogMesh mesh(4);
  mesh.stamp_many(0, 1);
  mesh.nodes[0].capacity = 0;
  const StampResult first = mesh.stamp_batch(0, 0, 1)[0];
  EXPECT_TRUE(first.in_doubt);
  mesh.run(10 * kSecond);
  mesh.nodes[0].cut_off = true;
  mesh.nodes[0].capacity.reset();
  mesh.start(0);
  expect_in_doubt(mesh.stamp_batch(0, 0, 1)[0]);
  mesh.nodes[0].cut_off = false;
  EXPECT_EQ(mesh.stamp_batch(0, 0, 1)[0].id, first.id);
}

TEST(RetryKey, OutlastsRowsThatARunningDiskLoses) {
  for (const bool entries_too : {false, true}) {
    LogMesh mesh(4);
    const std::vector<StampResult> issued = mesh.stamp_many(0, 60, true);
    mesh.nodes[0].cut_off = entries_too;
    mesh.salvage(0, [&](ByteView key) {
      return (is_of(Table::retries, key) && key[1] % 2 == 0) || (entries_too && is_of(Table::entries, key));
    });
    if (entries_too) expect_in_doubt(mesh.stamp_batch(0, 0, 1)[0]);
    mesh.nodes[0].cut_off = false;
    mesh.run(entries_too ? 10 * kSecond : 0);
    expect_first_stamps(mesh, issued);
    EXPECT_EQ(mesh.stamp_batch(0, 999, 1)[0].copies, 3);
  }
}

TEST(RetryKey, OfAnErasedEntryComesBackFromAHolderIfItsRowIsLost) {
  LogMesh mesh(5, 1, {3, 4});
  mesh.nodes[0].limits.own_bytes = 1;
  mesh.start(0);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 10, true);
  mesh.run(200 * kSecond);
  ASSERT_EQ(mesh.on_disk(0, issued), 0U);
  mesh.salvage(0, [](ByteView key) { return is_of(Table::retries, key); });
  const std::vector<StampResult> again = mesh.stamp_batch(0, 0, 10);
  for (std::size_t i = 0; i < issued.size(); ++i) EXPECT_EQ(again[i].id, issued[i].id) << again[i].error;
  mesh.run(200 * kSecond);
  EXPECT_EQ(mesh.on_disk(0, issued), 0U);
}

TEST(RetryKey, ANewOneDoesNotWaitForErasedEntriesThatTheHoldersHaveLostToo) {
  LogMesh mesh(5, 1, {3, 4});
  mesh.nodes[0].limits.own_bytes = 1;
  mesh.start(0);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 10, true);
  mesh.run(200 * kSecond);
  ASSERT_EQ(mesh.on_disk(0, issued), 0U);
  mesh.stop(0);
  for (DeviceId device = 1; device < 5; ++device) mesh.wipe(device);
  mesh.start(0);
  mesh.salvage(0, [](ByteView key) { return is_of(Table::retries, key); });
  EXPECT_EQ(mesh.stamp_batch(0, 99, 1)[0].error, "");
}

TEST(RetryKey, ARowThatCannotBeDecodedIsWrittenAgain) {
  LogMesh mesh(4);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 3, true);
  mesh.nodes[0].disk.rows.lower_bound(memory_key(table_key(Table::retries)))->second = {1};
  expect_first_stamps(mesh, issued);
}

TEST(RetryKey, ABatchThatIsRetriedAfterARestartIsCopiedOnce) {
  LogMesh mesh(4);
  const std::vector<StampResult> issued = mesh.stamp_batch(0, 0, 512);
  const std::size_t first_time = std::exchange(mesh.nodes[0].sent_bytes, 0);
  mesh.start(0);
  expect_first_stamps(mesh, issued);
  EXPECT_LT(mesh.nodes[0].sent_bytes, 3 * first_time);
}

TEST(RetryKey, RepeatsThatWaitTogetherAreAnsweredTogether) {
  LogMesh mesh(4);
  mesh.nodes[0].jammed = true;
  std::uint64_t last = 0;
  for (int repeat = 0; repeat < 6; ++repeat) {
    last = mesh.stamp(0, RetryKey{1});
    mesh.run(3 * kSecond);
  }
  mesh.run(3 * kSecond);
  EXPECT_TRUE(mesh.results[last].in_doubt);
}

TEST(Refusal, IsNotGivenByGetForAStampThatIsHeldUpOrMayComeBack) {
  LogMesh mesh(4);
  const StampResult issued = mesh.await(mesh.stamp(0));
  mesh.nodes[0].full = true;
  expect_in_doubt(mesh.get(0, mesh.await(mesh.stamp(0)).id));
  mesh.nodes[0].cut_off = true;
  mesh.wipe(0);
  expect_in_doubt(mesh.get(0, issued.id));
}

TEST(Refusal, IsNeverGivenForAnEventThatIsLogged) {
  LogMesh mesh(4);
  for (LogMesh::Node& node : mesh.nodes) node.air.byte_time = 80 * kMicrosecond;
  const std::vector<StampResult> issued = mesh.stamp_many(0, 1, true);
  for (int i = 0; i < 1000; ++i) mesh.stamp(0);
  const std::vector<StampResult> answers = mesh.stamp_batch(0, 0, 2);
  EXPECT_EQ(answers[0].id, issued[0].id) << answers[0].error;
  EXPECT_THAT(answers[1].error, HasSubstr("faster than they can be copied"));
  EXPECT_FALSE(answers[1].in_doubt);

  mesh.run(60 * kSecond);
  mesh.nodes[0].unreadable = true;
  expect_in_doubt(mesh.stamp_batch(0, 0, 1)[0]);
  mesh.nodes[0].unreadable = false;
  mesh.run(10 * kSecond);
  LogMesh::Node& node = mesh.nodes[0];
  EXPECT_TRUE(node.log->acknowledge(LogMesh::acknowledgement({0, node.boot}, 1, 4), node.now()).value);
  mesh.run(kSecond);
  const StampResult erased = mesh.stamp_batch(0, 0, 1)[0];
  EXPECT_TRUE(erased.in_doubt && erased.id == issued[0].id) << erased.error;
}

TEST(Refusal, IsNotGivenForABurstWhenNoNeighbourAnswers) {
  LogMesh mesh(6);
  for (DeviceId device = 1; device < 6; ++device) mesh.stop(device);
  mesh.stamp(0);
  mesh.run(5 * kSecond);
  for (const StampResult& result : mesh.stamp_batch(0, 0, 200)) ASSERT_EQ(result.copies, 1) << result.error;
}

TEST(Refusal, IsNotGivenForAKeyThatComesWithAnotherLabel) {
  LogMesh mesh(3);
  LogMesh::Node& node = mesh.nodes[0];
  for (const std::uint64_t ticket : {101U, 102U})
    node.log->stamp({ticket, {}, node.counter(), RetryKey{1}, std::nullopt, std::to_string(ticket)},
                    node.now());
  EXPECT_EQ(mesh.await(101).error, "");
  const StampResult second = mesh.await(102);
  EXPECT_THAT(second.error, HasSubstr("another label"));
  EXPECT_TRUE(second.in_doubt);
}

TEST(Refusal, ThatComesWithTheRequestIsGivenOnlyForAKeyThatIsUnused) {
  LogMesh mesh(3);
  LogMesh::Node& node = mesh.nodes[0];
  const std::vector<StampResult> issued = mesh.stamp_many(0, 2, true);
  EXPECT_TRUE(node.log->acknowledge(LogMesh::acknowledgement({0, node.boot}, 1, 3), node.now()).value);
  mesh.run(kSecond);
  const auto ask = [&](int number) {
    const RetryKey key = LogMesh::nth_key(number);
    node.log->stamp({++mesh.last_ticket, sha256(key), node.counter(), key, {}, "", "revoked"}, node.now());
    return mesh.await(mesh.last_ticket);
  };
  EXPECT_TRUE(ask(0).settled);
  EXPECT_EQ(ask(1).record, issued[1].record);
  EXPECT_EQ(ask(2).error, "revoked");
  EXPECT_FALSE(ask(2).in_doubt);
}

}  // namespace
}  // namespace meshtime
