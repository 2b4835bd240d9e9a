#include "lab/world/director.h"

#include <gmock/gmock.h>

#include <set>

#include "lab/world/cast.h"
#include "lab/world/schedule.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

using testing::ElementsAre;

TEST(Director, ChoosesDevicesInEachWay) {
  const Scenario scenario = parse_scenario("[anchor]\nwhere = 'stub@150'\ndevices = 2", kLooped);
  const Mine mine(scenario);
  const auto chosen = [&](const std::string& keys, std::span<const DeviceAnswer> answers = {}) {
    return Director(mine).choose(parse_event("at_s = 0\n" + keys, scenario), answers);
  };
  EXPECT_THAT(chosen("do = 'pause'\ndevices = [17, 3]"), ElementsAre(3, 17));
  EXPECT_THAT(chosen("do = 'pause'\nwhere = ['portal', 'main@300']\nradius_m = 30"),
              ElementsAre(0, 1, 9, 10, 11, 30));
  EXPECT_THAT(chosen("do = 'pause'\ntunnels = 's*'"), ElementsAre(30, 31, 32, 33, 34));
  EXPECT_EQ(chosen("do = 'pause'").size(), 35U);
  EXPECT_EQ(chosen("do = 'pause'\nshare = 0.2").size(), 7U);
  EXPECT_THAT(chosen("do = 'anchor_down'"), ElementsAre(33, 34));

  const auto says = [](DeviceNumber device, GroupId group, Nanos width) {
    return DeviceAnswer{device, {.group = group, .group_interval = Interval<MeshTime>{{0}, {width}}}};
  };
  const std::vector<DeviceAnswer> answers{
      says(1, 7, 1), says(2, 8, 30), says(3, 8, 10), says(4, 8, 20), {5, {}}};
  EXPECT_THAT(chosen("do = 'pause'\nmost_relied_on = 2", answers), ElementsAre(3, 4));
}

TEST(Director, OnePerNeighbourhoodIsSoundAndMaximalBesideEarlierFaults) {
  const Scenario scenario = shipped("liars");
  const Mine mine(scenario);
  Director director(mine);
  (void)director.choose(
      parse_event("at_s = 0\nfor_s = 300\ndo = 'clock_fault'\ndevices = [50, 900]", scenario));
  (void)director.choose(scenario.events[0]);
  const Nanos now = scenario.events[0].from;
  std::vector<std::ptrdiff_t> faults_near;
  for (DeviceNumber device = 0; device < scenario.devices(); ++device) {
    const std::vector<Nearby> around = mine.neighbourhood(device);
    faults_near.push_back(std::count_if(around.begin(), around.end(),
                                        [&](Nearby n) { return director.faulty(n.device, now); }));
    ASSERT_LE(faults_near.back(), 1);
  }
  for (DeviceNumber device = 0; device < scenario.devices(); ++device) {
    const std::vector<Nearby> around = mine.neighbourhood(device);
    ASSERT_TRUE(
        std::any_of(around.begin(), around.end(), [&](Nearby n) { return faults_near[n.device] == 1; }));
  }
  EXPECT_TRUE(director.faulty(50, 360 * kSecond - 1));
  EXPECT_FALSE(director.faulty(50, 360 * kSecond));
}

TEST(Director, ComponentsFollowCutsAndDeaths) {
  const Scenario scenario = parse_scenario(
      "[[event]]\nat_s = 1\nfor_s = 1\ndo = 'cut'\nwhere = 'main@100'\n[[event]]\nat_s = 3\nfor_s = 2\ndo = "
      "'kill'\ndevices = [8, 9, 10, 11]",
      kStraight);
  const Mine mine(scenario);
  Director director(mine);
  for (const Event& event : scenario.events) (void)director.choose(event);
  const auto parts = [&](Nanos second) {
    const std::vector<std::uint32_t>& all = director.components(second * kSecond);
    return std::vector{all[3], all[4], all[20]};
  };
  EXPECT_THAT(parts(0), ElementsAre(0, 0, 0));
  EXPECT_THAT(parts(1), ElementsAre(0, 1, 1));
  EXPECT_THAT(parts(2), ElementsAre(0, 0, 0));
  EXPECT_THAT(parts(3), ElementsAre(0, 0, 1));
  EXPECT_EQ(director.time_running(8, 0, 10 * kSecond), 8 * kSecond);
}

TEST(Schedules, FollowTheirDistributions) {
  const Scenario scenario = shipped("one-tunnel");
  StampSchedule stamps(scenario);
  stamps.add_burst(scenario.events[1], std::vector<DeviceNumber>{4, 5});
  std::vector<double> by_device(161);
  std::size_t in_burst = 0;
  while (stamps.next() < 5000 * kSecond) {
    const StampOrder order = stamps.pop();
    by_device[order.device] += order.burst ? 0 : 1;
    in_burst += order.burst && order.at >= 450 * kSecond && order.at <= 451 * kSecond ? 1 : 0;
  }
  std::sort(by_device.begin(), by_device.end(), std::greater<>());
  EXPECT_EQ(in_burst, 20U);
  EXPECT_NEAR(by_device[0], 100'000 / 5.66, 400);  // The 161st harmonic number.
  EXPECT_NEAR(by_device[0] / by_device[3], 4, 0.25);

  std::set<Nanos> instants;
  for (RoundSchedule rounds(scenario); rounds.next() < 20'000 * kSecond; rounds.pop())
    instants.insert(rounds.next());
  EXPECT_NEAR(static_cast<double>(instants.size()), 10'000, 300);
  EXPECT_TRUE(instants.contains(450'001 * kMillisecond));
}

TEST(Cast, ShufflesTheRosterAndMarksAnchorsAndVehicles) {
  const Scenario scenario = parse_scenario("mine.vehicles = 1\nanchor.devices = 2", kLooped);
  const Cast cast(scenario);
  const std::vector<RosterEntry> entries = cast.entries(ed25519());
  std::size_t in_place = 0;
  for (DeviceNumber device = 0; device < scenario.devices(); ++device) {
    const RosterEntry& entry = entries[cast.id_of(device)];
    EXPECT_EQ(cast.number_of(cast.id_of(device)), device);
    EXPECT_EQ(entry.key, cast.key_of(device, ed25519()).public_key);
    EXPECT_EQ(entry.anchor, device < 2);
    EXPECT_EQ(entry.vehicle, device == 35);
    in_place += cast.id_of(device) == device ? 1U : 0U;
  }
  EXPECT_LT(in_place, 6U);
}

}  // namespace
}  // namespace meshtime::lab
