// A part of a mine is sealed for days. Every limit and disk is a 2,048th of its real size, and so is the cut.
#include <gmock/gmock.h>

#include "device/log/exchange/scrubber.h"
#include "device/log/store/log_state.h"
#include "device/log/test_mesh.h"

namespace meshtime {
namespace {

constexpr std::uint64_t kScale = 2048;
constexpr std::uint64_t kGibibyte = (std::uint64_t{1} << 30U) / kScale;
constexpr int kStampsInAnHour = 36'000 / kScale + 1;
constexpr DeviceId kBusy = 2;

/// Devices 0 and 1 are gateways, and the last is a vehicle. The rest stamp, and are sealed together.
class Refuge : public LogMesh {
 public:
  Refuge(std::uint64_t seed, DeviceId neighbours, std::uint64_t disk_bytes)
      : LogMesh(kBusy + neighbours + 2, seed, {0, 1}, kMaxDevices, {kBusy + neighbours + 1}),
        vehicle_(kBusy + neighbours + 1) {
    const CopyLimits real;
    for (Node& node : nodes) {
      node.limits = {real.bytes_per_issuer / kScale, real.bytes / kScale, real.own_bytes / kScale,
                     real.calm_bytes_per_issuer / kScale, real.calm_bytes / kScale};
      node.capacity = node.device == kBusy ? 16 * kGibibyte : disk_bytes;
      start(node.device);
    }
    is_parted = [this](DeviceId one, DeviceId other) {
      const auto [outer, inner] = std::minmax(one, other);
      return outer < kBusy && (sealed ? inner >= kBusy : inner == kBusy);
    };
    nodes[vehicle_].cut_off = true;
    run(60 * kSecond);
  }

  /// Its holders are then as full of archived copies as they ever get.
  void work_in_calm() {
    stamp_many(kBusy, 30 * kStampsInAnHour);
    run(120 * kSecond);
  }

  /// Each hour has an alarm, and some a fault.
  void stay_sealed(int hours, bool with_faults) {
    sealed = true;
    for (int hour = 0; hour < hours; ++hour) {
      if (with_faults && random.below(6) == 0) draw_a_fault();
      for (StampResult& one : stamp_many(kBusy, kStampsInAnHour)) issued.push_back(std::move(one));
      issued.push_back(alarm(kBusy).first);
      EXPECT_EQ(issued.back().copies, 3) << "the alarm of hour " << hour << ": " << issued.back().error;
      sent.clear();
      run(30 * kSecond);
    }
    for (Node& node : nodes) node.keeps_no_copies = false;
    // The holder's next check of its disk finds what it has not kept.
    run(3600 * kSecond);
  }

  bool sealed = false;
  std::vector<StampResult> issued;

 private:
  void draw_a_fault() {
    for (Node& node : nodes) node.keeps_no_copies = false;
    const std::int64_t kind = random.below(3);
    if (kind == 0) start(kBusy + static_cast<DeviceId>(random.below(vehicle_ - kBusy)));
    if (kind == 1) nodes[kBusy + 1].keeps_no_copies = true;
    if (kind == 2) nodes[vehicle_].cut_off = !nodes[vehicle_].cut_off;
    run(15 * kSecond);
  }

  DeviceId vehicle_;
};

class LongCut : public testing::TestWithParam<std::uint64_t> {};

TEST_P(LongCut, TwoNeighboursWithLargeDisksHold96HoursThroughFaults) {
  Refuge mine(GetParam(), 2, 16 * kGibibyte);
  mine.work_in_calm();
  mine.stay_sealed(96, true);
  EXPECT_GE(mine.fewest_disks(mine.issued), 3);
  mine.sealed = false;
  mine.run(300 * kSecond);
  EXPECT_EQ(mine.archived(0, mine.issued), mine.issued.size());
  EXPECT_EQ(mine.report(kBusy).exposed, 0U);
}

TEST_P(LongCut, ThreeNeighboursFillTogether) {
  Refuge mine(GetParam(), 3, 4 * kGibibyte);
  mine.stay_sealed(58, false);
  EXPECT_GE(mine.fewest_disks(mine.issued), 3);
  std::uint64_t lent = 0;
  for (DeviceId holder = kBusy + 1; holder <= kBusy + 3; ++holder) lent += mine.report(holder).copy_bytes;
  EXPECT_GT(lent, 5 * mine.nodes[kBusy].limits.bytes_per_issuer / 2) << "two alone would have done";
}

INSTANTIATE_TEST_SUITE_P(Seeds, LongCut, testing::Values(1, 2, 3));

/// Each stamp carries as much data as one may. Returns the first that is refused, or else the last.
StampResult stamp_heavily(LogMesh& mesh, DeviceId device, int entries) {
  StampResult last;
  for (LogMesh::Node& node = mesh.nodes[device]; entries > 0 && last.error.empty(); --entries) {
    for (int i = 0; i < 32; ++i)
      node.log->stamp({.ticket = ++mesh.last_ticket, .at = node.counter(), .data = Bytes(256, 7)},
                      node.now());
    last = mesh.await(mesh.last_ticket);
    mesh.results.clear();
    mesh.sent.clear();
  }
  return last;
}

TEST(Room, ADiskIsNotLeftFullOfArchivedCopies) {
  constexpr std::uint64_t kDisk = 48 << 20;
  LogMesh mesh(5, 1, {3, 4});
  mesh.is_parted = [](DeviceId a, DeviceId b) { return std::min(a, b) == 0 && a + b > 2; };
  mesh.nodes[1].capacity = kDisk;
  mesh.run(30 * kSecond);
  while (mesh.report(0).own_bytes < kDisk * 2 / 3) ASSERT_EQ(stamp_heavily(mesh, 0, 100).error, "");
  mesh.run(300 * kSecond);
  EXPECT_LT(mesh.nodes[1].disk.bytes(), kDisk / 2);
  EXPECT_GT(mesh.nodes[1].disk.bytes(), kDisk / 4) << "it erases more than it need";
}

TEST(Room, TheLastOfADevicesOwnDiskIsForItsAlarms) {
  LogMesh mesh(1);
  mesh.nodes[0].capacity = 36 << 20;
  EXPECT_THAT(stamp_heavily(mesh, 0, 100'000).error, testing::HasSubstr("kept for alarms"));
  for (int i = 0; i < 200; ++i) ASSERT_EQ(mesh.alarm(0).first.error, "") << i;
  mesh.nodes[0].capacity = 64 << 20;
  mesh.alarm(0);
  EXPECT_EQ(mesh.await(mesh.stamp(0)).error, "");
}

TEST(Room, ReadingsLeaveSomeForAlarmsOnADiskThatCopiesHaveFilled) {
  for (const std::size_t mebibytes : {6U, 24U}) {
    LogMesh mesh(2);
    mesh.nodes[1].capacity = mebibytes << 20U;
    while (mesh.report(1).declined == 0) ASSERT_EQ(stamp_heavily(mesh, 0, 10).error, "");
    EXPECT_THAT(stamp_heavily(mesh, 1, 100'000).error, testing::HasSubstr("kept for alarms"));
    for (int i = 0; i < 20; ++i) {
      ASSERT_EQ(mesh.alarm(0).first.copies, 2) << i;
      ASSERT_EQ(mesh.alarm(1).first.error, "") << i;
    }
  }
}

TEST(Room, AStuckNeighboursAlarmsLeaveSomeForReadingsAndForOthersAlarms) {
  LogMesh mesh(3);
  mesh.nodes[1].capacity = 4 << 20;
  for (int left = 100'000; left > 0 && mesh.alarm(0).first.copies == 3; --left) mesh.sent.clear();
  EXPECT_EQ(stamp_heavily(mesh, 1, 20).error, "");
  EXPECT_EQ(mesh.alarm(2).first.copies, 3);
}

TEST(Room, RestartsDoNotRenewAStuckNeighboursShareButRoomDoes) {
  LogMesh mesh(3);
  mesh.nodes[1].capacity = 4 << 20;
  for (int start = 0; start < 30; ++start) {
    for (int left = 100'000; left > 0 && mesh.alarm(0).first.copies == 3; --left) mesh.sent.clear();
    mesh.start(1);
    mesh.run(20 * kSecond);
  }
  EXPECT_EQ(stamp_heavily(mesh, 1, 20).error, "");
  EXPECT_EQ(mesh.alarm(2).first.copies, 3);
  const auto squeezed_in = [&] {
    std::uint64_t bytes = 0;
    for (const auto& [key, value] : mesh.nodes[1].disk.rows) {
      if (bytes_of(key)[0] == static_cast<std::uint8_t>(Table::index))
        bytes += decode_log_state(value).value().squeezed_in;
    }
    return bytes;
  };
  EXPECT_GT(squeezed_in(), 0U);
  mesh.nodes[1].capacity = 64 << 20;
  mesh.stamp_many(1, 1);
  mesh.run(LogMesh::kUntilAllIsWritten);
  EXPECT_EQ(squeezed_in(), 0U);
}

TEST(Room, AFailingDiskIsCalledFullOnlyIfItHasNone) {
  for (const std::size_t capacity : {1U, 1U << 30U}) {
    LogMesh mesh(3);
    mesh.nodes[1].capacity = capacity;
    mesh.nodes[1].full = true;
    EXPECT_EQ(mesh.stamp_many(0, 3).back().copies, 2);
    EXPECT_EQ(mesh.report(0).full_neighbours.size(), capacity == 1 ? 1U : 0U);
    EXPECT_EQ(mesh.report(1).declining, capacity == 1);
  }
}

TEST(Room, AHolderSaysWhenItWillBeFull) {
  LogMesh mesh(3);
  mesh.nodes[1].limits.bytes_per_issuer = 1'500'000;
  mesh.start(1);
  EXPECT_FALSE(mesh.report(1).room_lasts) << "it has no rate yet";
  mesh.stamp_many(0, 700);
  const Nanos foretold = mesh.report(1).room_lasts.value_or(0);
  const Nanos began = mesh.now;
  while (mesh.report(1).declined == 0) mesh.stamp_many(0, 1);
  EXPECT_THAT(foretold, testing::AllOf(testing::Gt((mesh.now - began) * 9 / 10),
                                       testing::Lt((mesh.now - began) * 11 / 10)));
}

TEST(Room, OnlyAHolderThatIsShortOfItTellsTheGateway) {
  LogMesh mesh(3, 1, {2});
  mesh.nodes[1].limits.bytes_per_issuer = 2'000'000;
  mesh.start(1);
  for (int minute = 0; minute < 65; ++minute) {
    mesh.stamp(0);
    mesh.run(60 * kSecond);
  }
  const std::vector<HeardDevice> heard = mesh.nodes[2].log->mine_report(mesh.nodes[2].now()).value().devices;
  ASSERT_EQ(heard.size(), 3U);
  const Nanos own_word = mesh.report(1).room_lasts.value_or(0);
  for (const HeardDevice& one : heard) {
    ASSERT_EQ(one.health.room_lasts.has_value(), one.device == 1);
    if (one.device != 1) continue;
    EXPECT_THAT(*one.health.room_lasts,
                testing::AllOf(testing::Gt(own_word * 8 / 10), testing::Lt(own_word * 11 / 10)));
  }
}

TEST(Backlog, ADeviceSaysWhenItWillHaveDrained) {
  LogMesh mesh(4, 1, {3});
  mesh.nodes[3].cut_off = true;
  mesh.stamp_many(0, 1500);
  mesh.run(60 * kSecond);
  EXPECT_FALSE(mesh.report(0).drains_in) << "it does not shrink";
  // The gateway takes a kilobyte a second.
  mesh.nodes[3].cut_off = false;
  mesh.nodes[3].on_packet = [&](Bytes& body) {
    mesh.nodes[3].busy_until = mesh.now + static_cast<Nanos>(body.size()) * kMillisecond;
    return true;
  };
  const auto backlog = [&] { return mesh.nodes[0].log->uplink_report().backlog; };
  while (backlog() > 750) mesh.run(kSecond);
  const Nanos foretold = mesh.report(0).drains_in.value_or(0);
  const Nanos began = mesh.now;
  while (backlog() > 0) mesh.run(kSecond);
  EXPECT_THAT(foretold, testing::AllOf(testing::Gt((mesh.now - began) * 2 / 3),
                                       testing::Lt((mesh.now - began) * 3 / 2)));
  mesh.run(60 * kSecond);
  EXPECT_FALSE(mesh.report(0).drains_in);
}

/// A lone device with an entry for each of so many stamps.
void fill(LogMesh& mesh, std::uint64_t entries) {
  while (mesh.report(0).entries < entries) mesh.await(mesh.stamp(0));
  mesh.results.clear();
}

TEST(LargeStore, ItsCheckGoesOnWhereAStopCutItShort) {
  constexpr Seq kEntries = Scrubber::kEntriesPerMark * 3 / 2;
  LogMesh mesh(1);
  fill(mesh, kEntries);
  const LogId log{0, mesh.nodes[0].boot};
  mesh.nodes[0].disk.rows.at(memory_key(entry_key(log, kEntries - 2))).at(60) ^= 1U;
  mesh.nodes[0].on_battery = true;
  // Each start lasts for four fifths of a pass.
  for (int start = 0; start < 2; ++start) {
    EXPECT_EQ(mesh.report(0).damaged, 0U);
    mesh.start(0);
    mesh.run(Nanos{kEntries} * 400 * kMillisecond);
  }
  EXPECT_EQ(mesh.report(0).damaged, 1U);
  mesh.nodes[0].disk.rows.at(memory_key(entry_key(log, 1))).at(60) ^= 1U;
  mesh.start(0);
  mesh.run(60 * kSecond);
  EXPECT_EQ(mesh.report(0).damaged, 2U) << "the next pass begins at the first entry";
}

TEST(LargeStore, AStartReadsOnlyTheEntriesThatItsIndexLacks) {
  LogMesh mesh(1);
  fill(mesh, 9000);
  const LogId log{0, mesh.nodes[0].boot};
  const std::string index = memory_key(log_key(Table::index, log));
  const Bytes old = mesh.nodes[0].disk.rows.at(index);
  const std::vector<StampResult> issued = mesh.stamp_many(0, 300, true);
  const std::uint64_t bytes = mesh.report(0).own_bytes;
  mesh.nodes[0].disk.rows.at(index) = old;
  mesh.start(0);
  // A read takes a tenth of a millisecond, and gives 512 rows.
  mesh.run(1500 * kMicrosecond);
  EXPECT_THAT(mesh.report(0).own_bytes, testing::AllOf(testing::Gt(bytes * 98 / 100), testing::Le(bytes)));
  mesh.run(5 * kSecond);
  EXPECT_EQ(mesh.get(0, issued.back().id).record, issued.back().record);
  EXPECT_EQ(mesh.stamp_batch(0, 299, 1)[0].id, issued.back().id);
}

}  // namespace
}  // namespace meshtime
