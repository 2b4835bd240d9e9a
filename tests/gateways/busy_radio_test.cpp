#include <fmt/core.h>
#include <gmock/gmock.h>

#include <set>

#include "host/monitor/mine_view.h"
#include "lab/sim/simulation.h"
#include "lab/world/cast.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

TEST(BusyRadio, NoSoundDeviceShowsAsDead) {
  const Scenario scenario = parse_scenario(R"(
      duration_s = 800
      radio = {bit_rate = 250_000, max_frame_bytes = 116, overhead_bytes = 17, timestamps = "mac", loss = 0.1}
      power = {}
      gateways = {where = ["portal"]}
      load = {stamps_per_s = 12, zipf = 0}
      event = [{at_s = 500, do = "kill", devices = [30]}])",
                                           "tunnel,from,to,length_m\nmain,portal,,2400\n");
  const Cast cast(scenario);
  const RosterPtr roster = cast.roster(ed25519());
  std::set<DeviceNumber> overdue;
  std::set<DeviceNumber> silent;
  const auto see = [&](Nanos now, const MineReport& report) {
    if (now < 300 * kSecond) return;
    for (const monitor::DeviceView& view :
         monitor::judge_mine(report, *roster, cast.id_of(0), monitor::kDefaultWithin).devices) {
      if (view.health() == nullptr) overdue.insert(cast.number_of(view.device));
      if (view.silent) silent.insert(cast.number_of(view.device));
    }
  };
  simulate(scenario, {.cores = make_device, .see_mine = see});
  overdue.erase(30);
  EXPECT_THAT(overdue, testing::IsEmpty());
  EXPECT_THAT(silent, testing::ElementsAre(30U));
}

}  // namespace
}  // namespace meshtime::lab
