#include "lab/world/mine.h"

#include <gmock/gmock.h>

#include <set>

#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

using testing::ElementsAre;

std::vector<DeviceNumber> heard_by(const Mine& mine, DeviceNumber device, Nanos at = 0) {
  std::vector<DeviceNumber> receivers;
  for (const Link& link : mine.links_from(device, at)) receivers.push_back(link.to);
  return receivers;
}

TEST(Mine, HasThePublishedNumbersOfDevicesAndLinks) {
  for (const auto& [name, devices, links] : {std::tuple{"one-tunnel", 161U, 634U},
                                             {"six-hours", 4000U, 16636U},
                                             {"twenty-thousand", 20000U, 83158U}}) {
    const Scenario scenario = shipped(name);
    const Mine mine(scenario);
    std::size_t ends = 0;
    for (DeviceNumber device = 0; device < scenario.devices(); ++device)
      ends += mine.links_from(device, 0).size();
    EXPECT_EQ(scenario.devices(), devices);
    EXPECT_EQ(ends, 2 * links);
  }
}

TEST(Mine, MeasuresAlongTunnels) {
  const Scenario scenario = parse_scenario("mine.range_m = 60", kLooped);
  const Mine mine(scenario);
  EXPECT_THAT(heard_by(mine, 5), ElementsAre(3, 4, 6, 7, 21, 22));
  EXPECT_THAT(heard_by(mine, 29), ElementsAre(14, 15, 16, 27, 28));
  EXPECT_THAT(heard_by(mine, 34), ElementsAre(32, 33));
  EXPECT_EQ(mine.links_from(34, 0)[0].flight, 200);
}

TEST(Mine, ACutOnADeviceFallsJustBeforeIt) {
  const Scenario scenario = parse_scenario(
      "mine.range_m = 60\n[[event]]\nat_s = 1\nfor_s = 1\ndo = 'cut'\nwhere = ['main@300', 'bypass@0']",
      kLooped);
  const Mine mine(scenario);
  EXPECT_THAT(heard_by(mine, 10, kSecond), ElementsAre(11, 12, 30, 31));
  EXPECT_THAT(heard_by(mine, 9, kSecond), ElementsAre(7, 8));
  EXPECT_THAT(heard_by(mine, 5, kSecond), ElementsAre(3, 4, 6, 7));
  EXPECT_THAT(heard_by(mine, 9, 2 * kSecond), ElementsAre(7, 8, 10, 11, 30));
}

TEST(Mine, LinkBiasesFollowTheModel) {
  const Scenario scenario = shipped("six-hours");
  const Mine mine(scenario);
  std::set<std::pair<DeviceNumber, DeviceNumber>> bad;
  double good_sum = 0;
  double bad_sum = 0;
  for (DeviceNumber device = 0; device < scenario.devices(); ++device) {
    for (const Link& link : mine.links_from(device, 0)) {
      const bool is_bad = link.bias > 2000;
      (is_bad ? bad_sum : good_sum) += static_cast<double>(link.bias);
      if (is_bad) {
        EXPECT_TRUE(bad.insert(std::minmax(device, link.to)).second) << "bad in one direction only";
      }
    }
  }
  const auto bad_links = static_cast<double>(bad.size());
  EXPECT_NEAR(bad_links / 16636, 0.03, 0.005);
  EXPECT_NEAR(bad_sum / bad_links, 151'000, 15'000);
  EXPECT_NEAR(good_sum / (2 * 16636 - bad_links), 1000, 20);
}

TEST(Mine, OutwardBiasIsOnFramesThatLeaveThePortal) {
  const Scenario scenario =
      parse_scenario("[radio]\nbias_us = 0\nbad_link_share = 0\noutward_bias_us = 25", kStraight);
  for (const Link& link : Mine(scenario).links_from(10, 0)) EXPECT_EQ(link.bias, link.to > 10 ? 25'000 : 0);
}

TEST(Mine, VehiclesKeepTheirSpeedAndPassNoCut) {
  const Scenario scenario = parse_scenario(
      "mine.vehicles = 20\n[[event]]\nat_s = 100\nfor_s = 300\ndo = 'cut'\nwhere = ['main@200', "
      "'bypass@100']",
      kLooped);
  Mine mine(scenario);
  mine.plan(600 * kSecond);
  for (DeviceNumber vehicle = 35; vehicle < 55; ++vehicle) {
    double driven = 0;
    for (Nanos at = 0; at < 600 * kSecond; at += kSecond) {
      const Reach reach = scenario.layout.reach(mine.place_of(vehicle, at), 5.001, mine.blockages(at));
      const std::optional<double> step = distance_to(reach, mine.place_of(vehicle, at + kSecond));
      ASSERT_TRUE(step) << vehicle << " at " << at;
      driven += step.value_or(0);
    }
    EXPECT_GT(driven, 0.9 * 3000);
  }
}

TEST(Mine, VehiclesKeepToTheRoadsThatAreNamed) {
  const Scenario scenario = parse_scenario("[mine]\nvehicles = 20\nvehicle_roads = ['by*']", kLooped);
  Mine mine(scenario);
  mine.plan(600 * kSecond);
  const auto& tunnels = scenario.layout.tunnels();
  for (DeviceNumber vehicle = 35; vehicle < 55; ++vehicle) {
    EXPECT_EQ(tunnels[mine.place_of(vehicle, 0).tunnel].name, "bypass");
    for (Nanos at = 0; at < 600 * kSecond; at += kSecond)
      ASSERT_NE(tunnels[mine.place_of(vehicle, at).tunnel].name.front(), 's');
  }
  EXPECT_ANY_THROW(parse_scenario("mine.vehicle_roads = ['main', 'nowhere']", kLooped));
}

TEST(Mine, LinksAreMutualAndALaterCutLeavesThePastAlone) {
  const Scenario scenario = parse_scenario("mine.vehicles = 10", kLooped);
  Mine planned(scenario);
  planned.plan(200 * kSecond);
  Mine live = planned;
  live.set_cuts(std::vector{parse_event("at_s = 100\ndo = 'cut'\nwhere = 'main@200'", scenario)});
  for (DeviceNumber device = 0; device < scenario.devices(); ++device) {
    EXPECT_NEAR(live.place_of(device, 99 * kSecond).metres, planned.place_of(device, 99 * kSecond).metres,
                1e-6);
    for (const DeviceNumber other : heard_by(live, device, 150 * kSecond)) {
      EXPECT_THAT(heard_by(live, other, 150 * kSecond), testing::Contains(device));
    }
  }
}

}  // namespace
}  // namespace meshtime::lab
