#include "lab/world/scenario.h"

#include <gmock/gmock.h>

#include "common/base/error.h"
#include "lab/world/schedule.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

using testing::HasSubstr;

std::string refusal(std::string_view toml, std::string_view csv = kLooped,
                    const std::vector<std::string>& overrides = {}) {
  try {
    (void)parse_scenario(toml, csv, overrides);
  } catch (const BadInput& error) {
    return error.what();
  }
  return "accepted";
}

TEST(Scenario, EveryShippedFileLoads) {
  std::size_t loaded = 0;
  for (const auto& entry : std::filesystem::directory_iterator(MESHTIME_SOURCE_DIR "/scenarios")) {
    if (entry.path().extension() != ".toml") continue;
    EXPECT_GE(load_scenario(entry.path()).devices(), 2U) << entry.path();
    ++loaded;
  }
  EXPECT_GE(loaded, 14U);
}

TEST(Scenario, RepeatsEventsAndSortsThem) {
  const Scenario scenario = shipped("restarts");
  ASSERT_EQ(scenario.events.size(), 13U);
  EXPECT_EQ(scenario.events[2].action, Action::burst);
  EXPECT_EQ(scenario.events[3].from, 500'500 * kMillisecond);
  EXPECT_EQ(scenario.events[3].to, 510'500 * kMillisecond);
  EXPECT_EQ(scenario.events[8].disk, DiskFate::old);
  EXPECT_EQ(scenario.events[8].rtc_step, -600 * kSecond);
}

TEST(Scenario, OverridesWinAndTheSourceRebuildsIt) {
  const Scenario first =
      shipped("lopsided", {"radio.bias_us=10", "radio.timestamps=mac", "seed=7", "seed=8"});
  const Scenario again = parse_scenario(first.source.toml, first.source.layout_csv, first.source.overrides);
  for (const Scenario* scenario : {&first, &again}) {
    EXPECT_EQ(scenario->seed, 8U);
    EXPECT_EQ(scenario->radio.bias_us, 10);
    EXPECT_EQ(scenario->radio.outward_bias_us, 25);
    EXPECT_TRUE(scenario->radio.mac_timestamps);
  }
}

TEST(Scenario, ErrorsNameTheLineAndTheCause) {
  const std::string event = "[[event]]\nat_s = 1\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"\nsead = 1", "scenario:2: unknown key 'sead'"},
      {"[radio]\nloss = 0.1\nlos = 1", "scenario:3: unknown key 'los' in [radio]"},
      {"[radio]\nloss = 5", "scenario:2: loss = 5 is out of range"},
      {"[radio]\nloss = nan", "scenario:2: loss = nan is out of range"},
      {"[radio]\nloss = '0.1'", "scenario:2: loss must be a number"},
      {"[radio]\ntimestamps = 'hardware'", "must be one of queued, mac"},
      {"[mine]\nvehicles = 1.5", "scenario:2: vehicles takes a whole number"},
      {"\n\nseed = = 1", "scenario:3:"},
      {"radio = 1", "radio must be a table"},
      {"[event]\nat_s = 1", "double brackets"},
      {"[oscillator]\nbatch_bias_ppm = 60", "scenario:2: batch_bias_ppm = 60 is out of range"},
      {event + "do = 'cut'\nwhere = ['main@30',\n'nowhere@5']",
       "scenario:5: the place 'nowhere@5' does not exist"},
      {event + "do = 'cut'\nwhere = 'main@601'", "main runs from 0 to 600 m"},
      {event + "do = 'cut'", "scenario:1: a cut event needs the key where"},
      {event + "do = 'pause'\nppm = 1", "scenario:4: unknown key 'ppm' in a pause event"},
      {event + "do = 'kill'\ndevices = [35]", "scenario:4: devices = 35 is out of range"},
      {event + "do = 'kill'\ndevices = [3]\ntunnels = 'main'", "not both"},
      {event + "do = 'kill'\ntunnels = 'east-*'", "no tunnel's name matches"},
      {event + "do = 'kill'\ntimes = 2", "times needs every_s"},
      {event + "do = 'anchor_down'", "needs an [anchor] table"},
  };
  for (const auto& [toml, message] : cases) EXPECT_THAT(refusal(toml), HasSubstr(message)) << toml;
  EXPECT_THAT(refusal("", kLooped, {"radio.los=1"}), HasSubstr("--set radio.los=1: unknown key 'los'"));
  EXPECT_THAT(refusal("", kLooped, {"seed"}), HasSubstr("write key=value"));
  EXPECT_THROW((void)shipped("no-such-file"), BadInput);
}

TEST(LayoutFile, ErrorsNameTheLineAndTheCause) {
  const std::string head(kStraight);
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "layout:1: no row has the columns"},
      {"tunnel,from,to,length_m\n", "no tunnels"},
      {head + "side,later@30,,60\nlater,portal,,60", "layout:3: the place 'later@30' does not exist"},
      {head + "side,main@30,,0", "layout:3: length_m = 0 is not positive"},
      {head + "side,main@30,,far", "layout:3: length_m is 'far'"},
      {head + "side,main@30,,1,800", "layout:3:"},
      {head + "side,main@30,,30,000", "layout:3:"},
      {head + "main,main@30,,60", "layout:3: there is already a tunnel 'main'"},
      {head + "side,main@30,,3e12", "at most"},
  };
  for (const auto& [csv, message] : cases) EXPECT_THAT(refusal("", csv), HasSubstr(message)) << csv;
}

TEST(LayoutFile, SurveyedLengthsAndJunctionsGoToTheNearestDevice) {
  const Layout layout = parse_layout(
      "tunnel,from,to,length_m\ndecline,portal,,1797.2\nlevel,decline@641.5,,100\nbay,level@100,,4\n",
      "layout", 30);
  EXPECT_EQ(layout.fixed_devices(), 1U + 60 + 3 + 1);
  EXPECT_EQ(layout.tunnels()[1].from.metres, 630);
  EXPECT_EQ(layout.tunnels()[2].from.metres, 90);
  EXPECT_EQ(layout.moved_m(), 26);
  EXPECT_THROW((void)layout.parse_place("level@101"), BadInput);
}

TEST(ScenarioFile, SensorsStampAtTheirOwnRatesBesideTheRandomLoad) {
  const Scenario scenario = parse_scenario(
      "[load]\nstamps_per_s = 1\nzipf = 0\nsensors = [{where = 'main@100', stamps_per_s = 3}]", kStraight);
  StampSchedule schedule(scenario);
  std::array<double, 2> per_s{};
  while (schedule.next() < 1000 * kSecond) per_s.at(schedule.pop().device == 3 ? 1 : 0) += 1e-3;
  EXPECT_NEAR(per_s[0], 1, 0.15);
  EXPECT_NEAR(per_s[1], 3, 0.25);
  EXPECT_THAT(refusal("[load]\nsensors = [{stamps_per_s = 3}]"), HasSubstr("a sensor is at one place"));
}

TEST(LayoutFile, ReadsWhatSpreadsheetsSave) {
  const Scenario scenario = parse_scenario(
      "",
      "\xEF\xBB\xBFOur mine\r\n\r\nLength_m; Tunnel "
      ";From;To;Note\r\n600;\"main\";portal;;\"a;b\"\r\n;;;;\r\n300;bypass;main@150;main@450;\r\n");
  EXPECT_EQ(scenario.devices(), 30U);
  EXPECT_EQ(scenario.layout.tunnels()[1].to.value_or(Place{}).metres, 450);
}

}  // namespace
}  // namespace meshtime::lab
