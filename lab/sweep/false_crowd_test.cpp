// What suits a packed room must be of no use to a liar that makes one up.
#include <gtest/gtest.h>

#include "lab/check/promises.h"
#include "lab/liar/test_crowd_faker.h"
#include "lab/sim/simulation.h"

namespace meshtime::lab {
namespace {

constexpr std::string_view kTunnel = "tunnel,from,to,length_m\nmain,portal,,1920\n";
constexpr Nanos kSettled = 350 * kSecond;

Scenario sleepers(const std::string& liars, std::string_view layout) {
  return parse_scenario(R"(
duration_s = 600
settle_s = 400
oscillator = {shock_ppm = 5, calendar_tick_ms = 1000}
radio = {bit_rate = 250_000, max_frame_bytes = 116, overhead_bytes = 17, timestamps = "mac", loss = 0.1}
power = {}
gateways = {where = ["portal"]}
load = {stamps_per_s = 0.1}
[[event]]
at_s = 200
do = "lie"
how = "hush"
variant = 4
)" + liars,
                        layout);
}

/// It is out of the gateway's earshot, and has one liar.
Scenario room_of(int bays) {
  std::string layout = "tunnel,from,to,length_m\nmain,portal,,300\n";
  for (int bay = 0; bay < bays; ++bay) layout += "bay-" + std::to_string(bay) + ",main@300,,30\n";
  return sleepers("devices = [20]", layout);
}

LiarFactory fakers(bool pose) {
  return [pose](const LiarSetup& setup) { return std::make_unique<CrowdFaker>(setup, pose); };
}

/// The most devices that the gateway has not heard for two minutes, or at all, in any round.
std::size_t most_silenced(const Scenario& scenario, std::size_t devices, const LiarFactory& liars) {
  std::size_t most = 0;
  const auto see = [&](Nanos at, const MineReport& mine) {
    const auto heard = static_cast<std::size_t>(std::ranges::count_if(
        mine.devices, [](const HeardDevice& each) { return each.age < 120 * kSecond; }));
    if (at > kSettled) most = std::max(most, devices - heard);
  };
  simulate(scenario, {.cores = make_device, .liars = liars, .see_mine = see});
  return most;
}

TEST(FalseCrowd, LiarsThatSwallowVotesStopNoService) {
  const auto run = simulate(sleepers("one_per_neighbourhood = true", kTunnel),
                            {.cores = make_device, .liars = fakers(false)});
  // Late stamps beside liars are an open bug. None may be `stuck`.
  const check::Violations found = check::check_promises(check::Index(run.outcome));
  for (const auto& [breach, tally] : found.by_kind())
    EXPECT_LE(tally.count, breach.name == check::kNotClear.name ? 5U : 0U) << run.judgement.summary;
}

TEST(FalseCrowd, ItsFalseGatewaySilencesNoTunnel) {
  EXPECT_LE(most_silenced(sleepers("devices = [20]", kTunnel), 65, fakers(true)), 1U);
}

TEST(FalseCrowd, AFalseGatewaySilencesNoRealCrowd) {
  EXPECT_LE(most_silenced(room_of(26), 37, fakers(true)), 2U);
}

TEST(FalseCrowd, DISABLED_AFalseGatewaySilencesNoPackedRoom) {
  EXPECT_LE(most_silenced(room_of(42), 53, make_liar), 0U) << "the room is unheard anyway";
  EXPECT_LE(most_silenced(room_of(42), 53, fakers(true)), 2U) << "a false gateway has silenced them";
}

}  // namespace
}  // namespace meshtime::lab
