#include "lab/world/cast.h"

#include <gtest/gtest.h>

#include "lab/world/mine.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

void expect_a_quorum_after_the_rockburst(const std::string& setting, int seeds) {
  for (int seed = 1; seed <= seeds; ++seed) {
    const Scenario scenario =
        shipped("rockburst", {"seed=" + std::to_string(seed), "mine.vehicles=0", setting});
    const Mine mine(scenario);
    const Reach open = scenario.layout.reach({}, 1e9, mine.blockages(402 * kSecond));
    const Cast cast(scenario);
    const RosterPtr roster = cast.roster(ed25519());
    const auto is_open = [&](DeviceNumber voter) {
      return distance_to(open, scenario.layout.place_of(voter)).has_value();
    };
    EXPECT_GE(std::ranges::count_if(cast.voters(*roster), is_open), roster->quorum())
        << "no quorum on seed " << seed;
  }
}

TEST(Cast, TheRockburstLeavesAQuorumOnThePortalsSide) {
  expect_a_quorum_after_the_rockburst("roster.reseated=true", 16);
}

TEST(Cast, DISABLED_SoItDoesWithTheVotersOfTheFounding) {
  expect_a_quorum_after_the_rockburst("roster.reseated=false", 32);
}

TEST(Cast, ASurveyAloneMovesNoSeat) {
  const auto voters = [](const std::string& setting) {
    const Scenario scenario = shipped("aftershocks", {setting});
    const Cast cast(scenario);
    return cast.voters(*cast.roster(ed25519()));
  };
  EXPECT_EQ(voters("roster.reseated=false"), voters("roster.surveyed=0"));
  EXPECT_NE(voters("roster.reseated=false"), voters("roster.reseated=true"));
}

}  // namespace
}  // namespace meshtime::lab
