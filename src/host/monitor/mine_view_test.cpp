#include "host/monitor/mine_view.h"

#include <gmock/gmock.h>

#include "device/roster/test_mine.h"
#include "host/monitor/metrics.h"
#include "host/monitor/place.h"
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

  [[nodiscard]] bool go(Demand demand) const {
    demand.within = kSecond;
    return judge_readiness(view(), demand).go;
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
  EXPECT_FALSE(judge_readiness(view(), {.names = {"post-9"}, .within = kSecond}).go);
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

TEST_F(MineViewTest, AHandOverIsNoSplit) {
  report.devices[1].health.group = 7;
  EXPECT_TRUE(view().healthy);
  EXPECT_FALSE(judge_readiness(view(), {.names = {"portal", "post-10"}, .group = true}).go);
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

TEST_F(MineViewTest, APlaceTakesEveryDeviceWithItsWordsHoweverTheyAreWritten) {
  report.devices[2].age = 200 * kSecond;
  for (const char* place :
       {"\u00d6st level\u00a03", "level 3\u2013\u00f6st", "o\u0308st drive, LEVEL03", "level 3 ost"}) {
    update(authority.place(*roster, {{{1, "\u00f6st level 3"}, {2, place}}}));
    EXPECT_FALSE(go({.place = "\u00f6st level 3"})) << place;
  }
  update(authority.place(*roster, {{{2, "\u00f6st level 31, 3 m"}}}));
  EXPECT_TRUE(go({.place = "\u00f6st level 3"}));
}

TEST_F(MineViewTest, ANumberMayComeBeforeOrAfterItsWord) {
  report.devices[2].age = 200 * kSecond;
  for (const auto& [asked, place, is_there] :
       {std::tuple("east drive 850 level", "850 level, east drive, 120 m", true),
        {"level 3", "3 Level, 40 m", true},
        {"east 600", "east-L3 at 600 m", true},
        {"level 3", "level no. 3", true},
        {"700 level", "900 level, 700 m", false},
        {"level 30", "Level 39, 30 m", false}}) {
    update(authority.place(*roster, {{{1, asked}, {2, place}}}));
    EXPECT_EQ(go({.place = asked}), !is_there) << asked << " at " << place;
  }
}

TEST_F(MineViewTest, APlaceTakesEveryDeviceThatItCouldMeanAndShowsTheRest) {
  report.devices[2].age = 200 * kSecond;
  const auto takes = [&](const char* asked, const char* place) {
    update(authority.place(*roster, {{{1, asked}, {2, place}}}));
    const MineView mine = view();
    const Readiness ready = judge_readiness(mine, {.place = asked, .within = kSecond});
    EXPECT_EQ(ready.left_out.size(), ready.go ? 1U : 0U);
    return !ready.go;
  };
  for (const char* place : {"Shaft 2 level no. 3",
                            "level 2, 3",
                            "2 level #3",
                            "east-L3",
                            "Lvl. 03, 40 m",
                            "3rd level",
                            "sublevel 3",
                            "ramp, levels 2-4",
                            "ramp L4 to L2",
                            "level three",
                            "Level III, 40 m",
                            "shaft 3",
                            "Shaft 2 level three",
                            "level three, sublevel 2",
                            "third level, 5 east",
                            "between level 2 and level 4",
                            "level 2 hasta 4",
                            "levels 2\u20144",
                            "levels 2..4",
                            "level 1, 2-4",
                            "level 2 and 3 M block",
                            "level 3,120 m",
                            "level 3, 100-140 m",
                            "2/3"})
    EXPECT_TRUE(takes("level 3", place)) << place;
  for (const char* place : {"level 30", "level 4, 3 m", "levels 4-12", "L2, 40 m", "east-L5 at 600 m",
                            "LEVEL 2, 120 M", "level 70, 0-40 m east", "ramp 9", "portal", ""})
    EXPECT_FALSE(takes("level 3", place)) << place;
  EXPECT_ANY_THROW(static_cast<void>(go({.names = {"portal"}, .place = ""})))
      << "as from a variable that is unset";
  for (const auto& [one, other] : {std::pair("Pok\u0142ad 3", "Poklad 3"),
                                   {"\u00d8st 4", "Oest 4"},
                                   {"Kaz\u0131 5", "KAZI 5"},
                                   {"S\u00fcd", "Sued"}})
    EXPECT_TRUE(takes(one, other) && takes(other, one)) << one;
  EXPECT_FALSE(takes("S\u00f8r 4", "Nord 5"));
  EXPECT_TRUE(takes("levels 2-4", "level 3 east drive") && takes("level 4 to level 2", "3 east"));
  EXPECT_FALSE(takes("levels 2-4", "level 5 east drive") || takes("level 3, 40 m", "level 5"));
  EXPECT_TRUE(takes("M4", "level 3 M4") && takes("M block", "L2 M block") && takes("block M", "block 3 M"));
  EXPECT_TRUE(takes("east drive level 3", "level 3, 40 m east") &&
              takes("level 3", "level three, 40 m inbye"));
  EXPECT_TRUE(takes("level 3", "levels 2-4 M block"));
  EXPECT_TRUE(takes("L3", "level 3"));
  EXPECT_TRUE(takes("850 level", "level 3, 850 m"));
  EXPECT_TRUE(takes("No. 4 stope", "stope 4, 20 m"));
  EXPECT_TRUE(takes("east drive level 3", "level 3, 40 m"));
  EXPECT_TRUE(takes("east drive level 3", "level 3 pump station"));
  EXPECT_TRUE(takes("east drive level 50", "level 50, 100-140 m"));
  EXPECT_FALSE(takes("east drive level 3", "east drive level 4"));
  EXPECT_TRUE(takes("1200 level", "1,200 level") && takes("1 200 level", "1200 level"));
  for (const char* place : {"level 800 to 900 m east", "level 800 - 900 m", "level 800 and 850 m block"})
    EXPECT_TRUE(takes("level 850", place) && takes(place, "level 850")) << place;
  EXPECT_TRUE(takes("level 900", "levels 800, 850, 900 m") && takes("ramp 200", "ramp 100, down to 300 m"));
  EXPECT_TRUE(takes("RL 20", "RL -50 to +50") && !takes("RL -20", "RL -50, 10 m"));
  for (const char* place : {"RL-50 to +50", "RL-50m to 50m", "RL +50/-50"})
    EXPECT_TRUE(takes("RL 20", place)) << place;
  EXPECT_FALSE(takes("850 m level", "900 m level"));
  EXPECT_TRUE(takes("east ramp 200 m", "east ramp 100-300 m") && takes("east ramp 200 m", "east ramp 1"));
  EXPECT_FALSE(takes("east ramp 200 m", "east ramp 180 m"));
  EXPECT_ANY_THROW(static_cast<void>(go({.place = "east ramp 200 m nroth"})))
      << "a slip must not narrow the question";
}

TEST(Place, AStretchReachesTheDatumOnlyIfItsEndsMayHaveOtherSigns) {
  for (const char* place :
       {"RL-50 TO +50", "RL-50M to +50M", "between RL-50 and RL+50", "RL-50..+50", "RL-50 bis 50",
        "RL -50-50", "RL -50m-50m", "RL \u221250 \u2013 50", "elev-50 To 50", "RL -50 -50", "RL 50 -50",
        "RL 50 to -50", "RL 50..-50", "RL -50.5 to 50", "RL - 50 to + 50"}) {
    EXPECT_TRUE(Place(place).could_be(Place("RL 20"))) << place;
    EXPECT_TRUE(Place("RL 20").could_be(Place(place))) << place;
  }
  for (const char* place : {"RL -500 to -450", "RL-500 to RL-450", "RL -500m/-450m", "crosscut-120 RL 450"}) {
    EXPECT_FALSE(Place(place).could_be(Place("RL -100"))) << place;
    EXPECT_TRUE(Place(place).could_be(Place("RL -450"))) << place;
  }
}

TEST(Place, AStretchWithOneNumberedEndMayReachAnywhere) {
  for (const char* place : {"ramp, surface to level 5",
                            "shaft 7 portal to L5",
                            "level 5 to surface",
                            "below level 2",
                            "LEVEL 2 AND BELOW",
                            "between the portal and level 5",
                            "from level 2 down",
                            "under the 2 level",
                            "level 1 to 2 and beyond",
                            "level 2 to four",
                            "level 2 station to shaft bottom",
                            "level 2, down to the sump",
                            "level 2 east and below",
                            "level 2A to sump",
                            "levels 1, 2 and below",
                            "level 2 till sump",
                            "deeper than level 2",
                            "level 2+",
                            "surface-L5",
                            "shaft 1 below level 2",
                            "ramp 7 to level 5"}) {
    EXPECT_TRUE(Place(place).could_be(Place("level 3"))) << place;
    EXPECT_TRUE(Place("level 3").could_be(Place(place))) << place;
  }
  for (const char* place : {"level 4 to level 6", "from level 4 to 6", "between level 4 and level 6",
                            "level 5 pump and fan room", "level 5 at 40+20 m"})
    EXPECT_FALSE(Place(place).could_be(Place("level 3"))) << place;
}

TEST(Place, DISABLED_AStretchWithOneNumberedEndIsTakenInAnyWords) {
  for (const auto& [asked, place] :
       {std::pair("level 3", "portal - level 5"), {"Sohle 3", "Sohle 2 bis Sumpf"}})
    EXPECT_TRUE(Place(place).could_be(Place(asked))) << "a stretch is left out: " << place;
}

TEST(Place, CapitalsLeaveOutNothingThatSmallLettersTake) {
  EXPECT_TRUE(Place("ramp 1, 200 m").could_be(Place("ramp 200 m east")));
  EXPECT_TRUE(Place("RAMP 1, 200 M").could_be(Place("RAMP 200 M EAST")));
}

TEST(Place, DISABLED_OneThatOnlyAPersonCanSeeIsElsewhereIsLeftOut) {
  for (const auto& [asked, place] : {std::pair("level 3", "shaft 3"),
                                     {"level 7", "level 2, east drive 40 m"},
                                     {"level 3", "L2 - 40 m"},
                                     {"level 3", "level 2 bay 9"},
                                     {"level 7", "ramp to level 5"},
                                     {"level 3", "level 5 access to ore pass"},
                                     {"level 3", "level 5, 40 m past the fan"},
                                     {"S\u00f8r 4", "Nord 4"},
                                     {"east drive level 3", "west drive level 3"},
                                     {"east ramp 200 m", "east ramp, 180 m"}})
    EXPECT_FALSE(Place(place).could_be(Place(asked))) << "a place that is elsewhere is taken: " << place;
}

TEST(Place, NothingThatIsWrittenAroundAPlaceRulesItOut) {
  const std::vector<std::string> parts{"level",   "L", "4", "2",  "120",  "m east",
                                       "M block", "-", ",", "to", "east", "no."};
  Random random(1);
  const auto noise = [&] {
    std::string text;
    for (auto left = random.below(5); left > 0; --left)
      text += " " + parts.at(static_cast<std::size_t>(random.below(std::ssize(parts))));
    return text;
  };
  for (int turn = 0; turn < 3'000; ++turn) {
    for (const std::string here : {"level 3", "L3", "levels 2-4", "3rd level", "level three"}) {
      const std::string place = noise() + " " + here + noise();
      ASSERT_TRUE(Place(place).could_be(Place("level 3"))) << place;
      ASSERT_TRUE(Place(place).could_be(Place("east drive level 3"))) << place;
    }
  }
}

TEST_F(MineViewTest, AReportThatWasLongOnItsWayGivesNoGo) {
  report.devices[1].age = 30 * kSecond;
  report.devices[1].delay = 20 * kSecond;
  EXPECT_EQ(judge_readiness(view(), {.names = {"post-10"}}).oldest_news, 50 * kSecond);
  EXPECT_TRUE(go({.names = {"post-10"}}));
  report.devices[1].age = 40 * kSecond;
  EXPECT_FALSE(go({.names = {"post-10"}}));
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
  report.devices[1].age = 100 * kSecond;
  EXPECT_THAT(view().records(), HasSubstr("Waiting: 0; unknown for the 1 not reporting."));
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

}  // namespace
}  // namespace meshtime::monitor
