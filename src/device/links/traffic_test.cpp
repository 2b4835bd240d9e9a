// A road of fixed devices among many vehicles, with nothing above their links. Every frame in reach is heard.
#include "device/links/traffic.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "device/links/links.h"
#include "device/mac/frames.h"
#include "device/mac/hopping.h"
#include "device/roster/test_mine.h"

namespace meshtime {
namespace {

class Road : public testing::Test {
 protected:
  static constexpr MineRules kRules{.ratings = {.bit_rate = 250'000,
                                                .max_frame_bytes = 116,
                                                .channels = 16,
                                                .switch_ns = 192 * kMicrosecond,
                                                .detect_ns = 160 * kMicrosecond,
                                                .timed_frames = true}};
  static constexpr DeviceId kFixed = 8;
  static constexpr DeviceId kMostVehicles = 32;

  struct Node {
    std::unique_ptr<Links> links;
    Speech speech{.claim = {.followed = DatumClaim{7}}, .sweep_group = 7, .era_has_time = true};
    Beacon turn;  ///< Its last.
    int turns = 0;
    std::vector<Beacon> out_of_turn;
    std::vector<Room> rooms;  ///< Of each round.
    Turns told;
  };

  Road() {
    std::vector<RosterEntry> vehicles;
    for (DeviceId n = kFixed; n < kFixed + kMostVehicles; ++n)
      vehicles.push_back({.key = test_key(n).public_key, .vehicle = true});
    mine.roster = RosterAuthority(mine.authority, {}).enrol(*mine.roster, vehicles);
    add(kFixed);
    run(120);
  }

  void add(DeviceId count) {
    for (DeviceId n = 0; n < count; ++n) {
      const auto device = static_cast<DeviceId>(nodes.size());
      Node& node = nodes.emplace_back();
      node.links = std::make_unique<Links>(Member{device, 1}, mine.roster, test_key(device), now, device + 1);
      node.speech.member = device < 2;
      node.links->set_editor([&node](const Beacon& beacon) {
        if (!beacon.timing.in_turn) return node.out_of_turn.push_back(beacon);
        node.turn = beacon;
        ++node.turns;
      });
    }
  }

  void run(std::int64_t rounds) {
    for (Node& node : nodes) {
      node.turns = 0;
      node.out_of_turn.clear();
      node.rooms.clear();
    }
    run_until(now + rounds * pace.period);
  }
  void run_until(Counter end) {
    while (true) {
      const auto next =
          std::ranges::min_element(nodes, {}, [](const Node& each) { return each.links->next_round(); });
      now = std::clamp(next->links->next_round(), now, end);
      if (now == end) return;
      speak(static_cast<DeviceId>(next - nodes.begin()));
    }
  }

  [[nodiscard]] std::set<DeviceId> sources_of(DeviceId vehicle) const {
    std::set<DeviceId> sources;
    for (const Echo& echo : nodes[vehicle].turn.echoes) sources.insert(echo.device);
    return sources;
  }
  [[nodiscard]] std::ptrdiff_t beacons_for_vehicles(DeviceId device) const {
    return std::ranges::count(nodes[device].rooms, true, &Room::for_vehicles);
  }

  TestMine mine{kFixed, kRules};
  Pace pace{kRules};
  Counter now{1'000 * kSecond};
  std::deque<Node> nodes;
  std::function<bool(DeviceId from, DeviceId to)> is_cut;

 private:
  // Vehicles always lack news.
  void speak(DeviceId device) {
    Node& node = nodes[device];
    Links& links = *node.links;
    links.set_air(
        {.scheduled = true, .acknowledged = true, .main_round = hopping_.is_main_round(device, now.ns)});
    Speech speech = node.speech;
    speech.claim.at = links.survey_span(now, false).earliest;
    speech.course = speech.course.value_or(Trend{});
    const Room room = node.rooms.emplace_back(links.room(speech.claim, now));
    for (DeviceId vehicle = kFixed; vehicle < nodes.size() && room.for_vehicles && !room.only_introduces;
         ++vehicle)
      speech.audience.push_back(vehicle);
    std::vector<Message> out;
    links.speak(speech, now, out);
    node.told = links.take_turns().value();
    for (Message& message : out) {
      const OutgoingBeacon beacon = links.for_the_air(std::move(message));
      const std::size_t bytes = beacon.token != 0 ? beacon.body.size() + kTurnHeaderBytes : 0;
      if (beacon.token != 0) links.on_sent(beacon.token, now + pace.notice, bytes);
      for (DeviceId to = 0; to < nodes.size(); ++to) {
        if (to == device || (is_cut && is_cut(device, to))) continue;
        bool doubt = false;
        // Frames take no time here, so that they come in order. No bound is drawn from them.
        nodes[to].links->receive(beacon.body, {now, bytes}, doubt);
        if (!beacon.sequel.empty()) nodes[to].links->receive(beacon.sequel, {now, 0}, doubt);
      }
    }
  }

  Hopping hopping_{pace, kRules.ratings.channels};
};

TEST_F(Road, AFewVehiclesSpeakInEveryRound) {
  add(8);
  run(60);
  run(30);
  for (DeviceId vehicle = kFixed; vehicle < nodes.size(); ++vehicle) EXPECT_NEAR(nodes[vehicle].turns, 30, 1);
}

TEST_F(Road, ManySpeakInEveryThirdAndAreStillServedByFiveUntilTheCrowdHasGone) {
  add(kMostVehicles);
  run(150);
  run(30);
  for (DeviceId vehicle = kFixed; vehicle < nodes.size(); ++vehicle) {
    EXPECT_NEAR(nodes[vehicle].turns, 10, 1) << vehicle;
    EXPECT_EQ(sources_of(vehicle).size(), 5U) << vehicle;
    for (const DeviceId source : sources_of(vehicle))
      EXPECT_TRUE(nodes[vehicle].links->contacts().find(source)->opened_within(8 * pace.period, now))
          << vehicle;
  }
  nodes.resize(kFixed + 1);
  run(80);
  run(30);
  EXPECT_NEAR(nodes[kFixed].turns, 30, 1);
}

TEST_F(Road, AThinnedVehicleIsServedThoughFourOfItsTurnsAreLostAndLetsGoOfASourceThatStaysDeaf) {
  add(kMostVehicles);
  run(150);
  const DeviceId source = *sources_of(kFixed).begin();
  is_cut = [&](DeviceId from, DeviceId to) { return from == kFixed && to == source; };
  run(13);
  EXPECT_TRUE(nodes[kFixed].links->contacts().find(source)->opened_within(5 * pace.period, now));
  run(27);
  EXPECT_FALSE(sources_of(kFixed).contains(source));
  EXPECT_EQ(sources_of(kFixed).size(), 5U);
}

TEST_F(Road, IntroductionsInTrafficHaveTwoReadersAndNoNews) {
  add(kMostVehicles / 2);
  run(100);
  add(kMostVehicles / 2);
  run(40);
  const Node& node = nodes[*sources_of(kFixed).rbegin()];
  std::ptrdiff_t introductions = 0;
  for (const Beacon& beacon : node.out_of_turn) {
    if (beacon.timing.aside) continue;
    ++introductions;
    EXPECT_LE(beacon.echoes.size(), 2U);
  }
  EXPECT_GE(introductions, 4);
  EXPECT_EQ(std::ranges::count(node.rooms, true, &Room::only_introduces), introductions);
}

TEST_F(Road, VehiclesGetNewsEveryOtherRoundButNoneWhileASuccessorIsAwaited) {
  add(kMostVehicles);
  run(150);
  run(20);
  EXPECT_NEAR(static_cast<double>(beacons_for_vehicles(7)), 10, 3);
  EXPECT_TRUE(
      std::ranges::none_of(nodes[7].rooms, [](Room room) { return room.for_vehicles && !room.out_of_turn; }));
  nodes[7].speech.orphan = true;
  run(2);
  run(20);
  EXPECT_EQ(beacons_for_vehicles(7), 0);
  EXPECT_TRUE(nodes[7].told.at_front);
}

TEST_F(Road, NewsForAFixedNeighbourDoesNotWaitForEncoresInTraffic) {
  for (const DeviceId vehicles : {0U, kMostVehicles}) {
    add(vehicles);
    run(100);
    run_until(nodes[7].told.next + pace.slot);
    Links& links = *nodes[7].links;
    links.set_air({.scheduled = true, .has_encores = true});
    links.hurry(now);
    EXPECT_EQ(links.next_round() < nodes[7].told.next, vehicles > 0);
  }
}

TEST_F(Road, AThinnedVehicleWhoseRoundsLeapGoesBackToItsPlaceInTheOthersAndGivesLongEchoes) {
  add(kMostVehicles);
  run(150);
  Node& vehicle = nodes[kFixed];
  const Counter turn = vehicle.told.next;
  ASSERT_TRUE(std::ranges::any_of(vehicle.turn.echoes, &Echo::is_short));
  vehicle.speech.course = Trend{0, 40 * pace.slot};
  run(60);
  EXPECT_EQ(vehicle.told.clock.at(now.ns), vehicle.speech.course->at(now.ns));
  EXPECT_LE(std::abs(centred(vehicle.told.next - turn, pace.period)), 2 * pace.slot);
  EXPECT_EQ(vehicle.turn.echoes.size(), 5U);
  EXPECT_TRUE(std::ranges::none_of(vehicle.turn.echoes, &Echo::is_short));
}

TEST(Traffic, OneDeviceThatIsOutOfStepMovesNoVehicleButTwoOfThreeDo) {
  const Pace pace({});
  Traffic traffic;
  const auto hear = [&](DeviceId device, std::int64_t late) {
    traffic.hear_turn(device, {.slot = 3}, pace, {(3 + late) * pace.slot});
    traffic.review_step(Trend{}, pace);
    return traffic.slots_ahead();
  };
  EXPECT_EQ(hear(1, 1), 0);
  EXPECT_EQ(hear(2, 1), 0);
  EXPECT_EQ(hear(3, 20), 0);
  EXPECT_EQ(hear(3, 20), 0);
  EXPECT_EQ(hear(1, 20), 20);
  EXPECT_EQ(hear(2, 21), 20);
  EXPECT_EQ(hear(3, 21), 20);
  traffic.review_step({}, pace);
  EXPECT_EQ(traffic.slots_ahead(), 0);
}

TEST(Sweep, AVehicleLeavesASlotNearThatOfADeviceThatItHasOnlyOverheard) {
  const MineRules rules{
      .ratings = {.bit_rate = 250'000, .max_frame_bytes = 116, .channels = 16, .timed_frames = true}};
  const Pace pace(rules);
  const Neighbourhood nobody(true, rules);
  const Counter now{100 * kSecond};
  for (const bool moves : {false, true}) {
    Sweep sweep(1, rules, true, 1);
    const std::int64_t other = (sweep.slot() + 5) % pace.slots;
    Crowd crowd(12, true);
    crowd.hear({2, other, now, moves});
    sweep.update(nobody, {.group = 7, .scheduled = true, .crowd = crowd}, now);
    EXPECT_EQ(std::abs(centred(sweep.slot() - other, pace.slots)) > 9, !moves);
  }
}

}  // namespace
}  // namespace meshtime
