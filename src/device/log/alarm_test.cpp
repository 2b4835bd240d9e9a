// Alarms that have had to wait, and when they are called delivered.
#include <gmock/gmock.h>

#include "device/log/test_mesh.h"

namespace meshtime {
namespace {

constexpr Nanos kAlarmWithin = 30 * kSecond;

StampResult raise(LogMesh& mesh, DeviceId device, std::size_t bytes = 8) {
  LogMesh::Node& node = mesh.nodes[device];
  Bytes reading(bytes);
  for (std::uint8_t& byte : reading) byte = static_cast<std::uint8_t>(mesh.random.next());
  node.log->stamp({.ticket = ++mesh.last_ticket, .at = node.counter(), .data = reading, .urgent = true},
                  node.now());
  return mesh.await(mesh.last_ticket);
}

/// Within the ration, with an ordinary stamp after each.
std::vector<StampResult> raise_many(LogMesh& mesh, DeviceId device, int count, std::size_t bytes = 8) {
  std::vector<StampResult> alarms;
  for (; count > 0; --count) {
    alarms.push_back(raise(mesh, device, bytes));
    mesh.await(mesh.stamp(device));
    mesh.run(kUrgentEvery);
  }
  return alarms;
}

bool is_delivered(LogMesh& mesh, const StampResult& stamp) {
  return mesh.get(parse_stamp_id(stamp.id).value_or(StampId{}).log.device, stamp.id).delivered == true;
}

/// A row of twelve on a slow radio. Its two gateways have no cable between them.
class TwoEnds : public LogMesh {
 public:
  static constexpr DeviceId kSensor = 4, kFar = 11;

  explicit TwoEnds(std::uint64_t seed) : LogMesh(kFar + 1, seed, {0, kFar}, 2) {
    for (Node& node : nodes) node.air.byte_time = 8 * kMicrosecond;
    nodes[0].cabled = false;
    run(50 * kSecond + random.below(kHealthPeriod));
  }
  void seal_in() {
    is_parted = [](DeviceId a, DeviceId b) { return (a > 1 && a < 8) != (b > 1 && b < 8); };
  }
};

TEST(WaitingAlarms, AllArriveSoonAfterAWayOpens) {
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    TwoEnds mesh(seed);
    mesh.seal_in();
    std::vector<StampResult> alarms;
    while (alarms.size() < 60) {
      alarms.push_back(raise_many(mesh, TwoEnds::kSensor, 1, 256)[0]);
      mesh.stamp_many(TwoEnds::kSensor, 20);
    }
    for (LogMesh::Node& node : mesh.nodes) node.air.byte_time = 32 * kMicrosecond;
    mesh.is_parted = {};
    mesh.run(kAlarmWithin);
    EXPECT_EQ(mesh.archived(0, alarms), alarms.size()) << seed;
    EXPECT_EQ(mesh.archived(TwoEnds::kFar, alarms), alarms.size()) << seed;
  }
}

TEST(WaitingAlarms, AreCalledDeliveredOnlyOnceBothSoundGatewaysHaveThem) {
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    TwoEnds mesh(seed);
    mesh.seal_in();
    std::vector<StampResult> alarms =
        raise_many(mesh, TwoEnds::kSensor, static_cast<int>(seed * seed / 4 + 1));
    mesh.is_parted = {};
    for (const Nanos end = mesh.now + 2 * kAlarmWithin; !alarms.empty() && mesh.now < end;) {
      mesh.run(kSecond / 20);
      if (!is_delivered(mesh, alarms.back())) continue;
      ASSERT_EQ(mesh.archived(0, {alarms.back()}) + mesh.archived(TwoEnds::kFar, {alarms.back()}), 2U)
          << seed;
      alarms.pop_back();
    }
    EXPECT_EQ(alarms.size(), 0U) << seed;
  }
}

TEST(WaitingAlarms, AreCalledDeliveredInSecondsIfTheSecondGatewayIsDead) {
  for (const DeviceId dead : {0U, TwoEnds::kFar}) {
    TwoEnds mesh(1);
    mesh.stop(dead);
    const StampResult alarm = raise(mesh, TwoEnds::kSensor);
    mesh.run(8 * kSecond);
    EXPECT_TRUE(is_delivered(mesh, alarm)) << dead;
  }
}

TEST(WaitingAlarms, GoSoonAfterAWayOpensThoughNothingTellsOfThat) {
  for (Nanos shut_for = 60 * kSecond; shut_for < 200 * kSecond; shut_for += 7 * kSecond) {
    LogMesh mesh(6, 1, {0}, 2);
    mesh.run(50 * kSecond);
    mesh.nodes[0].on_packet = [](Bytes&) { return false; };
    const StampResult alarm = raise(mesh, 5);
    mesh.run(shut_for);
    mesh.nodes[0].on_packet = {};
    mesh.run(12 * kSecond);
    EXPECT_EQ(mesh.archived(0, {alarm}), 1U) << shut_for / kSecond;
  }
}

TEST(WaitingAlarms, AreNotHeldUpByABatchThatNeverArrives) {
  LogMesh mesh(6, 1, {0}, 2);
  mesh.run(50 * kSecond);
  mesh.nodes[0].on_packet = [](Bytes&) { return false; };
  const std::vector<StampResult> alarms = raise_many(mesh, 5, 40, 256);
  mesh.run(kAlarmWithin);
  mesh.nodes[0].on_packet = [first = alarms[0].data.value_or(Bytes())](Bytes& message) {
    return as_text(message).find(as_text(first)) == std::string_view::npos;
  };
  mesh.run(kAlarmWithin);
  EXPECT_EQ(mesh.archived(0, {alarms.begin() + 20, alarms.end()}), 20U);
}

/// As if the row had not been saved since, which a long one seldom is.
class SavedIndex {
 public:
  SavedIndex(LogMesh& mesh, DeviceId device)
      : mesh_(mesh), device_(device), rows_(mesh.nodes[device].disk.read(all())) {}
  void crash() const {
    for (const Row& row : rows_) mesh_.nodes[device_].disk.put(row);
    mesh_.start(device_);
  }

 private:
  static KeyRange all() { return keys_under(table_key(Table::index), 100); }

  LogMesh& mesh_;
  DeviceId device_;
  std::vector<Row> rows_;
};

TEST(AfterACrash, AnAlarmThatTheIndexLacksIsStillOne) {
  for (const bool issuer_is_buried : {false, true}) {
    TwoEnds mesh(1);
    mesh.stamp_many(TwoEnds::kSensor, 3);
    mesh.seal_in();
    mesh.run(LogMesh::kUntilAllIsWritten);
    std::vector<SavedIndex> indexes;
    for (DeviceId device = 2; device < 8; ++device) indexes.emplace_back(mesh, device);
    const StampResult alarm = raise(mesh, TwoEnds::kSensor);
    for (const SavedIndex& index : indexes) index.crash();
    if (issuer_is_buried) mesh.stop(TwoEnds::kSensor);
    mesh.is_parted = {};
    mesh.run(kAlarmWithin);
    EXPECT_EQ(mesh.archived(0, {alarm}) + mesh.archived(TwoEnds::kFar, {alarm}), 2U) << issuer_is_buried;
  }
}

TEST(AfterACrash, OnlyTheEntriesThatTheIndexLacksAreReadForTheirKeys) {
  LogMesh mesh(3);
  mesh.stamp_many(0, 200, true);
  const SavedIndex index(mesh, 0);
  const StampResult last = mesh.await(mesh.stamp(0, LogMesh::nth_key(200)));
  const std::size_t syncs = mesh.nodes[0].syncs;
  index.crash();
  mesh.run(5 * kSecond);
  EXPECT_LT(mesh.nodes[0].syncs - syncs, 20U);
  EXPECT_EQ(mesh.await(mesh.stamp(0, LogMesh::nth_key(200))).id, last.id);
}

TEST(AfterACrash, TheKeysOfThoseEntriesDoNotHideTheLossOfAnOlderOne) {
  LogMesh mesh(1);
  const StampResult first = mesh.await(mesh.stamp(0, LogMesh::nth_key(0)));
  const std::vector<Row> its_key = mesh.nodes[0].disk.read(keys_under(table_key(Table::retries), 1));
  const SavedIndex index(mesh, 0);
  mesh.await(mesh.stamp(0, LogMesh::nth_key(1)));
  mesh.nodes[0].disk.rows.erase(memory_key(its_key.at(0).key));
  index.crash();
  EXPECT_EQ(mesh.await(mesh.stamp(0, LogMesh::nth_key(0))).id, first.id);
}

TEST(AfterACrash, AStuckSensorsAlarmsStillGoAheadOfNothing) {
  LogMesh mesh(4, 1, {0});
  mesh.nodes[0].cut_off = true;
  for (int turn = 0; turn < 200; ++turn) raise(mesh, 3, 256);
  mesh.run(LogMesh::kUntilAllIsWritten);
  mesh.start(3);
  mesh.sent.clear();
  mesh.nodes[0].cut_off = false;
  mesh.run(kClearWithin);
  std::map<Priority, std::size_t> bytes;
  for (const auto& [from, parcel] : mesh.sent) bytes[parcel.priority] += from == 3 ? parcel.body.size() : 0;
  EXPECT_EQ(mesh.nodes[3].log->uplink_report().backlog, 0U);
  EXPECT_LT(bytes[Priority::alarms], bytes[Priority::exposed] / 4);
}

TEST(Delivery, AVehicleLearnsOfItInSecondsIfAClientWaits) {
  LogMesh mesh(7, 1, {0, 1}, 3, {6});
  mesh.run(50 * kSecond);
  for (int turn = 0; turn < 3; ++turn) {
    const StampResult stamp = mesh.await(mesh.stamp(6));
    int seconds_late = 0;
    for (; !is_delivered(mesh, stamp) && seconds_late < 60; mesh.run(kSecond))
      seconds_late += static_cast<int>(mesh.archived(0, {stamp}) | mesh.archived(1, {stamp}));
    EXPECT_LE(seconds_late, 3) << turn;
  }
}

}  // namespace
}  // namespace meshtime
