#include "lab/sweep/hunt.h"

#include <gtest/gtest.h>

#include "lab/check/test_mine.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

Scenario short_run() {
  return parse_scenario("duration_s = 260\nsettle_s = 160\nanchor.devices = 3", kStraight);
}

TEST(Hunt, HarmGrowsAsIntervalsComeApartAndLeapsWhenTheyMiss) {
  std::vector<Harm> harms;
  for (const Nanos apart_us : {0, 150, 250}) {
    check::Outcome run = check::test::calm_run();
    check::test::place(check::test::answer(run, 50, 4), apart_us * kMicrosecond);
    harms.push_back(harm_of(check::Analysis(run)));
  }
  EXPECT_EQ(harms[1].strain, 0.75);
  EXPECT_GT(harms[1].score(), harms[0].score());
  EXPECT_EQ(harms[2].broken, "group_overlap overlap");
}

TEST(Hunt, KeepsTheWorstAndCanBeRepeated) {
  const Scenario scenario = short_run();
  const Catch first = hunt(scenario, {.lies = {"split"}, .generations = 1}).at(0);
  const Catch later = hunt(scenario, {.lies = {"split"}, .generations = 2, .threads = 2}).at(0);
  EXPECT_GE(later.harm.score(), first.harm.score());
  EXPECT_EQ(parse_scenario(scenario_text(scenario, later.plot), kStraight).events.at(0).how, Lie::split);
}

TEST(Hunt, NoLiarInAnyRoleBreaksAPromise) {
  HuntOptions options{.generations = 1, .threads = 2};
  for (const std::string_view lie : lie_names()) options.lies.emplace_back(lie);
  const Scenario scenario = short_run();
  for (const auto& [plot, harm] : hunt(scenario, options))
    EXPECT_EQ(harm.broken, "") << scenario_text(scenario, plot);
}

}  // namespace
}  // namespace meshtime::lab
