#include "lab/sweep/sweep.h"

#include <gmock/gmock.h>

#include <set>

#include "host/os/workers.h"
#include "lab/sim/crew.h"
#include "lab/sim/test_core.h"
#include "lab/world/director.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

void expect_to_pass(const std::vector<std::uint64_t>& seeds, bool beyond) {
  std::vector<TrialResult> results(seeds.size());
  Crew crew(std::min<std::size_t>(usable_cores(), 4));
  crew.for_each(crew.size(), seeds.size(),
                [&](std::size_t i) { results[i] = run_trial(draw_trial(seeds[i], beyond)); });
  for (std::size_t i = 0; i < seeds.size(); ++i) {
    EXPECT_THAT(results[i].failures, testing::IsEmpty())
        << "meshtime-lab sweep --seed " << seeds[i] << (beyond ? " --beyond" : "");
  }
}

std::vector<std::uint64_t> first_seeds(std::size_t count) {
  std::vector<std::uint64_t> seeds;
  while (seeds.size() < count) seeds.push_back(seeds.size() + 1);
  return seeds;
}

TEST(Sweep, FixedSeedsKeepEveryPromiseAndMend) { expect_to_pass(first_seeds(200), false); }

TEST(Sweep, SeedsThatOnceFailedPass) {
  expect_to_pass({2014, 2038, 2093, 2170, 2283, 2290, 2316, 2404, 2870}, false);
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
  EXPECT_EQ(kinds.size(), 13U + static_cast<std::size_t>(Lie::backdate));
}

}  // namespace
}  // namespace meshtime::lab
