// The checker excuses late stamps under a load that is over the capacity. No mine that is measured may have
// one.
#include <gtest/gtest.h>

#include "lab/check/capacity.h"
#include "lab/describe/describe.h"
#include "lab/world/schedule.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

/// The stamps that a run asks for, were every device to work throughout.
check::Outcome load_of(const Scenario& scenario) {
  Mine mine(scenario);
  mine.plan(scenario.duration);
  check::Outcome run;
  run.setup = describe_setup(mine, "sim");
  run.setup.within_capacity = false;
  run.vehicles = describe_vehicles(mine, scenario.duration);
  Director director(mine);
  StampSchedule stamps(scenario);
  for (const Event& event : scenario.events) {
    if (event.action == Action::burst) stamps.add_burst(event, director.choose(event));
  }
  while (stamps.next() < scenario.duration) {
    const StampOrder order = stamps.pop();
    check::Observation& seen = run.stamps.emplace_back().seen;
    seen.device = order.device;
    seen.true_ns = run.setup.start_ns + order.at;
  }
  return run;
}

std::size_t devices_over_capacity(const check::Outcome& run) {
  const check::Index index(run);
  check::Load load(index);
  std::size_t count = 0;
  for (check::Device device = 0; device < run.setup.sites.size(); ++device)
    count += load.within_capacity(device, run.setup.start_ns, index.end_ns()) ? 0U : 1U;
  return count;
}

TEST(Load, OfTheTargetAndTheAccidentsIsWithinTheCapacity) {
  for (const char* name : {"rockburst", "early-rockburst", "aftershocks", "district-accident",
                           "buried-gateway", "dense-level", "small-dense", "busy-road", "rockburst-district",
                           "working-mine", "working-district", "working-accident"}) {
    const Scenario scenario = shipped(name);
    EXPECT_EQ(devices_over_capacity(load_of(scenario)), 0U) << name;
    EXPECT_TRUE(describe_setup(Mine(scenario), "sim").within_capacity)
        << name << " has an excuse on other seeds";
    const auto& [toml, layout_csv, overrides] = scenario.source;
    EXPECT_TRUE(parse_scenario(toml, layout_csv, overrides, scenario.name + ".toml").within_capacity) << name;
  }
}

TEST(Load, OfAftershocksOnOneChannelIsOverIt) {
  EXPECT_GT(
      devices_over_capacity(load_of(shipped("aftershocks", {"radio.channels=1", "load.stamps_per_s=60"}))),
      0U);
}

}  // namespace
}  // namespace meshtime::lab
