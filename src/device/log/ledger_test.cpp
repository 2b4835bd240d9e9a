// Nothing is counted, erased or left unsent on a word that is out of date.
#include <gtest/gtest.h>

#include "device/log/copies/ledger.h"
#include "device/log/test_mesh.h"

namespace meshtime {
namespace {

/// Whether the disks and archives that run would keep a stamp through any fall, if one gateway lies.
bool is_really_clear(const LogMesh& mesh, const StampResult& issued) {
  int archives = 0;
  for (const LogMesh::Node& node : mesh.nodes)
    archives += node.log && mesh.archived(node.device, {issued}) > 0;
  std::vector<DeviceId> holders = mesh.holders_of(issued);
  std::erase_if(holders, [&](DeviceId device) { return !mesh.nodes[device].log; });
  return archives > 1 || holders.back() - holders.front() >= kDevicesInAFall;
}

class DrawnLosses : public testing::TestWithParam<std::uint64_t> {};

TEST_P(DrawnLosses, OfGatewaysNeverMakeAStampFalselyClearAndAreMadeUpFor) {
  Random draw(GetParam());
  const std::vector<DeviceId> gateways{0, 14, 31};
  LogMesh mesh(32, GetParam(), {gateways.begin(), gateways.end()}, 3);
  mesh.survey();
  mesh.loss = 0.1;
  for (const DeviceId gateway : gateways) mesh.nodes[gateway].cabled = draw.unit() < 0.7;
  mesh.run(kClearWithin);
  const auto issuer = static_cast<DeviceId>(1 + draw.below(5));
  std::vector<StampResult> issued;
  for (int turn = 0; turn < 5; ++turn) {
    issued.push_back(mesh.await(mesh.stamp(issuer)));
    mesh.run(draw.below(2 * kClearWithin));
    const DeviceId gateway = gateways[static_cast<std::size_t>(draw.below(3))];
    mesh.nodes[gateway].archive = {};
    mesh.nodes[gateway].tallies.clear();
    mesh.nodes[gateway].disk = {};
    mesh.stop(gateway);
    mesh.run(kClearWithin / 2);
    for (const StampResult& one : issued)
      EXPECT_TRUE(mesh.get(issuer, one.id).clear != true || is_really_clear(mesh, one)) << turn;
    mesh.run(Ledger::kWordLasts - kClearWithin / 2);
    for (const StampResult& one : issued)
      EXPECT_TRUE(mesh.report(issuer).exposed > 0 || is_really_clear(mesh, one)) << turn;
    mesh.run(2 * kClearWithin);
    for (const StampResult& one : issued) EXPECT_TRUE(is_really_clear(mesh, one)) << turn;
    mesh.start(gateway);
    mesh.run(kClearWithin);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, DrawnLosses, testing::Range<std::uint64_t>(1, 9));

TEST(OldWord, OfAGatewayThatIsOnlyHeardOfByCableLastsWhileTheCableDoes) {
  LogMesh mesh(26, 1, {0, 25}, 3);
  mesh.is_parted = [](DeviceId a, DeviceId b) { return (a < 8) != (b < 8); };
  mesh.run(5 * kClearWithin);
  mesh.await(mesh.stamp(3));
  mesh.run(kClearWithin);
  for (int second = 0; second < 600; ++second, mesh.run(kSecond))
    ASSERT_EQ(mesh.report(3).exposed, 0U) << second;
  mesh.stop(25);
  mesh.run(kClearWithin + 10 * kSecond);
  EXPECT_EQ(mesh.report(3).exposed, 1U);
}

// No far copy is possible on this side of the cut. A gateway with much to make up takes a while over it.
TEST(OneArchivesWord, IsSoonJoinedByThatOfAnotherWhichTheCableHasFilled) {
  LogMesh mesh(26, 1, {0, 7}, 3);
  mesh.is_parted = [](DeviceId a, DeviceId b) { return (a < 8) != (b < 8); };
  mesh.stop(0);
  mesh.run(2 * kClearWithin);
  const StampResult issued = mesh.await(mesh.stamp(5));
  mesh.run(kClearWithin / 2);
  mesh.nodes[0].refuses = 5;
  mesh.start(0);
  mesh.run(kClearWithin);
  ASSERT_EQ(mesh.report(5).exposed, 1U);
  ASSERT_FALSE(is_really_clear(mesh, issued));
  mesh.nodes[0].archive = mesh.nodes[7].archive;
  mesh.nodes[0].tallies = mesh.nodes[7].tallies;
  mesh.run(kClearWithin);
  EXPECT_EQ(mesh.report(5).exposed, 0U);
}

// With one gateway, a far copy of what its archive has rests for many times as long as the last one queued.
TEST(FarDebt, OfArchivedStampsIsPaidSoonAfterSlowAirHasCleared) {
  LogMesh mesh(30, 1, {0}, 3);
  mesh.survey();
  mesh.run(kClearWithin);
  const auto set_relays = [&](Nanos byte_time) {
    for (DeviceId device = 10; device < 20; ++device) mesh.nodes[device].air.byte_time = byte_time;
  };
  set_relays(kMillisecond / 2);
  mesh.stamp_many(2, 10);
  mesh.run(kClearWithin / 2);
  set_relays(kMicrosecond);
  mesh.stamp_many(2, 100);
  ASSERT_GT(mesh.report(2).exposed, 0U);
  mesh.run(2 * kClearWithin);
  EXPECT_EQ(mesh.report(2).exposed, 0U);
}

TEST(FarDebt, DISABLED_OfArchivedStampsIsPaidInAMinuteOnCrowdedAir) {
  LogMesh mesh(30, 1, {0}, 3);
  mesh.survey();
  mesh.run(kClearWithin);
  mesh.nodes[2].air.delays.at(static_cast<std::size_t>(Priority::exposed)) = 10 * kSecond;
  const std::vector<StampResult> issued = mesh.stamp_many(2, 3);
  mesh.run(kClearWithin);
  ASSERT_EQ(mesh.archived(0, issued), issued.size());
  EXPECT_EQ(mesh.report(2).exposed, 0U) << "still on one gateway's word";
}

TEST(FarDebt, OfAWholeHistoryHoldsUpNoNewStamp) {
  for (const Nanos age : {Nanos{0}, 5 * kClearWithin}) {
    LogMesh mesh(26, 1, {0, 1}, 3);
    mesh.survey();
    mesh.run(kClearWithin);
    mesh.stamp_many(3, 600);
    mesh.run(10 * kSecond + age);
    // So slow that the history takes minutes.
    for (LogMesh::Node& node : mesh.nodes) node.air.byte_time = 100 * kMicrosecond;
    mesh.nodes[1].log->set_archive_faulty(true);
    mesh.nodes[1].log->set_cable(false, mesh.nodes[1].now());
    for (int left = 60; left > 0 && mesh.report(3).exposed == 0; --left) mesh.run(kSecond);
    const StampResult issued = mesh.await(mesh.stamp(3));
    mesh.run(kClearWithin / 2);
    ASSERT_GT(mesh.report(3).exposed, 100U);
    EXPECT_GE(mesh.holders_of(issued).back(), kDevicesInAFall) << age;
  }
}

// The issuer is less than a fall from either end, so its stamp needs both.
TEST(OldWord, OfAFarHolderMakesNoPairWithOneThatGotTheStampLater) {
  for (const bool dies : {false, true}) {
    LogMesh mesh(22, 1, {}, 2);
    mesh.survey();
    mesh.run(30 * kSecond);
    mesh.stamp(10);
    mesh.run(kClearWithin);
    const StampResult issued = mesh.await(mesh.stamp(10));
    const auto far_holders = [&] {
      std::vector<DeviceId> holders = mesh.holders_of(issued);
      std::erase_if(holders, [](DeviceId one) { return one >= 8 && one <= 12; });
      return holders;
    };
    while (far_holders().empty()) mesh.run(kMillisecond);
    const DeviceId first = far_holders()[0];
    // Its answer leaves, and the other copy is held up on its way.
    const DeviceId last = first < 10 ? 21 : 0;
    mesh.nodes[last].stalled = true;
    mesh.run(kSecond);
    if (dies) mesh.stop(first);
    mesh.nodes[last].stalled = false;
    for (int second = 0; second < 20; ++second, mesh.run(kSecond))
      ASSERT_TRUE(mesh.report(10).exposed > 0 || is_really_clear(mesh, issued)) << second;
    EXPECT_TRUE(dies || mesh.report(10).exposed == 0);
  }
}

TEST(OldWord, OfTheArchivesErasesNothingAfterAPause) {
  for (const bool pauses : {false, true}) {
    LogMesh mesh(5, 1, {3, 4});
    mesh.run(30 * kSecond);
    const std::vector<StampResult> issued = mesh.stamp_many(0, 10);
    mesh.run(LogMesh::kUntilAllIsWritten);
    LogMesh::Node& node = mesh.nodes[0];
    node.limits.own_bytes = 1000;
    mesh.start(0);
    // Only an answer with a proof allows erasing.
    std::optional<std::pair<DeviceId, Bytes>> answer;
    bool has_asked = false;
    for (const DeviceId gateway : {3U, 4U}) {
      mesh.nodes[gateway].on_packet = [&](Bytes& message) {
        for (Reader in(message); in.ok() && !in.rest().empty();) {
          const net::Packet packet = net::read_packet(in);
          has_asked = has_asked || !decode_request(packet.body).value_or(Request{}).compared.empty();
        }
        return true;
      };
    }
    node.on_packet = [&](Bytes& message) {
      if (has_asked && !answer) answer.emplace(mesh.sent.back().first, message);
      return !answer;
    };
    for (const Nanos end = mesh.now + 2 * kClearWithin; !answer && mesh.now < end;) mesh.run(kMillisecond);
    ASSERT_TRUE(answer);
    std::unique_ptr<Log> frozen = std::move(node.log);
    mesh.stop(3);
    mesh.stop(4);
    mesh.run(pauses ? 2 * kClearWithin : kSecond);
    node.log = std::move(frozen);
    node.log->on_message(answer->first, MessageKind::record, answer->second, node.now());
    mesh.run(kSecond);
    EXPECT_EQ(mesh.on_disk(0, issued), pauses ? issued.size() : 0U);
  }
}

TEST(Space, AVehiclesIndexDoesNotGrowWithItsJourneys) {
  constexpr DeviceId kVehicle = 12;
  LogMesh mesh(13, 1, {0, 1}, kMaxDevices, {kVehicle});
  DeviceId place = 0;
  mesh.is_parted = [&](DeviceId a, DeviceId b) {
    return std::max(a, b) == kVehicle && std::min(a, b) / 4 != place;
  };
  const auto row_after_journeys = [&](int journeys) {
    for (int stop = 0; stop < 3 * journeys; ++stop, place = (place + 1) % 3) {
      mesh.run(30 * kSecond);
      mesh.stamp_many(kVehicle, 2);
    }
    mesh.run(LogMesh::kUntilAllIsWritten);
    const LogMesh::Node& vehicle = mesh.nodes[kVehicle];
    return vehicle.disk.rows.at(memory_key(log_key(Table::index, {kVehicle, vehicle.boot}))).size();
  };
  const std::size_t early = row_after_journeys(2);
  // The two holders in reach list what they have.
  EXPECT_LT(row_after_journeys(30), early + 2 * 30 * 3);
}

TEST(NearDebt, OfAParkedVehicleIsMadeUpThoughItsHolderWasCutOffAsItWasWiped) {
  LogMesh mesh(6, 1, {0, 1}, kMaxDevices, {5});
  mesh.run(kClearWithin);
  const StampResult issued = mesh.await(mesh.stamp(5));
  mesh.run(2 * kClearWithin);
  const DeviceId holder = issued.receipts.at(0).holder;
  mesh.wipe(holder);
  mesh.nodes[holder].cut_off = true;
  mesh.run(80 * kSecond);
  mesh.nodes[holder].cut_off = false;
  mesh.run(5 * kClearWithin);
  EXPECT_GE(mesh.disks_with(issued), 3);
}

TEST(Space, AHolderThatIsFullStillTakesAnAlarm) {
  LogMesh mesh(3);
  mesh.nodes[1].limits.bytes_per_issuer = 400'000;
  mesh.start(1);
  mesh.run(10 * kSecond);
  for (int left = 2000; left > 0 && mesh.stamp_many(0, 1)[0].copies == 3;) --left;
  ASSERT_EQ(mesh.stamp_many(0, 1)[0].copies, 2);
  EXPECT_EQ(mesh.alarm(0).first.copies, 3);
}

}  // namespace
}  // namespace meshtime
