// A stamp that has got beyond a fall must not be reported as exposed for good.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/sim/simulation.h"

namespace meshtime::lab {
namespace {

/// The greatest age that any device gives for an exposed stamp, in a decline with a heading and no gateway.
Nanos longest_said_exposed(int decline_m) {
  const Scenario scenario = parse_scenario(
      "duration_s = 200\nsettle_s = 100\nload.stamps_per_s = 1",
      fmt::format("tunnel,from,to,length_m\ndecline,portal,,{}\nheading,decline@270,,240\n", decline_m));
  std::map<BootId, const Core*> cores;
  Nanos longest = 0;
  SimOptions options;
  options.cores = [&](const Identity& identity, Counter now, CalendarTime calendar) {
    auto core = make_device(identity, now, calendar);
    cores[identity.boot] = core.get();
    return core;
  };
  for (DeviceNumber device = 0; device < scenario.layout.fixed_devices(); ++device)
    options.watched.push_back(device);
  options.probe = [&](Nanos /*at*/, DeviceNumber /*device*/, const KeeperReport& report) {
    longest = std::max(longest, cores.at(report.answer.boot)->exposed_for(report.answer.counter).value_or(0));
  };
  const check::Judgement judgement = simulate(scenario, options).judgement;
  EXPECT_EQ(judgement.violations, 0U) << judgement.summary;
  EXPECT_GT(longest, 0);
  return longest;
}

TEST(Exposure, EndsInAMineMuchLongerThanAFall) { EXPECT_LT(longest_said_exposed(1200), 120 * kSecond); }

TEST(Exposure, DISABLED_EndsInAMineJustLongerThanAFall) {
  EXPECT_LT(longest_said_exposed(690), 120 * kSecond) << "stamps are still reported as exposed";
}

}  // namespace
}  // namespace meshtime::lab
