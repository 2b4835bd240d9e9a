#include "host/monitor/mine_view.h"

#include <gmock/gmock.h>

#include "common/base/error.h"
#include "device/roster/test_mine.h"
#include "host/monitor/batteries.h"
#include "host/monitor/falls.h"
#include "host/monitor/metrics.h"
#include "host/monitor/readiness.h"
#include "host/monitor/silence.h"

namespace meshtime::monitor {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

class MineViewTest : public testing::Test {
 protected:
  MineViewTest() {
    std::vector<RosterEntry> entries;
    for (const char* name : {"portal", "post-10", "post-9", R"(say "a\b")", "far", "laptop"}) {
      const auto id = static_cast<DeviceId>(entries.size());
      entries.push_back({.key = test_key(id).public_key,
                         .anchor = id == 0,
                         .collector = id == 5,
                         .name = name,
                         .gateway = id % 4 == 0});
    }
    roster = open_roster(build_roster(test_key(~0U), {}, entries));
    const Health well{.status = Status::synchronized,
                      .reason = Reason::none,
                      .anchored = true,
                      .half_width = 208 * kMicrosecond,
                      .group_half_width = kMicrosecond,
                      .roster_version = roster->version(),
                      .roster_head = head_tag(*roster)};
    for (DeviceId device = 0; device < 5; ++device) report.devices.push_back({device, 4, kSecond, well});
  }
  [[nodiscard]] MineView view() const { return judge_mine(report, *roster, 0, kDefaultWithin); }

  /// Each device's last report stands for its answer.
  [[nodiscard]] Readiness ready(const MineView& mine, const Demand& demand) const {
    Roll roll;
    for (const HeardDevice& heard : report.devices)
      roll[heard.device] = {Checkup{heard.device, heard.health}, -heard.news_age()};
    return judge_readiness(mine, demand, roll, 0);
  }
  [[nodiscard]] bool go(Demand demand) const {
    demand.within = kSecond;
    return ready(view(), demand).go;
  }
  void hold(DeviceId device, const Roster& held) {
    report.devices.at(device).health.roster_version = held.version();
    report.devices.at(device).health.roster_head = head_tag(held);
  }
  void update(const RosterPtr& next) {
    roster = next;
    for (DeviceId device = 0; device < 5; ++device) hold(device, *roster);
  }

  RosterAuthority authority{test_key(~0U), {}};
  RosterPtr roster;
  MineReport report{.listening_for = 200 * kSecond, .archiving = true, .gateways_in_touch = {4}};
};

TEST_F(MineViewTest, NamesTheLeastRoomAndTheLatestDrain) {
  for (const DeviceId device : {1U, 2U}) {
    report.devices.at(device).health.room_lasts = kSecond * 3600 * 20 * device;
    report.devices.at(device).health.drains_in = kSecond * 600 * device;
  }
  EXPECT_THAT(view().records(),
              HasSubstr("archived in about 20 min. post-10 has room for a cut of only 20 h."));
}

TEST_F(MineViewTest, AHealthyMineIsListedByName) {
  const MineView mine = view();
  EXPECT_TRUE(mine.healthy);
  EXPECT_EQ(mine.summary, "All 5 devices are synchronized and reporting.");
  EXPECT_EQ(mine.devices.at(2).name, "post-9");
  EXPECT_EQ(mine.devices.at(3).name, "post-10");
}

TEST_F(MineViewTest, TheGravestComeFirstAndASilentDevicesWordCountsForNothing) {
  report.devices[0].health.accuses = {2};
  report.devices[1].health.half_width = 240 * kMicrosecond;
  report.devices[3].age = kSilentAfter + 1;
  report.devices[3].health.accuses = {0};
  report.devices[3].health.group = 7;
  const MineView mine = view();
  EXPECT_EQ(mine.summary, "3 of 5 devices need attention (1 silent, 1 flagged, 1 with a wide bound).");
  EXPECT_EQ(mine.devices.at(0).status(), "silent");
  EXPECT_THAT(mine.devices.at(1).flagged_by, ElementsAre("portal"));
  std::vector<Metric> metrics;
  add_mine_metrics(metrics, mine);
  EXPECT_THAT(to_prometheus(metrics),
              HasSubstr(R"(meshtime_mine_device_silent{device="3",name="say \"a\\b\""} 1)"));
}

TEST_F(MineViewTest, AGatewayNeverCallsHealthyWhatItCannotSee) {
  report.devices.resize(2);
  report.listening_for = 10 * kSecond;
  EXPECT_EQ(view().verdict(), "Unknown");
  EXPECT_EQ(view().with_problem[0], 0);
  report.listening_for = 200 * kSecond;
  EXPECT_EQ(view().with_problem[0], 3);
  report.gateways_in_touch.clear();
  report.devices[1].age = 100 * kSecond;
  EXPECT_EQ(
      view().summary,
      "The gateway far is out of touch; 4 of 5 devices may be reporting to a gateway that is out of touch.");
  EXPECT_EQ(view().verdict(), "Not healthy");
  EXPECT_EQ(view().with_problem[0], 0);
  report.devices[0].health.lost = {1};
  EXPECT_EQ(view().devices.at(0).status(), "silent");
}

TEST_F(MineViewTest, AGatewayThatHasRestartedShowsTheDeadAfterOneRound) {
  report.listening_for = 35 * kSecond;
  report.devices.erase(report.devices.begin() + 2);
  report.devices[1].health.lost = {2};
  EXPECT_EQ(view().summary, "1 of 5 devices needs attention (1 silent).");
}

TEST_F(MineViewTest, AGatewayThatRestartsDuringACutCallsNobodyBeyondItDead) {
  report.devices.erase(report.devices.begin() + 2, report.devices.begin() + 4);
  report.devices[1].health.lost = {2};
  EXPECT_THAT(view().findings, testing::Each(Field(&Finding::what, HasSubstr("or cut off"))));
  EXPECT_EQ(view().with_problem[0], 2);
}

TEST_F(MineViewTest, DevicesWhoseNeighboursHaveNotLostThemAreOnlyLate) {
  for (const DeviceId device : {2U, 3U}) {
    report.devices[device].age = 130 * kSecond;
    report.devices[device].neighbours = {device - 1};
  }
  EXPECT_EQ(view().verdict(), "Unknown");
  EXPECT_THAT(view().findings, ElementsAre(Field(&Finding::kind, "late")));
  EXPECT_FALSE(ready(view(), {.names = {"post-9"}, .within = kSecond}).go);
  report.devices[1].health.lost = {2};
  EXPECT_THAT(view().findings,
              ElementsAre(Field(&Finding::what, HasSubstr("2 devices is cut off beyond post-10"))));
  report.devices[1].health.lost = {};
  report.devices[2].age = kLongestLate;
  EXPECT_EQ(view().with_problem[0], 2);
}

TEST_F(MineViewTest, ADeadDeviceAmongLateOnesCutsNobodyOff) {
  report.devices[0].neighbours = {1, 2};
  report.devices[0].health.lost = {1};
  for (const DeviceId device : {1U, 2U, 3U}) {
    report.devices[device].age = 100 * kSecond;
    report.devices[device].neighbours = {device % 3 + 1};
  }
  EXPECT_EQ(view().with_problem[0], 1);
  report.devices[0].health.lost = {1, 2};
  EXPECT_EQ(view().with_problem[0], 3);
}

TEST_F(MineViewTest, AVehicleIsNotDeadForHavingDrivenOnWhileReportsGoAstray) {
  update(authority.enrol(*roster, std::array{RosterEntry{.key = test_key(9).public_key, .vehicle = true}}));
  report.devices.push_back({6, 4, 130 * kSecond, report.devices[0].health, {0}});
  report.devices[0].neighbours = {2, 6};
  report.devices[0].health.lost = {6};
  EXPECT_EQ(view().with_problem[0], 1) << "nothing excuses it";
  report.gateways_in_touch.clear();
  EXPECT_EQ(view().with_problem[0], 0);
  report.gateways_in_touch = {4};
  report.devices[2].age = 130 * kSecond;
  EXPECT_THAT(view().findings, ElementsAre(Field(&Finding::kind, "late")));
  report.devices.back().age = kLongestLate;
  EXPECT_EQ(view().with_problem[0], 1);
}

TEST_F(MineViewTest, AVehicleThatANeighbourStillHearsIsNotDead) {
  update(authority.enrol(*roster, std::array{RosterEntry{.key = test_key(9).public_key, .vehicle = true}}));
  report.devices.push_back({6, 4, 130 * kSecond, report.devices[0].health, {0}});
  report.devices[0].health.lost = {6};
  report.devices[3].neighbours = {6};
  EXPECT_EQ(view().with_problem[0], 0) << "a vehicle that has driven on is called dead";
}

TEST_F(MineViewTest, AnotherGatewaysWordYieldsOnlyToAllTheNeighbours) {
  for (const DeviceId neighbour : {0U, 1U}) {
    report.devices[neighbour].gateway = 0;
    report.devices[neighbour].health.lost = report.devices[neighbour].neighbours = {2};
    EXPECT_EQ(view().with_problem[0], neighbour) << "one may lie";
  }
  EXPECT_EQ(view().devices.at(0).status(), "silent");
  report.devices[3].neighbours = {2};
  EXPECT_EQ(view().with_problem[0], 0) << "as beyond a fall";
}

TEST_F(MineViewTest, AFindingListsItsPlacesWhateverTheOrderOfTheNames) {
  update(authority.place(
      *roster, std::vector<NewPlace>{{4, "30 m"}, {0, "900 m"}, {2, "0 m"}, {1, "900 m"}, {3, "60 m"}}));
  for (HeardDevice& heard : report.devices) heard.health.too_thin = true;
  const Finding finding = view().findings.at(0);
  EXPECT_THAT(finding.places, ElementsAre("30 m", "900 m", "0 m", "60 m"));
  EXPECT_EQ(finding.where(2), "30 m; 900 m and 2 more places");
}

TEST_F(MineViewTest, ADeviceIsNotSilentForAFewMinutesAfterItIsEnrolled) {
  const TrueTime date{1'900'000'000 * kSecond};
  update(
      RosterAuthority(test_key(~0U), date).enrol(*roster, std::array{RosterEntry{test_key(9).public_key}}));
  EXPECT_EQ(judge_mine(report, *roster, 0, kDefaultWithin, date + 2 * kSecond).verdict(), "Unknown");
  EXPECT_EQ(judge_mine(report, *roster, 0, kDefaultWithin, date + 400 * kSecond).verdict(), "Not healthy");
}

TEST_F(MineViewTest, AHandOverIsNoSplit) {
  report.devices[1].health.group = 7;
  EXPECT_TRUE(view().healthy);
  EXPECT_FALSE(ready(view(), {.names = {"portal", "post-10"}, .group = true}).go);
  report.devices[1].health.status = Status::holdover;
  EXPECT_EQ(view().groups, 2);
}

TEST_F(MineViewTest, GroupsAreComparedByTheirWholeNames) {
  report.devices[1].health.group = 1;
  EXPECT_FALSE(go({.names = {"portal", "post-10"}, .group = true}));
  EXPECT_TRUE(go({.names = {"portal", "post-9"}, .group = true}));
}

TEST_F(MineViewTest, NoGoAcrossErasWhicheverSideIsAsked) {
  const RosterPtr next = authority.new_era(*roster, std::array{3U, 4U});
  hold(4, *next);
  EXPECT_FALSE(view().healthy);
  EXPECT_FALSE(go({.names = {"portal", "far"}}));
  EXPECT_TRUE(go({.names = {"portal", "post-9"}})) << "one device may be lying";
  hold(3, *next);
  EXPECT_FALSE(go({.names = {"portal", "post-9"}})) << "they may have been revoked";
  roster = next;
  EXPECT_FALSE(go({.names = {"portal", "far"}}));
  EXPECT_TRUE(view().has("split"));
}

TEST_F(MineViewTest, AnotherHistoryOfOneVersionIsNamed) {
  const RosterPtr other = authority.place(*roster, {{{1, "face"}}});
  update(authority.place(*roster, {{{2, "face"}}}));
  hold(1, *other);
  EXPECT_THAT(view().findings, ElementsAre(Field(&Finding::kind, "forked_roster")));
  EXPECT_FALSE(go({.names = {"post-10"}}));
  hold(1, *roster);
  report.devices[2].health.hears_fork = true;
  EXPECT_TRUE(view().has("forked_roster"));
}

/// Parts that begin alike, hold each other's words, or would be a range in English.
std::string random_zone(Random& random) {
  constexpr std::array kParts{"level 3", "level 30", "east", "level 3 east", "portal - level 5"};
  std::string zone;
  for (auto parts = 1 + random.below(2); parts > 0; --parts)
    zone += joined_text(kParts.at(static_cast<std::size_t>(random.below(kParts.size()))), "/");
  return zone;
}

std::string unparted(std::string zone) {
  std::ranges::replace(zone, '/', ' ');
  return zone;
}

TEST_F(MineViewTest, GoHoldsExactlyWhenEveryDeviceThatMayBeInTheZoneIsReady) {
  const RosterPtr founding = roster;
  std::map<bool, int> verdicts;
  for (std::uint64_t seed = 0; seed < 600; ++seed) {
    Random random(seed);
    const std::string asked = random_zone(random);
    Sites sites{{0, {{asked}}}};
    std::vector<NewPlace> places;
    std::set<DeviceId> there;
    bool all_alive = true;
    for (DeviceId device = 0; device < 5; ++device) {
      std::vector<std::string>& zones = sites[device].zones;
      for (auto more = random.below(4); more > 0; --more) zones.push_back(random_zone(random));
      places.push_back({device, random_zone(random)});
      const bool dead = random.below(4) == 0;
      report.devices[device].age = (dead ? 200 : 1) * kSecond;
      const auto overlaps = [&](const std::string& zone) {
        return unparted(zone).starts_with(unparted(asked)) || unparted(asked).starts_with(unparted(zone));
      };
      if (!zones.empty() && std::ranges::none_of(zones, overlaps)) continue;
      there.insert(device);
      all_alive = all_alive && !dead;
    }
    update(authority.place(*authority.set_sites(*founding, sites), places));
    const MineView mine = view();
    const Readiness ready = this->ready(mine, {.place = asked, .within = kSecond});
    std::set<DeviceId> taken;
    for (const auto& [device, obstacle] : ready.devices) taken.insert(device->device);
    ASSERT_EQ(taken, there) << seed;
    ASSERT_EQ(ready.go, all_alive) << seed;
    ++verdicts[ready.go];
  }
  EXPECT_GT(std::min(verdicts[true], verdicts[false]), 150);
}

TEST_F(MineViewTest, AZoneIsKnownInAnySpellingAndASlipIsRefused) {
  report.devices[2].age = 200 * kSecond;
  EXPECT_FALSE(go({.place = "anywhere, at all"})) << "a roster with no zones";
  EXPECT_THROW((void)go({.names = {"portal"}, .place = ""}), BadInput) << "as from a variable that is unset";
  update(authority.set_sites(*roster, {{1, {{"\u00f6st level 3/a"}}}, {2, {{"\u00f6st level 31"}}}}));
  EXPECT_TRUE(go({.place = " O\u0308ST  level\u00a03 / A"}));
  for (const char* slip : {"\u00f6st level", "\u00f6st level 3/b", "a"})
    EXPECT_THROW((void)go({.place = slip}), BadInput) << slip;
  update(authority.set_sites(*roster, {{2, {{"Ost_level\u201303"}}}}));
  EXPECT_FALSE(go({.place = "\u00f6st level 3"}));
}

TEST_F(MineViewTest, NoChoiceOfSeparatorsLeavesADeviceOutOfAGo) {
  report.devices[2].age = 200 * kSecond;
  const std::array spellings{"level-3/east", "level 3 east", "level-3 > east", "level/3 east", "level3east"};
  for (const char* alive : spellings) {
    for (const char* dead : spellings) {
      update(authority.set_sites(*roster, {{1, {{alive, "level-3/west", "level-30"}}}, {2, {{dead}}}}));
      for (const char* asked : {alive, dead, "level-3", "level-3\\east"})
        EXPECT_FALSE(go({.place = asked})) << asked << " without " << dead;
      for (const char* asked : {"level-3/west", "level 3 west", "level-30"})
        EXPECT_TRUE(go({.place = asked})) << asked << " without " << dead;
    }
  }
}

TEST_F(MineViewTest, AParkedDeviceRaisesNoAlarmAndNeverGetsAGo) {
  update(authority.set_roles(*roster, {{2, {.parked = true}}, {4, {.gateway = true, .parked = true}}}));
  EXPECT_FALSE(go({.names = {"post-9"}})) << "though it reports";
  report.devices[2].age = report.devices[4].age = 200 * kSecond;
  report.devices[1].health.lost = {2, 4};
  report.gateways_in_touch.clear();
  EXPECT_EQ(view().summary, "All 3 devices are synchronized and reporting.");
  EXPECT_EQ(view().devices.back().status(), "parked");
  update(authority.set_sites(*roster, {{1, {{"face", "store"}}}, {2, {{"store"}}}}));
  EXPECT_TRUE(go({.place = "face"}));
  EXPECT_FALSE(go({.place = "store"}));
}

TEST_F(MineViewTest, OnlyAFreshAnswerGivesAGoHoweverNewTheLastReport) {
  const Demand demand{.names = {"post-10"}, .within = kSecond};
  EXPECT_FALSE(judge_readiness(view(), demand, {}, 0).go);
  const Roll roll{{1, {Checkup{1, report.devices[1].health}, kSecond}}};
  EXPECT_TRUE(judge_readiness(view(), demand, roll, 11 * kSecond).go);
  EXPECT_EQ(judge_readiness(view(), demand, roll, 11 * kSecond).oldest_news, 10 * kSecond);
  EXPECT_FALSE(judge_readiness(view(), demand, roll, 11 * kSecond + 1).go);
}

TEST_F(MineViewTest, AnAnswerReplacesTheLastReportButClearsNoClone) {
  const Health well = report.devices[1].health;
  report.devices[1] = {1, 4, 200 * kSecond};
  report.devices[4].health.cloned = true;
  take_answers(report, {{1, {Checkup{1, well}}}, {2, {Checkup{2}}}, {4, {Checkup{4, well}}}}, 0);
  EXPECT_TRUE(go({.names = {"post-10"}}));
  EXPECT_FALSE(go({.names = {"post-9"}}));
  EXPECT_FALSE(go({.names = {"far"}}));
}

TEST_F(MineViewTest, WithholdingTheNeighboursAnswersNeverGivesAGo) {
  report.devices[1].neighbours = {0, 2, 3, 4};
  const MineReport before = report;
  for (const bool flagged : {false, true}) {
    for (unsigned answering = 0; answering < 32; ++answering) {
      report = before;
      Roll roll;
      for (DeviceId device = 0; device < 5; ++device) {
        Health health = report.devices[device].health;
        if (flagged && device > 1) health.accuses = {1};  // The first neighbour lies for it.
        if ((answering >> device) % 2 != 0) roll[device] = {Checkup{device, health}};
      }
      take_answers(report, roll, 0);
      EXPECT_EQ(judge_readiness(view(), {.names = {"post-10"}, .within = kSecond}, roll, 0).go,
                !flagged && roll.contains(1) && roll.size() > 2)
          << answering;
    }
  }
}

TEST_F(MineViewTest, ACloneStaysOneWhileItsReportsGoToAGatewayThatIsOutOfTouch) {
  const Health well = report.devices[1].health;
  report.gateways_in_touch.clear();
  report.devices[1].health.cloned = true;
  report.devices[1].age = 200 * kSecond;
  take_answers(report, {{1, {Checkup{1, well}}}}, 0);
  EXPECT_FALSE(go({.names = {"post-10"}}));
}

TEST_F(MineViewTest, AForkStopsEveryGoOnTheWordOfThisGatewayOrOfTwoDevices) {
  report.devices[2].health.hears_fork = true;
  EXPECT_TRUE(go({.names = {"post-10"}}));
  report.devices[3].health.hears_fork = true;
  EXPECT_FALSE(go({.names = {"post-10"}}));
  for (HeardDevice& heard : report.devices) heard.health.hears_fork = heard.device == 0;
  EXPECT_FALSE(go({.names = {"post-10"}}));
}

TEST_F(MineViewTest, TheLoneWordOfADeviceThatTwoHaveFlaggedStopsNoBlast) {
  report.devices[2].health.accuses = {1};
  report.devices[1].health.accuses = {2, 2};
  EXPECT_FALSE(go({.names = {"post-10"}})) << "either may be the faulty one";
  report.devices[3].health.accuses = {2};
  EXPECT_TRUE(go({.names = {"post-10"}}));
  report.devices[4].health.accuses = {1};
  EXPECT_FALSE(go({.names = {"post-10"}}));
}

TEST_F(MineViewTest, AMineIsNotHealthyWhileThoseBeyondAFallAreYetToBeCalledSilent) {
  report.devices[2].age = report.devices[3].age = 60 * kSecond;
  EXPECT_EQ(view().verdict(), "Healthy");
  report.devices[1].health.lost = {2, 3};
  EXPECT_EQ(view().verdict(), "Unknown");
}

TEST_F(MineViewTest, TheMissingAreNamedBesideAnotherFinding) {
  report.devices[2].age = report.devices[3].age = 60 * kSecond;
  report.devices[1].health.lost = {2, 3};
  report.devices[4].health.battery = {Battery::Supply::low};
  const MineView mine = view();
  ASSERT_TRUE(mine.has("low_battery"));
  EXPECT_EQ(mine.findings.back().kind, "late");
  EXPECT_EQ(mine.findings.back().devices.size(), 2);
}

TEST_F(MineViewTest, TheCellThatRunsOutFirstIsChangedFirstAndAnUnknownOneSaysSo) {
  using enum Battery::Supply;
  report.devices[0].health.battery = {mains};
  report.devices[1].health.battery = {battery, 30, 6000};
  report.devices[2].health.battery = {battery, 40, 4000};
  report.devices[3].health.battery = {battery, 25};
  const auto next = [&] {
    const MineView mine = view();
    std::vector<DeviceId> devices;
    for (const DeviceView* each : change_next(mine)) devices.push_back(each->device);
    return devices;
  };
  EXPECT_THAT(next(), ElementsAre(2, 3, 1));
  EXPECT_TRUE(view().healthy);
  EXPECT_EQ(batteries_summary(view()), "Batteries: 3 with charge to spare, 1 on mains, 1 of unknown level.");
  report.devices[4].health.battery = {low};
  EXPECT_THAT(next(), ElementsAre(4, 2, 3, 1));
  EXPECT_TRUE(view().has("low_battery"));
  report.devices[3] = {3, 4, 200 * kSecond, {.battery = {battery, 1, 30}}};
  EXPECT_THAT(view().findings.at(0).what, HasSubstr("its battery was running out (1%, 30 h)"));
}

TEST_F(MineViewTest, AFallShowsWhetherOrNotThoseBeyondItReport) {
  for (const DeviceId device : {0U, 1U, 3U, 4U}) report.devices[device].health.lost = {2};
  report.devices[2].age = 200 * kSecond;
  EXPECT_THAT(find_falls(view()), testing::IsEmpty()) << "one dead device";
  report.devices[2].age = kSecond;
  for (const DeviceId device : {0U, 1U}) report.devices[device].health.lost = {2, 3};
  for (const DeviceId device : {2U, 3U}) report.devices[device].health.lost = {1};
  report.devices[4].health.lost = {};
  EXPECT_THAT(find_falls(view()), ElementsAre(testing::UnorderedElementsAre(0, 1, 2, 3)));
  report.devices[2].age = report.devices[3].age = 60 * kSecond;
  EXPECT_THAT(find_falls(view()), ElementsAre(testing::UnorderedElementsAre(0, 1)));
}

TEST_F(MineViewTest, OneLiarFarAwayStopsNoBlast) {
  report.devices[1].neighbours = {0, 2};
  report.devices[2].neighbours = {0, 1};
  report.devices[4].neighbours = {0};
  report.devices[4].health.accuses = {0};
  EXPECT_TRUE(go({.names = {"portal"}}));
  EXPECT_FALSE(view().healthy);
  report.devices[2].neighbours.push_back(4);
  EXPECT_FALSE(go({.names = {"portal"}}));
  report.devices[2].neighbours.pop_back();
  report.devices[3].health.accuses = {0};
  EXPECT_FALSE(go({.names = {"portal"}}));
}

TEST_F(MineViewTest, ATwinThatCannotReportIsNamedByItsNeighbours) {
  report.devices[2].health.twins = {1};
  EXPECT_TRUE(view().has("cloned"));
  EXPECT_FALSE(go({.names = {"post-10"}}));
  EXPECT_TRUE(go({.names = {"post-9"}}));
}

TEST_F(MineViewTest, AStampThatIsExposedForOverAMinuteIsNotHealthy) {
  report.devices[1].health.exposed_for = kClearWithin;
  EXPECT_TRUE(view().healthy);
  EXPECT_THAT(view().records(), HasSubstr("exposed to a fall: 60 s."));
  report.devices[2].health.exposed_for = 64 * kSecond;
  EXPECT_EQ(view().summary, "1 of 5 devices needs attention (1 with exposed stamps).");
  std::vector<Metric> metrics;
  add_mine_metrics(metrics, view());
  EXPECT_THAT(to_prometheus(metrics), HasSubstr("\nmeshtime_mine_oldest_exposed_seconds 64"));
}

TEST_F(MineViewTest, WithNoSurveyItDoesNotVouchForFarCopies) {
  std::vector<RosterEntry> entries(2 * kDevicesInAFall);
  for (DeviceId device = 0; device < entries.size(); ++device)
    entries[device] = {.key = test_key(device).public_key, .gateway = device == 0};
  update(open_roster(build_roster(test_key(~0U), {}, entries)));
  EXPECT_THAT(view().records(), HasSubstr("only `meshtime roster survey` can prove"));
  update(authority.survey(*roster, {{0, {1}}, {1, {0}}}));
  EXPECT_THAT(view().records(), testing::Not(HasSubstr("survey")));
}

TEST_F(MineViewTest, ASmallMineWithOneArchiveSaysWhyItsStampsAreExposedAndStaysHealthy) {
  update(RosterAuthority(test_key(~0U), TrueTime{}).revoke(*roster, std::vector<DeviceId>{4}));
  report.devices.pop_back();
  report.devices[2].health.exposed_for = 64 * kSecond;
  EXPECT_FALSE(view().has("exposed"));
  EXPECT_EQ(view().oldest_exposed, 64 * kSecond);
  EXPECT_THAT(view().records(), HasSubstr("has one gateway"));
  report.devices[2].health.backlog_age = 40 * kSecond;
  EXPECT_TRUE(view().has("exposed"));
}

TEST_F(MineViewTest, ItAdvisesNoCommandOnAGatewayThatIsDead) {
  report.gateways_in_touch.clear();
  report.devices[3].age = report.devices[4].age = 200 * kSecond;
  const auto advises_it = testing::Contains(Field(&Finding::remedy, HasSubstr("`meshtime")));
  EXPECT_THAT(view().findings, advises_it);
  report.devices[2].health.lost = {4};
  EXPECT_THAT(view().findings, testing::Not(advises_it));
  EXPECT_EQ(view().devices.at(0).troubles(), "dead");
}

TEST_F(MineViewTest, StampsThatLackCopiesAreNotHealthy) {
  report.devices[1].health.overdue_copies = true;
  EXPECT_TRUE(view().has("overdue_copies"));
}

TEST_F(MineViewTest, ItIsNeverHealthyWhileRecordsFailToReachAnArchive) {
  Health& health = report.devices[1].health;
  health.backlog = 1'000;
  EXPECT_TRUE(view().healthy);
  health.backlog = 1;
  health.backlog_age = 80 * kSecond;
  EXPECT_TRUE(view().has("backlog"));
  EXPECT_THAT(view().records(), HasSubstr("Waiting: 1, the oldest for at least 80 s."));
  for (const Nanos age : {90 * kSecond, 100 * kSecond}) {
    report.devices[1].age = age;
    EXPECT_THAT(view().records(), HasSubstr("Waiting: unknown for the 1 not reporting; on the others, 0."));
  }
  report.devices[1] = {1, 4, kSecond, report.devices[0].health};
  health.unrefillable = 1;
  EXPECT_EQ(view().summary, "1 of 5 devices needs attention (1 with lost records).");
  health.unrefillable = 0;
  report.devices[4].health.archive_failing = true;
  EXPECT_EQ(
      view().summary,
      "The gateway far cannot write to its archive, wholly or in part, or is filling it or another again.");
}

TEST_F(MineViewTest, TwoVotersAreHealthyOnlyIfNoOtherDeviceCouldHaveASeat) {
  for (HeardDevice& each : report.devices) each.health.no_spare_voter = true;
  update(authority.new_era(*roster, std::vector<DeviceId>{0, 4}));
  EXPECT_TRUE(view().has("no_spare_voter"));
  update(authority.revoke(*roster, std::vector<DeviceId>{1, 2, 3}));
  EXPECT_TRUE(view().healthy);
}

TEST_F(MineViewTest, ItAsksForASurveyOnceBothEndsOfANewWayTellOfIt) {
  update(authority.survey(*roster, {{0, {1}}, {1, {0, 2}}, {2, {1, 3}}, {3, {2, 4}}, {4, {3}}}));
  report.devices[0].neighbours = {1, 3, 4};
  report.devices[3].neighbours = {0};
  EXPECT_FALSE(view().has("old_survey"));
  report.devices[4].neighbours = {0};
  EXPECT_TRUE(view().has("old_survey"));
}

TEST_F(MineViewTest, ItTellsOfTheLastVoterAndOfALostFeed) {
  report.devices[0].health.no_spare_voter = true;
  EXPECT_TRUE(view().healthy);
  for (HeardDevice& each : report.devices) {
    each.health.no_spare_voter = true;
    each.health.anchored = false;
  }
  std::vector<Metric> metrics;
  add_mine_metrics(metrics, view());
  EXPECT_THAT(to_prometheus(metrics), HasSubstr(R"(meshtime_mine_finding{kind="no_spare_voter"} 1)"));
  EXPECT_THAT(to_prometheus(metrics), HasSubstr(R"(meshtime_mine_finding{kind="no_feed"} 1)"));
  EXPECT_THAT(view().findings.at(1).devices, ElementsAre("portal"));
  EXPECT_THAT(view().findings.at(1).remedy, HasSubstr("mend only a feed that it warns of"))
      << "no report says whether a feed is at fault";
}

/// Twenty devices, 30 m apart, of which each hears three on each side.
class TunnelTest : public MineViewTest {
 protected:
  static constexpr DeviceId kDevices = 20;

  TunnelTest() {
    std::vector<RosterEntry> entries;
    Sites sites;
    for (DeviceId device = 0; device < kDevices; ++device) {
      entries.push_back(
          {.key = test_key(device).public_key, .name = std::to_string(device), .gateway = device == 0});
      sites[device].position = {{30'000 * std::int64_t{device}, 0, 0}};
    }
    roster = open_roster(build_roster(test_key(~0U), {}, entries, ed25519(), {}, 1, {}, {}, sites));
    Health well = report.devices[0].health;
    well.roster_head = head_tag(*roster);
    report.devices.clear();
    for (DeviceId device = 0; device < kDevices; ++device) {
      HeardDevice& heard = report.devices.emplace_back(HeardDevice{device, 0, kSecond, well, around(device)});
      heard.health.beside = {heard.neighbours[0], heard.neighbours[1]};
    }
  }
  static std::vector<DeviceId> around(DeviceId device) {
    std::vector<DeviceId> all;
    for (DeviceId other = std::max(device, 3U) - 3; other < std::min(device + 4, kDevices); ++other) {
      if (other != device) all.push_back(other);
    }
    return all;
  }
  void lose(DeviceId device) {
    report.devices[device].age = 100 * kSecond;
    for (const DeviceId other : around(device)) {
      if (report.devices[other].age == kSecond) report.devices[other].health.lost.push_back(device);
    }
  }
};

TEST_F(TunnelTest, AFallLiesBetweenTheLastThatReportsAndTheFirstThatDoesNot) {
  for (DeviceId device = 7; device < kDevices; ++device) report.devices[device].age = 100 * kSecond;
  for (const DeviceId device : {7U, 8U, 9U}) lose(device);
  EXPECT_THAT(edges_of_falls(view()), ElementsAre(Edge{6, 7}));
  lose(2);
  EXPECT_THAT(edges_of_falls(view()), ElementsAre(Edge{6, 7})) << "a dead device further back";
  lose(5);
  EXPECT_THAT(edges_of_falls(view()), ElementsAre(Edge{6, 7})) << "and one just before it";
}

TEST_F(TunnelTest, ACopyThatSharesNoNeighbourGetsNoGoFromItsFirstReportOn) {
  const Demand demand{.names = {"4"}};
  HeardDevice& heard = report.devices[4];
  heard.running_for = 5 * kSecond;
  heard.neighbours = {1, 2};
  EXPECT_TRUE(go(demand)) << "it has only restarted";
  heard.neighbours = {15, 16};
  heard.health.beside = {15, 16};
  EXPECT_FALSE(go(demand));
  for (const DeviceId other : around(4)) report.devices[other].health.lost = {4};
  EXPECT_TRUE(go(demand)) << "it has been moved";
}

}  // namespace
}  // namespace meshtime::monitor
