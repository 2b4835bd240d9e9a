// Neighbours can forget whom they have lost.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <set>

#include "host/monitor/mine_view.h"
#include "lab/sim/simulation.h"
#include "lab/world/cast.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

TEST(Forgotten, TheDeadShowAsSilentWhateverHasRestartedSince) {
  const std::array restarted{R"(where = "main@780", radius_m = 300)", R"(where = "portal", radius_m = 2000)"};
  // Device 25 is a gateway.
  const std::array<std::set<DeviceNumber>, 2> destroyed{{{24, 27}, {25, 27}}};
  for (unsigned seed = 0; seed < 4; ++seed) {
    const std::set<DeviceNumber>& dead = destroyed.at(seed % 2);
    const Scenario scenario = parse_scenario(fmt::format(R"(
        seed = {}
        duration_s = 300
        gateways = {{where = ["portal", "main@750"]}}
        event = [{{at_s = 130, do = "kill", devices = [{}, 27]}}, {{at_s = 140, do = "kill", for_s = 10, {}}}])",
                                                         seed, *dead.begin(), restarted.at(seed / 2)),
                                             "tunnel,from,to,length_m\nmain,portal,,1050\n");
    const Cast cast(scenario);
    const RosterPtr roster = cast.roster(ed25519());
    std::set<std::set<DeviceNumber>> views;
    const auto see = [&](Nanos now, const MineReport& report) {
      std::set<DeviceNumber> silent;
      for (const monitor::DeviceView& view :
           monitor::judge_mine(report, *roster, cast.id_of(0), monitor::kDefaultWithin).devices) {
        if (view.silent) silent.insert(cast.number_of(view.device));
      }
      if (now >= 250 * kSecond) views.insert(silent);
    };
    simulate(scenario, {.cores = make_device, .see_mine = see});
    EXPECT_THAT(views, testing::ElementsAre(dead)) << seed;
  }
}

TEST(Forgotten, PassingVehiclesDoNotMakeNeighboursForgetTheDead) {
  const Scenario scenario = parse_scenario(R"(
      duration_s = 400
      mine = {vehicles = 16, vehicle_speed_m_s = 4}
      gateways = {where = ["portal"]}
      event = [{at_s = 100, do = "kill", devices = [15]}])",
                                           "tunnel,from,to,length_m\nmain,portal,,900\n");
  const Cast cast(scenario);
  const RosterPtr roster = cast.roster(ed25519());
  std::set<std::string_view> fates;
  const auto see = [&](Nanos now, const MineReport& report) {
    for (const monitor::DeviceView& view :
         monitor::judge_mine(report, *roster, cast.id_of(0), monitor::kDefaultWithin).devices) {
      if (now >= 220 * kSecond && view.device == cast.id_of(15)) fates.insert(view.fate);
    }
  };
  simulate(scenario, {.cores = make_device, .see_mine = see});
  EXPECT_THAT(fates, testing::ElementsAre("dead"));
}

}  // namespace
}  // namespace meshtime::lab
