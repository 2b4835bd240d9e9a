#include "lab/sweep/sweep.h"

#include <gmock/gmock.h>

#include <set>

#include "host/os/workers.h"
#include "lab/check/index.h"
#include "lab/liar/liars.h"
#include "lab/sim/crew.h"
#include "lab/sim/test_core.h"
#include "lab/world/director.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

void expect_to_pass(const std::vector<Trial>& trials) {
  std::vector<TrialResult> results(trials.size());
  Crew crew(std::min<std::size_t>(usable_cores(), 4));
  crew.for_each(crew.size(), trials.size(), [&](std::size_t i) { results[i] = run_trial(trials[i]); });
  for (std::size_t i = 0; i < trials.size(); ++i) {
    EXPECT_THAT(results[i].failures, testing::IsEmpty())
        << trials[i].settings.substr(0, trials[i].settings.find('\n'));
  }
}

void expect_to_pass(const std::vector<std::uint64_t>& seeds, bool beyond) {
  std::vector<Trial> trials;
  trials.reserve(seeds.size());
  for (const std::uint64_t seed : seeds) trials.push_back(draw_trial(seed, beyond, true));
  expect_to_pass(trials);
}

std::vector<std::uint64_t> first_seeds(std::size_t count) {
  std::vector<std::uint64_t> seeds;
  while (seeds.size() < count) seeds.push_back(seeds.size() + 1);
  return seeds;
}

TEST(Sweep, FixedSeedsKeepEveryPromiseAndMend) { expect_to_pass(first_seeds(200), false); }

// Not all of these mend yet: see docs/sweep.md.
TEST(Sweep, MinesWithChannelsKeepEveryPromise) {
  std::vector<Trial> trials;
  for (const std::uint64_t seed : first_seeds(60)) {
    Trial trial = draw_trial(seed, false);
    if (trial.settings != draw_trial(seed, false, true).settings) trials.push_back(std::move(trial));
  }
  ASSERT_GE(trials.size(), 10U);
  Crew crew(std::min<std::size_t>(usable_cores(), 4));
  crew.for_each(crew.size(), trials.size(), [&](std::size_t i) {
    const Scenario scenario = parse_scenario(trials[i].toml(100), trials[i].layout_csv);
    const check::Judgement judgement =
        simulate(scenario, {.cores = make_device, .liars = make_liar}).judgement;
    EXPECT_EQ(judgement.violations, 0U) << judgement.summary;
  });
}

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

TEST(Sweep, MinesMendAfterTheAssumptionsAreBroken) { expect_to_pass(first_seeds(20), true); }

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
  for (const std::uint64_t seed : first_seeds(300)) {
    const Trial trial = draw_trial(seed, false);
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
  EXPECT_EQ(kinds.size(), 17U + lie_names().size());
}

}  // namespace
}  // namespace meshtime::lab
