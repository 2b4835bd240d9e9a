#include <fmt/core.h>
#include <gmock/gmock.h>

#include "lab/liar/liars.h"
#include "lab/sim/simulation.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

/// How long each alarm took to reach an archive, the slowest last. They are raised for 40 s from the event,
/// at the end of 20 hops of sleepers.
std::vector<Nanos> delays(int seed, const char* event) {
  const Scenario scenario = parse_scenario(
      fmt::format(R"(
      seed = {}
      duration_s = 185
      radio = {{bit_rate = 250_000, max_frame_bytes = 116, overhead_bytes = 17, timestamps = "mac", channels = 16, switch_us = 192, detect_us = 160}}
      power = {{work_takes_time = true}}
      gateways.where = ["portal", "main@600", "main@1050", "main@1500", "main@1950"]
      event = [{{at_s = 120, {}}},
               {{at_s = 120, do = "burst", tunnels = "face", stamps_each = 2, within_s = 40, urgent = true}}])",
                  seed, event),
      "tunnel,from,to,length_m\nmain,portal,,2100\nface,main@2100,,300\nstub,main@1200,,300\n");
  const SimResult result = simulate(scenario, {.cores = make_device, .liars = make_liar});
  EXPECT_EQ(result.judgement.violations, 0);
  std::vector<Nanos> all;
  for (const check::StampRow& stamp : result.outcome.stamps) {
    if (stamp.urgent) all.push_back(stamp.archived_ns ? *stamp.archived_ns - stamp.seen.true_ns : kForever);
  }
  EXPECT_EQ(all.size(), 20);
  std::ranges::sort(all);
  return all;
}

TEST(Alarms, ReachAFarGatewayBeforeItsAdvertsCouldShowTheWay) {
  int seed = 0;
  for (const char* loss :
       {R"(do = "kill", devices = [20, 35, 50, 65])", R"(do = "gateway_down", tunnels = "main")"}) {
    const std::vector<Nanos> all = delays(++seed, loss);
    EXPECT_LT(all.at(all.size() / 2), 6 * kSecond) << loss;
    EXPECT_LT(all.back(), 25 * kSecond) << loss;
  }
}

TEST(Alarms, AreNotHeldUpByALiarThatForgesThemAndTheirCalls) {
  EXPECT_THAT(delays(3, R"(do = "lie", how = "meddle", variant = 4, devices = [70])"),
              testing::Each(testing::Lt(10 * kSecond)));
}

}  // namespace
}  // namespace meshtime::lab
