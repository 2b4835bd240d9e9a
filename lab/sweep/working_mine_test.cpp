#include "lab/sweep/working_mine.h"

#include <gmock/gmock.h>

#include "lab/check/test_mine.h"
#include "lab/describe/describe.h"
#include "lab/sweep/working_result.h"

namespace meshtime::lab {
namespace {

auto between(double least, double most) { return testing::AllOf(testing::Ge(least), testing::Le(most)); }

TEST(WorkingMines, KeepToTheirRangesAndDrawEveryHardship) {
  std::map<std::string, double> hardships;
  for (std::uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    const bool small = seed >= 40;
    const WorkingMine drawn = draw_working_mine(seed, {.small = small});
    const Scenario scenario = parse_scenario(drawn.toml, drawn.layout_csv);
    const WorkingResult idle = judge_working_mine({describe_setup(Mine(scenario), "sim")}, drawn.calm_until);
    EXPECT_THAT(static_cast<double>(scenario.devices()), small ? between(40, 80) : between(100, 400));
    const bool has_rooms = drawn.layout_csv.find("room") != std::string::npos;
    EXPECT_THAT((std::array{idle.neighbours_p50, idle.neighbours_max}),
                testing::Each(has_rooms ? between(4, 60) : between(6, 30)));
    EXPECT_FALSE(idle.served());
    hardships["rooms"] += has_rooms ? 1 : 0;
    hardships["traffic"] += scenario.mine.vehicles > scenario.devices() / 5 ? 1 : 0;
    hardships["noise"] += std::ranges::count(scenario.events, Action::jam, &Event::action) > 0 ? 1 : 0;
    hardships["no survey"] += scenario.surveyed == 0 ? 1 : 0;
  }
  EXPECT_THAT(hardships, testing::Each(testing::Pair(testing::_, between(12, 60))));
}

TEST(WorkingMines, ServeOnlyIfTightAndIssuingUntilTheAccident) {
  using namespace check::test;
  const auto served = [](const check::Outcome& run) {
    return judge_working_mine(run, 120 * kSecond).served();
  };
  check::Outcome run = calm_run();
  during(run, 120, 200, silence);
  add_stamp(run, 1, 130).issued_ns.reset();
  EXPECT_TRUE(served(run));
  during(run, 50, 52, [](check::Observation& seen) { place(seen, 0, 300 * kMicrosecond); });
  EXPECT_FALSE(served(run));
  for (check::Site& site : run.setup.sites) site.limit_ns = 100 * kMicrosecond;
  EXPECT_TRUE(served(run));
  add_stamp(run, 1, 90).issued_ns.reset();
  EXPECT_FALSE(served(run));
}

}  // namespace
}  // namespace meshtime::lab
