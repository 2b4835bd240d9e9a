// The distances that devices read from a survey are held against the true ones, in drawn mines.
#include "device/net/tunnel_map.h"

#include <gtest/gtest.h>

#include "device/net/test_whole_air.h"
#include "lab/check/rows.h"
#include "lab/describe/fall_gauge.h"
#include "lab/sim/cheap_scheme.h"
#include "lab/sweep/working_mine.h"
#include "lab/world/cast.h"

namespace meshtime::lab {
namespace {

TEST(TunnelMap, PutsNoDeviceBeyondAFallThatIsWithinOne) {
  std::size_t beyond = 0;
  std::size_t proven = 0;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    const WorkingMine drawn = draw_working_mine(seed, {.small = seed >= 12});
    Scenario scenario = parse_scenario(drawn.toml, drawn.layout_csv);
    scenario.surveyed = 1;
    const Mine mine(scenario);
    const Cast cast(scenario);
    FallGauge gauge(mine);
    WholeAir air;
    const net::Context context({.roster = cast.roster(cheap_scheme())}, air, {});
    const net::TunnelMap map(context);
    for (DeviceNumber one = 0; one < scenario.layout.fixed_devices(); ++one) {
      const net::TunnelMap::Walk fall = map.fall_around(cast.id_of(one), check::kFallDevices);
      for (DeviceNumber other = 0; other < scenario.layout.fixed_devices(); ++other) {
        const bool is_beyond = gauge.beyond(std::array{one, other}, 0);
        const bool is_proven = !fall.is_cut_short() && fall.find(cast.id_of(other)) == nullptr;
        EXPECT_TRUE(is_beyond || !is_proven) << "seed " << seed << ": " << one << " and " << other;
        beyond += is_beyond ? 1 : 0;
        proven += is_proven ? 1 : 0;
      }
    }
  }
  EXPECT_GT(proven, beyond * 2 / 3);
}

}  // namespace
}  // namespace meshtime::lab
