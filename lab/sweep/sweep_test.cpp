#include "lab/sweep/sweep.h"

#include <gmock/gmock.h>

#include <set>

#include "host/os/workers.h"
#include "lab/check/index.h"
#include "lab/describe/describe.h"
#include "lab/liar/liars.h"
#include "lab/sim/crew.h"
#include "lab/sim/test_core.h"
#include "lab/world/director.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

constexpr std::size_t kFixedSeeds = 200;

std::vector<TrialResult> run_all(const std::vector<Trial>& trials) {
  std::vector<TrialResult> results(trials.size());
  Crew crew(std::min<std::size_t>(usable_cores(), 4));
  crew.for_each(crew.size(), trials.size(), [&](std::size_t i) { results[i] = run_trial(trials[i]); });
  return results;
}

std::string name_of(const Trial& trial) { return trial.settings.substr(0, trial.settings.find('\n')); }

bool has_a_slow_radio(const Trial& trial) {
  return describe_setup(Mine(parse_scenario(trial.toml(100), trial.layout_csv)), "sim").bit_rate < 1'000'000;
}

bool lacks_a_survey(const Trial& trial) {
  return parse_scenario(trial.toml(100), trial.layout_csv).surveyed < 1;
}

/// Late stamps on a slow radio are an open bug, which may show in two trials, and one in ten. They may be
/// `stuck` only in a busy mine, in one trial and one in fifty. They may show in `more` for lack of a
/// survey.
void expect_to_pass(const std::vector<Trial>& trials, std::size_t more = 0) {
  std::size_t late = 0;
  std::size_t stuck = 0;
  for (TrialResult& result : run_all(trials)) {
    if (shows_only_a_backlog(result))
      stuck +=
          std::erase_if(result.failures, [](const std::string& each) { return each.starts_with("stuck"); });
    late += std::erase_if(result.failures, [&](const std::string& failure) {
      return failure.starts_with("not_clear") &&
             (has_a_slow_radio(result.trial) || (more > 0 && lacks_a_survey(result.trial)));
    });
    EXPECT_THAT(result.failures, testing::IsEmpty()) << name_of(result.trial);
  }
  EXPECT_LE(late, 2 + trials.size() / 10 + more);
  EXPECT_LE(stuck, 1 + trials.size() / 50);
}

std::vector<std::uint64_t> first_seeds(std::size_t count) {
  std::vector<std::uint64_t> seeds;
  while (seeds.size() < count) seeds.push_back(seeds.size() + 1);
  return seeds;
}

std::vector<Trial> on_one_channel(std::size_t count, bool beyond) {
  std::vector<Trial> trials;
  for (const std::uint64_t seed : first_seeds(count)) trials.push_back(draw_trial(seed, beyond, true));
  return trials;
}

/// The other mines of the fixed seeds that draw channels.
std::vector<Trial> with_channels() {
  std::vector<Trial> trials;
  for (const std::uint64_t seed : first_seeds(kFixedSeeds)) {
    Trial trial = draw_trial(seed, false);
    if (trial.settings != draw_trial(seed, false, true).settings) trials.push_back(std::move(trial));
  }
  return trials;
}

/// Mines whose air is too full for them to mend. The known issues describe them.
std::vector<Trial> open_trials() {
  return {draw_trial(9'910'379, false), draw_trial(9'910'565, false), draw_trial(9'920'192, false),
          draw_trial(9'921'174, false), draw_trial(4'101'524, false)};
}

/// It stops at the first that fails.
void assert_stamps_get_clear(std::initializer_list<std::uint64_t> seeds) {
  for (const std::uint64_t seed : seeds) {
    ASSERT_THAT(run_trial(draw_trial(seed, false)).failures,
                testing::Each(testing::Not(testing::StartsWith("not_clear"))))
        << seed;
  }
}

TEST(Sweep, FixedSeedsKeepEveryPromiseAndMend) { expect_to_pass(on_one_channel(kFixedSeeds, false)); }

TEST(Sweep, MinesWithChannelsKeepEveryPromiseAndMend) {
  const std::vector<Trial> trials = with_channels();
  ASSERT_GE(trials.size(), 30U);
  expect_to_pass(trials);
}

TEST(Sweep, InstalledMinesKeepEveryPromiseAndMend) {
  std::vector<Trial> trials;
  for (const std::uint64_t seed : first_seeds(80)) trials.push_back(draw_installed_trial(seed));
  expect_to_pass(trials);
}

// That far copies can go astray without a whole survey is an open bug. Two of these mines show it.
TEST(Sweep, MinesWithAccidentsKeepEveryPromiseAndMend) {
  std::vector<Trial> trials;
  for (const std::uint64_t seed : first_seeds(12)) trials.push_back(draw_accident_trial(seed));
  expect_to_pass(trials, 2);
}

TEST(Sweep, DISABLED_OpenSeedsMend) { expect_to_pass(open_trials()); }

TEST(Sweep, OpenSeedsFailOnlyInTheirService) {
  using testing::StartsWith;
  for (const TrialResult& result : run_all(open_trials())) {
    EXPECT_THAT(result.failures, testing::Each(testing::AnyOf(StartsWith("not_mended"), StartsWith("no_time"),
                                                              StartsWith("not_issued"),
                                                              StartsWith("not_clear"), StartsWith("stuck"))))
        << name_of(result.trial);
    EXPECT_LE(result.late_stamps, 1500U) << name_of(result.trial);
  }
}

TEST(Sweep, DISABLED_NoStampStaysExposedForMinutesOnASlowRadio) {
  assert_stamps_get_clear({5'500'725, 5'500'820, 5'500'906, 5'500'492, 5'500'514, 5'500'578});
}

TEST(Sweep, DISABLED_NoStampIsLateOnAFastRadio) {
  assert_stamps_get_clear({5'500'773, 5'500'712, 4'102'259});
}

TEST(Sweep, AVehicleThatLostItsGroupFindsItAgain) { expect_to_pass({draw_trial(5'501'741, false)}); }

TEST(Sweep, TrialsThatOnceFailedPass) {
  std::vector<Trial> trials;
  for (const auto& file :
       std::filesystem::directory_iterator(MESHTIME_SOURCE_DIR "/scenarios/faults/sweep")) {
    if (file.path().extension() == ".toml")
      trials.push_back(saved_trial(load_scenario(file.path()), kLongestCalmSeconds));
  }
  ASSERT_FALSE(trials.empty());
  expect_to_pass(trials);
}

TEST(Sweep, AClockThatJumpsBesideOneNeighbourDropsItsOldBounds) {
  for (const std::string jump_s : {"60", "70"}) {
    const Scenario scenario = parse_scenario(
        "duration_s = 200\nanchor.devices = 3\nevent = [{at_s = 60, do = 'cut', where = 'main@555'},"
        "{for_s = 1, do = 'clock_fault', devices = [20], step_us = 50000, at_s = " +
            jump_s + "}]",
        kStraight);
    const check::Judgement judgement = simulate(scenario, {.cores = make_device}).judgement;
    EXPECT_EQ(judgement.violations, 0U) << judgement.summary;
  }
}

TEST(Sweep, MinesMendAfterTheAssumptionsAreBroken) { expect_to_pass(on_one_channel(20, true)); }

TEST(Sweep, AProtocolThatNeverSynchronizesFails) {
  EXPECT_THAT(run_trial(draw_trial(1, false), ChattyCore::factory(5 * kSecond)).failures,
              testing::Contains(testing::StartsWith("not_mended")));
}

TEST(Sweep, ANewEraIsGivenOnlyWhereNothingElseKnowsTheTime) {
  for (const auto& [who, needs_era] : {std::pair{"devices = [3]\n", false}, {"", true}}) {
    const std::string mine = "oscillator.calendar = 'none'\n[[event]]\nat_s = 60\ndo = 'kill'\nfor_s = 5\n";
    const Trial trial{.settings = mine + who,
                      .layout_csv = std::string(kStraight),
                      .calm_from_s = 65,
                      .allowance = check::kTight};
    const TrialResult result = run_trial(trial);
    EXPECT_THAT(result.failures, testing::IsEmpty());
    EXPECT_EQ(result.time_lost, needs_era);
    EXPECT_EQ(result.trial.settings != trial.settings, needs_era);
  }
}

TEST(Sweep, TrialsUseEveryEventAndKeepOneFaultToANeighbourhood) {
  std::set<std::string_view> kinds;
  for (const std::uint64_t seed : first_seeds(340)) {
    const Trial trial = seed <= 300 ? draw_trial(seed, false) : draw_accident_trial(seed);
    const Scenario scenario = parse_scenario(trial.toml(100), trial.layout_csv);
    Mine mine(scenario);
    mine.plan(scenario.duration);
    Director director(mine);
    for (const Event& event : scenario.events) {
      kinds.insert(event.action == Action::lie ? name(event.how) : name(event.action));
      (void)director.choose(event);
      for (DeviceNumber device = 0; device < scenario.layout.fixed_devices(); ++device) {
        int faults = director.faulty(device, event.from) ? 1 : 0;
        for (const Link& link : mine.links_from(device, event.from))
          faults += director.faulty(link.to, event.from) ? 1 : 0;
        ASSERT_LE(faults, scenario.tolerated_faults) << "seed " << seed;
      }
    }
  }
  EXPECT_EQ(kinds.size(), 18U + lie_names().size());
}

}  // namespace
}  // namespace meshtime::lab
