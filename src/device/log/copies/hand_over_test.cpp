// A vehicle's holders get its entries out, and somebody says so for as long as they have not.
#include "device/log/copies/hand_over.h"

#include <gtest/gtest.h>

#include "device/log/test_mesh.h"

namespace meshtime {
namespace {

using Rule = net::Heading::Rule;

constexpr DeviceId kVehicle = 44;

/// A surveyed tunnel, along which the vehicle drives to and fro, past a device every six seconds.
struct Road : LogMesh {
  Road(std::uint64_t seed, const std::set<DeviceId>& gateways)
      : LogMesh(kVehicle + 1, seed, gateways, 0, {kVehicle}) {
    is_parted = [this](DeviceId a, DeviceId b) { return std::abs(place_of(a) - place_of(b)) > 4; };
    range = kMaxDevices;
    survey();
    run(kClearWithin);
  }

  bool is_parked = false;

  [[nodiscard]] int place_of(DeviceId device) const {
    const auto lap = is_parked ? 10 : static_cast<int>(now / (6 * kSecond) % 60);
    return device == kVehicle ? 7 + std::min(lap, 60 - lap) : static_cast<int>(device);
  }
  [[nodiscard]] std::vector<DeviceId> live_holders(const StampResult& issued) const {
    std::vector<DeviceId> holders = holders_of(issued);
    std::erase_if(holders, [&](DeviceId device) { return !nodes[device].log; });
    return holders;
  }
  [[nodiscard]] bool is_clear(const StampResult& issued) const {
    std::vector<DeviceId> holders = live_holders(issued);
    std::erase(holders, kVehicle);
    const auto has_it = [&](const Node& node) { return archived(node.device, {issued}) > 0; };
    return std::ranges::count_if(nodes, has_it) > 1 ||
           (!holders.empty() && holders.back() - holders.front() >= kDevicesInAFall);
  }
  [[nodiscard]] bool is_reported(const StampResult& issued) const {
    return std::ranges::any_of(live_holders(issued), [&](DeviceId one) { return report(one).exposed > 0; });
  }
  /// The vehicle's own hops are not slow enough to show it.
  void set_jam(bool is_on) {
    for (Node& node : nodes) {
      node.air.in_traffic = true;
      node.air.delays.at(static_cast<std::size_t>(Priority::exposed)) =
          is_on && node.device != kVehicle ? 10 * kSecond : 0;
    }
    nodes[kVehicle].air.delays.at(static_cast<std::size_t>(Priority::stamps)) = is_on ? kSecond / 5 : 0;
    run(kSecond);
    sent.clear();
  }
  /// The requests of that class that have set out.
  [[nodiscard]] int journeys(Priority priority, Rule rule, std::optional<DeviceId> from = {}) const {
    int count = 0;
    for (const auto& [sender, parcel] : sent) {
      if (sender != from.value_or(sender) || parcel.kind != MessageKind::record) continue;
      for (Reader in(parcel.body); parcel.priority == priority && in.ok() && !in.rest().empty();) {
        const net::Packet packet = net::read_packet(in);
        count += packet.topic == net::Packet::Topic::request && packet.behind.empty() &&
                 packet.heading.rule == rule;
      }
    }
    return count;
  }
};

class DrawnFaults : public testing::TestWithParam<std::uint64_t> {};

TEST_P(DrawnFaults, OfAVehicleAndItsHoldersLeaveNoStampLateOrUnreported) {
  enum Fault : std::uint8_t {
    none,
    vehicle_dies,
    a_holder_dies,
    a_holder_keeps_nothing,
    a_holder_restarts,
    both_die
  };
  Random draw(GetParam());
  Road road(GetParam(), GetParam() % 2 == 0 ? std::set<DeviceId>{0, kVehicle - 1} : std::set<DeviceId>());
  road.loss = 0.1;
  for (int turn = 0; turn < 8; ++turn) {
    const auto fault = static_cast<Fault>(draw.below(both_die + 1));
    const StampResult issued = road.await(road.stamp(kVehicle));
    const std::vector<DeviceId> holders = road.holders_of(issued);
    ASSERT_EQ(holders.size(), 3U);
    const DeviceId one = holders[static_cast<std::size_t>(draw.below(2))];
    road.run(draw.below(kSecond));
    if (fault == vehicle_dies || draw.below(3) == 0) fault == both_die ? void() : road.stop(kVehicle);
    if (fault == a_holder_dies) road.stop(one);
    if (fault == a_holder_restarts) road.start(one);
    if (fault == a_holder_keeps_nothing) road.nodes[one].disk = {};
    for (const DeviceId holder : {holders[0], holders[1]}) fault == both_die ? road.stop(holder) : void();
    const Nanos end = road.now + (fault == both_die ? 6 : 1) * kClearWithin - kSecond;
    for (; !road.is_clear(issued) && road.now < end; road.run(kSecond))
      ASSERT_TRUE(road.is_reported(issued)) << "turn " << turn << ", fault " << int{fault};
    ASSERT_TRUE(road.is_clear(issued)) << "turn " << turn << ", fault " << int{fault};
    for (LogMesh::Node& node : road.nodes) node.log ? void() : road.start(node.device);
    road.run(kClearWithin + draw.below(kClearWithin));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, DrawnFaults, testing::Range<std::uint64_t>(1, 9));

TEST(HandOver, AVehicleThatIsDestroyedAtOnceLeavesNothingLate) {
  Road road(1, {});
  const StampResult issued = road.await(road.stamp(kVehicle));
  road.stop(kVehicle);
  EXPECT_TRUE(road.is_reported(issued));
  road.run(kClearWithin / 4);
  EXPECT_TRUE(road.is_clear(issued));
}

TEST(HandOver, OneJourneyTakesAnEntryToTheArchivesWithBothReceipts) {
  Road road(1, {0, kVehicle - 1});
  std::vector<StampResult> issued;
  for (int left = 10; left > 0; --left, road.run(17 * kSecond))
    issued.push_back(road.await(road.stamp(kVehicle)));
  road.run(5 * kClearWithin);
  EXPECT_EQ(road.archived(0, issued), issued.size());
  const auto is_its = [](const auto& row, RowPlace::Kind kind) {
    const std::optional<RowPlace> place = parse_place(bytes_of(row.first));
    return place && place->log.device == kVehicle && place->log.stream == Stream::stamps &&
           place->kind == kind;
  };
  EXPECT_EQ(std::ranges::count_if(road.nodes[0].archive.rows,
                                  [&](const auto& row) { return is_its(row, RowPlace::Kind::receipt); }),
            2 * std::ssize(issued));
  EXPECT_EQ(road.nodes[0].entries_taken, issued.size());
  EXPECT_EQ(road.nodes[kVehicle].log->uplink_report().backlog, 0U);
}

TEST(HandOver, AVehicleThatRestartsStillLearnsThatItsStampIsOut) {
  Road road(1, {});
  const StampResult issued = road.await(road.stamp(kVehicle));
  road.run(kSecond);
  road.start(kVehicle);
  road.run(kClearWithin);
  EXPECT_TRUE(road.is_clear(issued));
  EXPECT_FALSE(road.is_reported(issued));
}

TEST(HandOver, AVehicleCallsItsStampClearOnlyWhileItsFarCopiesAnswer) {
  for (const bool is_parked : {false, true}) {
    Road road(1, {});
    road.is_parked = is_parked;
    const StampResult issued = road.await(road.stamp(kVehicle));
    const std::vector<DeviceId> near = road.holders_of(issued);
    EXPECT_EQ(road.get(kVehicle, issued.id).clear, false);
    road.run(kClearWithin);
    EXPECT_EQ(road.get(kVehicle, issued.id).clear, true) << is_parked;
    for (const DeviceId holder : road.holders_of(issued))
      net::contains(near, holder) ? void() : road.stop(holder);
    const bool is_called_clear = road.get(kVehicle, issued.id).clear == true;
    EXPECT_TRUE(!is_called_clear && !road.is_clear(issued)) << is_parked;
  }
}

TEST(HandOver, OneHoldersWordDoesNotMakeAStampClear) {
  Road road(1, {});
  road.is_parked = true;
  const StampResult issued = road.await(road.stamp(kVehicle));
  road.run(kClearWithin);
  road.stop(issued.receipts.at(0).holder);
  EXPECT_EQ(road.get(kVehicle, issued.id).clear, std::nullopt);
}

TEST(HandOver, AStampGetsAFarCopyOnceAnArchiveIsLostThoughItsHoldersWereRelieved) {
  for (const bool is_parked : {false, true}) {
    Road road(1, {0, 1});
    road.is_parked = is_parked;
    const StampResult issued = road.await(road.stamp(kVehicle));
    road.run(3 * kClearWithin);
    road.stop(0);
    road.nodes[0].archive = {};
    road.run(5 * kClearWithin);
    EXPECT_TRUE(road.is_clear(issued)) << is_parked;
  }
}

TEST(HandOver, AStampGetsAFarCopyThoughItsVehicleWasOffWhenArchivesWereLost) {
  for (const DeviceId lost : {1U, 2U}) {
    Road road(1, {0, 1});
    road.is_parked = true;
    const StampResult issued = road.await(road.stamp(kVehicle));
    road.run(5 * kSecond);
    road.stop(kVehicle);
    road.run(3 * kClearWithin);
    for (DeviceId gateway = 0; gateway < lost; ++gateway) {
      road.stop(gateway);
      road.nodes[gateway].archive = {};
    }
    road.start(kVehicle);
    road.run(6 * kClearWithin);
    EXPECT_TRUE(road.is_clear(issued)) << lost;
    EXPECT_FALSE(road.is_reported(issued)) << lost;
  }
}

TEST(HandOver, OneHoldersWordDoesNotEndTheReport) {
  Road road(1, {});
  road.is_parked = true;
  road.run(kClearWithin);
  const StampResult issued = road.await(road.stamp(kVehicle));
  const std::array holders{issued.receipts.at(0).holder, issued.receipts.at(1).holder};
  const DeviceId lead = lead_among(holders, kVehicle);
  road.nodes[holders[0] + holders[1] - lead].jammed = true;
  for (int second = 0; second < 100; ++second, road.run(kSecond))
    ASSERT_EQ(road.report(kVehicle).exposed, 1U) << second;
}

// Its far copies are then nobody's to watch.
TEST(HandOver, AVehicleMissesHoldersThatHadAssuredIt) {
  for (const std::set<DeviceId>& gateways : {std::set<DeviceId>{0}, {}}) {
    Road road(1, gateways);
    const StampResult issued = road.await(road.stamp(kVehicle));
    road.run(2 * kClearWithin);
    ASSERT_FALSE(road.is_reported(issued));
    for (const DeviceId holder : road.holders_of(issued)) holder == kVehicle ? void() : road.stop(holder);
    road.run(4 * kClearWithin);
    EXPECT_TRUE(road.is_reported(issued) || road.is_clear(issued)) << gateways.size();
    road.run(5 * kClearWithin);
    EXPECT_TRUE(road.is_clear(issued)) << gateways.size();
    EXPECT_FALSE(road.is_reported(issued)) << gateways.size();
  }
}

TEST(HandOver, AStampGetsAFarCopyThoughItsVehicleWasAwayWhenArchivesWereLost) {
  for (const DeviceId lost : {1U, 2U}) {
    Road road(1, {0, 1});
    road.is_parked = true;
    road.run(kClearWithin);
    const StampResult issued = road.await(road.stamp(kVehicle));
    road.run(3 * kSecond);
    road.nodes[kVehicle].cut_off = true;
    road.run(kClearWithin);
    for (DeviceId gateway = 0; gateway < lost; ++gateway) {
      road.stop(gateway);
      road.nodes[gateway].archive = {};
    }
    road.nodes[kVehicle].cut_off = false;
    road.run(6 * kClearWithin);
    EXPECT_TRUE(road.is_clear(issued)) << lost;
    EXPECT_FALSE(road.is_reported(issued)) << lost;
  }
}

TEST(HandOver, AMovingVehicleCountsItsLostCopiesAndMakesThemAllAgain) {
  constexpr DeviceId kTruck = 9;
  LogMesh mesh(kTruck + 1, 1, {}, kMaxDevices, {kTruck});
  DeviceId place = 2;
  mesh.is_parted = [&](DeviceId a, DeviceId b) {
    return std::max(a, b) == kTruck ? std::min(a, b) / 3 != place : (a < 6) != (b < 6);
  };
  mesh.run(30 * kSecond);
  std::vector<StampResult> issued;
  while (issued.size() < 4 * HandOver::kEntriesAtATime) issued.push_back(mesh.await(mesh.stamp(kTruck)));
  for (const DeviceId holder : {6U, 7U, 8U}) mesh.wipe(holder), mesh.stop(holder);
  for (int lap = 0; lap < 5; ++lap, mesh.run(40 * kSecond)) place = static_cast<DeviceId>(lap % 2);
  EXPECT_GE(mesh.fewest_disks(issued), 3);
  EXPECT_EQ(mesh.report(kTruck).short_of_copies, 0U);
}

// It asks after the first of two, and learns that the archive has the second too.
TEST(HandOver, AHolderThatWaitsForTheLeadMakesItsFarCopyOnTime) {
  Road road(1, {0});
  road.is_parked = true;
  road.run(kClearWithin);
  for (int second = 0; second < 400; ++second, road.run(kSecond)) {
    if (second % 90 == 0 || second % 90 == 20) road.stamp(kVehicle);
    for (const LogMesh::Node& node : road.nodes)
      ASSERT_LE(road.report(node.device).exposed_for, kClearWithin * 3 / 4)
          << node.device << " at " << second;
  }
}

TEST(HandOver, AHolderSendsOnAnEntryThatItHasHadToFetchAgain) {
  Road road(1, {});
  const std::array<DeviceId, 2> holders{10, 11};
  road.is_parted = [&](DeviceId a, DeviceId b) {
    const auto [low, high] = std::minmax(a, b);
    return high == kVehicle ? !net::contains(holders, low) : high - low > 4;
  };
  road.run(kClearWithin);
  LogMesh::Node& lead = road.nodes[lead_among(holders, kVehicle)];
  LogMesh::Node& second = road.nodes[holders[0] + holders[1] - lead.device];
  second.keeps_no_copies = true;
  const StampResult issued = road.await(road.stamp(kVehicle));
  road.stop(kVehicle);
  road.run(kClearWithin / 2 - kSecond);
  ASSERT_EQ(road.on_disk(second.device, {issued}), 0U);
  // It finds the loss when its turn comes, and has to wait for the repair.
  second.keeps_no_copies = false;
  lead.stalled = true;
  road.run(6 * kSecond);
  lead.stalled = false;
  road.run(2 * kClearWithin);
  ASSERT_EQ(road.on_disk(second.device, {issued}), 1U);
  EXPECT_FALSE(road.is_reported(issued));
}

TEST(HandOver, AHolderThatAnswersAndNeverSendsOnIsReplaced) {
  Road road(1, {});
  road.is_parked = true;
  road.run(kClearWithin);
  const StampResult issued = road.await(road.stamp(kVehicle));
  const std::array holders{issued.receipts.at(0).holder, issued.receipts.at(1).holder};
  const DeviceId second = holders[0] + holders[1] - lead_among(holders, kVehicle);
  // It has the entry, but no receipt to show that it may send that on.
  ASSERT_GT(std::erase_if(road.nodes[second].disk.rows,
                          [&](const auto& row) {
                            const std::optional<RowPlace> place = parse_place(bytes_of(row.first));
                            return place && place->log.device == kVehicle &&
                                   place->kind == RowPlace::Kind::receipt;
                          }),
            0U);
  road.run(5 * kClearWithin);
  EXPECT_TRUE(road.is_clear(issued));
  EXPECT_FALSE(road.is_reported(issued));
}

TEST(HandOver, NobodyReportsALateStampInACalmHour) {
  for (const std::set<DeviceId>& gateways : {std::set<DeviceId>{0, kVehicle - 1}, {0}, {}}) {
    Road road(1, gateways);
    for (int turn = 0; turn < 720; ++turn, road.run(5 * kSecond)) {
      if (road.random.below(8) == 0) road.stamp(kVehicle);
      for (const LogMesh::Node& node : road.nodes)
        ASSERT_LE(road.report(node.device).exposed_for, kClearWithin)
            << node.device << " in turn " << turn << " of " << gateways.size();
    }
  }
}

TEST(HandOver, AnEntryHasALeadThoughTheOneThatWasFirstAskedDoesNotAnswer) {
  Road road(1, {});
  std::optional<DeviceId> deaf;
  for (DeviceId device = 0; device < kVehicle; ++device) {
    road.filter(device, device, [&deaf, device](const net::Packet& packet) {
      if (packet.priority != Priority::stamps || packet.topic != net::Packet::Topic::request) return true;
      const std::optional<Request> request = decode_request(packet.body);
      if (!deaf && request->wants_receipt && !request->lead) deaf = device;
      return deaf != device;
    });
  }
  for (int turn = 0; turn < 12; ++turn, deaf.reset()) {
    const StampResult issued = road.await(road.stamp(kVehicle));
    road.run(5 * kClearWithin / 12);
    EXPECT_TRUE(deaf && road.is_clear(issued)) << turn;
  }
}

/// The vehicle is parked, and both gateways lie further off than a fall.
struct JammedRoad : Road {
  JammedRoad() : Road(1, {kVehicle - 2, kVehicle - 1}) {
    is_parked = true;
    run(3 * kClearWithin);
    set_jam(true);
  }
  static DeviceId lead_of(const StampResult& issued) {
    return lead_among(std::array{issued.receipts.at(0).holder, issued.receipts.at(1).holder}, kVehicle);
  }
};

TEST(HandOver, InAJamAnEntryMakesOneShortJourneyAndIsUploadedOnSpareAir) {
  JammedRoad road;
  std::vector<StampResult> issued;
  for (int left = 10; left > 0; --left) {
    issued.push_back(road.await(road.stamp(kVehicle)));
    road.run(kClearWithin / 6);
    EXPECT_TRUE(road.is_clear(issued.back()));
    road.run(kClearWithin / 3);
  }
  EXPECT_EQ(road.journeys(Priority::exposed, Rule::away), 10);
  EXPECT_EQ(road.journeys(Priority::exposed, Rule::inward), 0);
  EXPECT_LE(road.journeys(Priority::health, Rule::inward), 1) << "which is its checkpoint";
  EXPECT_EQ(road.journeys(Priority::health, Rule::along, kVehicle), 0);
  EXPECT_EQ(road.archived(kVehicle - 1, issued), issued.size());
  // Nobody has told it.
  EXPECT_EQ(road.report(kVehicle).exposed, 10U);

  road.set_jam(false);
  road.run(4 * kClearWithin);
  EXPECT_EQ(road.report(kVehicle).exposed, 0U);
  const auto is_its_receipt = [](const auto& row) {
    const std::optional<RowPlace> place = parse_place(bytes_of(row.first));
    return place && place->log.device == kVehicle && place->kind == RowPlace::Kind::receipt;
  };
  EXPECT_EQ(std::ranges::count_if(road.nodes[kVehicle - 1].archive.rows, is_its_receipt), 20);
}

TEST(HandOver, InAJamALeadThatDiesIsReplacedAtOnceAndOneThatKeepsNothingInTheEnd) {
  for (const bool dies : {true, false}) {
    JammedRoad road;
    const StampResult issued = road.await(road.stamp(kVehicle));
    const DeviceId lead = JammedRoad::lead_of(issued);
    dies ? road.stop(lead) : void(road.nodes[lead].disk = {});
    const Nanos end = road.now + (dies ? 0 : kGoneAfter) + kClearWithin;
    for (; !road.is_clear(issued) && road.now < end; road.run(5 * kSecond))
      ASSERT_GT(road.report(kVehicle).exposed, 0U);
    EXPECT_TRUE(road.is_clear(issued)) << dies;
  }
}

TEST(HandOver, AnAlarmIsInTimeThoughItsVehicleIsDestroyedAndItsLeadKeepsNothing) {
  for (const bool is_jammed : {false, true}) {
    JammedRoad road;
    if (!is_jammed) road.set_jam(false);
    road.filter(0, kVehicle - 1, [](const net::Packet& packet) {
      return packet.heading.rule == Rule::along || packet.behind.empty() || packet.behind[0] != kVehicle;
    });
    const StampResult issued = road.alarm(kVehicle).first;
    road.stop(kVehicle);
    road.nodes[JammedRoad::lead_of(issued)].disk = {};
    road.run(kClearWithin / 3);
    EXPECT_EQ(road.archived(kVehicle - 1, {issued}), 1U) << is_jammed;
  }
}

TEST(HandOver, AVehicleThatHearsDevicesItHasNotMetIssuesNothingShortForThreeMinutes) {
  Road road(1, {});
  LogMesh::Node& vehicle = road.nodes[kVehicle];
  const auto leave = [&](bool hears_some) {
    vehicle.cut_off = true;
    vehicle.air.one_is_unmet = hears_some;
    road.run(kClearWithin / 2);
  };
  leave(false);
  EXPECT_EQ(road.await(road.stamp(kVehicle)).copies, 1);
  for (int meetings = 0; meetings < 5; ++meetings) {
    leave(true);
    const std::uint64_t ticket = road.stamp(kVehicle);
    road.run(10 * kSecond);
    vehicle.cut_off = false;
    EXPECT_EQ(road.await(ticket).copies, 3);
  }
  leave(true);
  EXPECT_TRUE(road.await(road.stamp(kVehicle)).in_doubt);
  road.run(3 * kClearWithin);
  const StampResult issued = road.await(road.stamp(kVehicle));
  EXPECT_FALSE(issued.in_doubt);
  EXPECT_EQ(issued.copies, 1);
}

TEST(HandOver, InAJamFarCopiesThatAreSwallowedDoNotKeepAnEntryFromTheArchives) {
  JammedRoad road;
  road.filter(0, kVehicle - 1, [](const net::Packet& packet) { return packet.heading.rule != Rule::away; });
  const StampResult issued = road.await(road.stamp(kVehicle));
  road.run(2 * kClearWithin);
  EXPECT_EQ(road.archived(kVehicle - 1, {issued}), 1U);
}

// Each of the vehicle's starts has a log of its own, as each of many vehicles would.
TEST(HandOver, InTrafficTheBacklogOfManyLogsGoesUpTogether) {
  JammedRoad road;
  road.set_jam(false);
  for (const DeviceId gateway : {kVehicle - 2, kVehicle - 1})
    road.nodes[gateway].log->set_cable(false, road.nodes[gateway].now());
  road.run(2 * kClearWithin);
  std::vector<StampResult> issued;
  for (int left = 20; left > 0; --left, road.start(kVehicle), road.run(15 * kSecond))
    issued.push_back(road.await(road.stamp(kVehicle)));
  road.stop(kVehicle);
  road.set_jam(true);
  for (const DeviceId gateway : {kVehicle - 2, kVehicle - 1})
    road.nodes[gateway].log->set_cable(true, road.nodes[gateway].now());
  while (road.archived(kVehicle - 1, issued) == 0 && road.now < 20 * kClearWithin) road.run(kSecond);
  // Answers gather for a second at each relay.
  road.run(kClearWithin / 2);
  EXPECT_EQ(road.archived(kVehicle - 1, issued), issued.size());
}

TEST(HandOver, InTrafficAVehicleSeldomAsksAHolderWhatItHas) {
  Road road(1, {});
  road.set_jam(false);
  int inventories = 0;
  road.filter(0, kVehicle - 1, [&](const net::Packet& packet) {
    inventories += packet.topic == net::Packet::Topic::request && decode_request(packet.body)->inventory;
    return true;
  });
  for (int left = 10; left > 0; --left, road.run(kClearWithin / 4)) road.await(road.stamp(kVehicle));
  EXPECT_EQ(road.journeys(Priority::stamps, Rule::along, kVehicle), 20);
  EXPECT_LE(inventories, 8);
}

TEST(HandOver, InTrafficAVehiclesStampsOfOneBlastShareAnEntry) {
  for (const bool in_traffic : {false, true}) {
    Road road(1, {});
    road.nodes[kVehicle].air.in_traffic = in_traffic;
    std::vector<std::uint64_t> tickets;
    for (int left = 5; left > 0; --left, road.run(kSecond * 2 / 5)) tickets.push_back(road.stamp(kVehicle));
    road.run(kSecond / 2);
    for (const std::uint64_t ticket : tickets) EXPECT_EQ(road.results.at(ticket).copies, 3);
    EXPECT_EQ(road.report(kVehicle).entries, in_traffic ? 1U : 5U);
    const Nanos raised = road.now;
    road.alarm(kVehicle);
    EXPECT_LT(road.now - raised, kSecond / 4);
  }
}

}  // namespace
}  // namespace meshtime
