#include "lab/sim/simulation.h"

#include <gmock/gmock.h>

#include <fstream>
#include <set>
#include <sstream>

#include "lab/sim/test_core.h"
#include "lab/world/cast.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

constexpr std::string_view kRough = R"(
duration_s = 12
settle_s = 2
sample_s = 0.5
mine = {vehicles = 12, vehicle_speed_m_s = 40, start_within_s = 1}
anchor = {devices = 3}
load = {stamps_per_s = 30}
event = [
  {at_s = 2, for_s = 1, do = "cut", where = "main@615", every_s = 3, times = 3},
  {at_s = 3, for_s = 4, do = "link", share = 0.3, duplicate = 0.2, reorder = 0.2},
  {at_s = 4, for_s = 2, do = "kill", share = 0.2, disk = "old", disk_age_s = 1},
  {at_s = 5, for_s = 3, do = "pause", share = 0.2},
  {at_s = 6, for_s = 1, do = "clock_fault", share = 0.1, step_us = -5000, rate_ppm = 300},
  {at_s = 7, do = "burst", stamps_each = 3, within_s = 0.5},
]
)";
constexpr std::string_view kRings =
    "tunnel,from,to,length_m\nmain,portal,,1800\nloop,main@300,main@1500,900\nlink,loop@450,main@900,"
    "300\nstub,main@330,,600\n";

/// What each device had been through by each round.
std::vector<GroupId> histories(const Scenario& scenario, std::size_t threads, std::size_t region_size) {
  std::vector<GroupId> digests;
  const SimResult result = simulate(
      scenario, {.cores = ChattyCore::factory(kSecond / 4), .threads = threads, .region_size = region_size});
  digests.reserve(result.outcome.answers.size());
  for (const check::AnswerRow& row : result.outcome.answers) digests.push_back(row.seen.answer.group);
  EXPECT_GT(result.outcome.extra.at("frames_collided"), 1000);
  return digests;
}

TEST(Simulation, IsTheSameHoweverItIsDivided) {
  for (const std::string radio : {"radio.timestamps=queued", "radio.timestamps=mac", "radio.fixed_delay_us=0",
                                  "power.wake_us=150", "gateways.where=['portal', 'main@900', 'loop@600']"}) {
    const Scenario scenario = parse_scenario(kRough, kRings, {radio});
    const std::vector<GroupId> undivided = histories(scenario, 1, 0);
    ASSERT_GT(undivided.size(), 2000U);
    EXPECT_TRUE(histories(scenario, 1, 3) == undivided);
    EXPECT_TRUE(histories(scenario, 2, 40) == undivided);
    EXPECT_TRUE(histories(scenario, 3, 15) == undivided);
    EXPECT_FALSE(histories(parse_scenario(kRough, kRings, {radio, "seed=2"}), 1, 0) == undivided);
  }
}

TEST(Simulation, ANewEraSeatsOnlyWhatTheChosenDeviceCanReach) {
  const Scenario scenario = parse_scenario(R"(
duration_s = 60
event = [{at_s = 10, do = "cut", where = "main@255"}, {at_s = 20, do = "new_era", devices = [15, 0]}]
)",
                                           kStraight);
  const SimResult result = simulate(scenario, {.cores = make_device});
  ASSERT_EQ(result.outcome.seatings.size(), 2U);
  EXPECT_THAT(result.outcome.seatings[1].voters,
              testing::AllOf(testing::SizeIs(12), testing::Each(testing::Ge(9U))));
  std::map<DeviceNumber, std::set<BootId>> boots;
  for (const check::AnswerRow& row : result.outcome.answers)
    boots[row.seen.device].insert(row.seen.answer.boot);
  for (const auto& [device, seen] : boots) EXPECT_EQ(seen.size(), device < 9 ? 1U : 2U) << device;
}

TEST(Simulation, KeysChangeAndDevicesStopInTurn) {
  const Scenario scenario = parse_scenario(R"(
duration_s = 200
settle_s = 50
event = [
  {at_s = 55, do = "rotate", devices = [2, 9], for_s = 10},
  {at_s = 60, do = "revoke", devices = [20]},
  {at_s = 60, do = "burst", devices = [20], stamps_each = 1, within_s = 0},
  {at_s = 70, do = "rotate", devices = [2, 20]},
  {at_s = 80, do = "stop", devices = [2, 9], apart_s = 3, for_s = 2},
  {at_s = 195, do = "burst", devices = [2, 9, 20], stamps_each = 1},
]
)",
                                           kStraight);
  std::vector<std::size_t> keys(scenario.devices());
  const Cast cast(scenario);
  const SimResult result =
      simulate(scenario, {.cores = make_device,
                          .keep_disk = [&](const Roster& roster, DeviceNumber device, const auto& /*read*/) {
                            keys[device] = roster.keys(cast.id_of(device)).size();
                          }});
  EXPECT_EQ((std::array{keys[2], keys[9], keys[20]}), (std::array<std::size_t, 3>{3, 2, 1}));
  std::vector<check::Event> outages = result.outcome.events;
  std::erase_if(outages, [](const check::Event& event) { return event.action != "stop"; });
  ASSERT_EQ(outages.size(), 2U);
  EXPECT_EQ(outages[0].to_ns, outages[0].from_ns + 2 * kSecond);
  EXPECT_GE(outages[1].from_ns, outages[0].from_ns + 5 * kSecond);
  EXPECT_THAT(outages[1].devices, testing::ElementsAre(9U));
  ASSERT_EQ(result.outcome.stamps.size(), 4U);
  EXPECT_TRUE(result.outcome.stamps[0].recovered) << "it had not yet heard that it was revoked";
  for (std::size_t later = 1; later < 4; ++later) {
    const check::StampRow& stamp = result.outcome.stamps[later];
    EXPECT_EQ(stamp.issued_ns.has_value(), stamp.seen.device != 20);
    EXPECT_EQ(stamp.recovered, stamp.seen.device != 20);
    EXPECT_EQ(stamp.copies > 1, stamp.seen.device != 20) << "neighbours know the new keys";
  }
  EXPECT_EQ(result.judgement.violations, 0U) << result.judgement.summary;
}

std::string contents(const std::filesystem::path& file) {
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  return text.str();
}

TEST(Simulation, WritesTheSameBytesForTheRealDeviceOnAnyThreads) {
  const Scenario scenario =
      parse_scenario("duration_s = 150\nsettle_s = 120\nmine.vehicles = 2\nload.stamps_per_s = 5", kLooped);
  const std::filesystem::path folder =
      std::filesystem::path(testing::TempDir()) / ("meshtime-sim-" + std::to_string(getpid()));
  const SimResult result = simulate(scenario, {.cores = make_device}, folder / "one");
  (void)simulate(scenario, {.cores = make_device, .threads = 2, .region_size = 15}, folder / "two");
  std::size_t files = 0;
  for (const auto& entry : std::filesystem::directory_iterator(folder / "one")) {
    EXPECT_TRUE(contents(entry.path()) == contents(folder / "two" / entry.path().filename())) << entry.path();
    ++files;
  }
  std::filesystem::remove_all(folder);
  EXPECT_GE(files, 6U);
  EXPECT_EQ(result.judgement.violations, 0U) << result.judgement.summary;
  ASSERT_GT(result.outcome.stamps.size(), 600U);
  EXPECT_TRUE(result.outcome.stamps.back().recovered);
}

TEST(Simulation, ABranchWritesTheSameBytesAsAWholeRun) {
  const std::filesystem::path folder =
      std::filesystem::path(testing::TempDir()) / ("meshtime-branches-" + std::to_string(getpid()));
  std::filesystem::create_directories(folder);
  const Scenario trunk = parse_scenario(kRough, kRings, {"gateways.where=['portal']"});
  std::vector<Scenario> branches;
  for (const std::string_view events :
       {R"(event = [{at_s = 6.5, for_s = 2, do = "cut", where = "loop@465"}])",
        R"(event = [{at_s = 7, for_s = 1, do = "kill", share = 0.3, disk = "old", disk_age_s = 5}])", ""}) {
    const std::filesystem::path file = folder / (std::to_string(branches.size()) + ".toml");
    std::ofstream(file) << events;
    branches.push_back(with_events(trunk, file));
  }
  const SimOptions options{.cores = ChattyCore::factory(kSecond / 4), .threads = 2, .region_size = 15};
  const auto all_but_one = [](const Scenario& branch, const SimResult&) { return branch.name != "1"; };
  EXPECT_EQ(simulate_branches(trunk, branches, options, folder, all_but_one), 1U);
  std::set<std::string> answers;
  for (const Scenario& branch : branches) {
    (void)simulate(branch, options, folder / "whole");
    for (const auto& entry : std::filesystem::directory_iterator(folder / "whole")) {
      EXPECT_TRUE(contents(entry.path()) == contents(folder / branch.name / entry.path().filename()))
          << branch.name << ": " << entry.path();
    }
    answers.insert(contents(folder / branch.name / "answers.csv"));
  }
  EXPECT_EQ(answers.size(), branches.size());
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace meshtime::lab
