#include "lab/world/cast.h"

#include <gtest/gtest.h>

#include "lab/world/mine.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

// Drawn at random, one roster in eight has none on either side.
TEST(Cast, TheRockburstLeavesAQuorumOnThePortalsSide) {
  for (int seed = 1; seed <= 16; ++seed) {
    const Scenario scenario = shipped("rockburst", {"seed=" + std::to_string(seed), "mine.vehicles=0"});
    const Mine mine(scenario);
    const Reach open = scenario.layout.reach({}, 1e9, mine.blockages(402 * kSecond));
    const Cast cast(scenario);
    const RosterPtr roster = cast.roster(ed25519());
    const auto is_open = [&](DeviceNumber voter) {
      return distance_to(open, scenario.layout.place_of(voter)).has_value();
    };
    EXPECT_GE(std::ranges::count_if(cast.voters(*roster), is_open), roster->quorum()) << seed;
  }
}

}  // namespace
}  // namespace meshtime::lab
