#include <fmt/core.h>
#include <gmock/gmock.h>

#include <cstdlib>
#include <map>
#include <mutex>

#include "host/monitor/mine_view.h"
#include "lab/liar/liars.h"
#include "lab/sim/simulation.h"
#include "lab/world/cast.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

/// Every stamp that a sound device issued more than `patience` before the end is in the archive.
void expect_archived(const SimResult& result, Nanos patience) {
  const auto& stamps = result.outcome.stamps;
  ASSERT_GT(stamps.size(), 100);
  for (const check::StampRow& stamp : stamps) {
    if (stamp.seen.faulty || stamp.seen.true_ns > stamps.back().seen.true_ns - patience) continue;
    ASSERT_TRUE(stamp.issued_ns && stamp.archived_ns) << "device " << stamp.seen.device << ", " << stamp.id;
    ASSERT_LT(*stamp.archived_ns - stamp.seen.true_ns, patience) << stamp.id;
  }
}

TEST(Surface, RecordsGetPastLiars) {
  const Scenario scenario = parse_scenario(R"(
      duration_s = 700
      gateways = {where = ["portal"]}
      load = {stamps_per_s = 2, zipf = 0}
      event = [{at_s = 60, do = "lie", how = "replay", devices = [4]},
               {at_s = 60, do = "lie", how = "garbage", devices = [16]}])",
                                           kStraight);
  expect_archived(simulate(scenario, {.cores = make_device, .liars = make_liar}), 300 * kSecond);
}

TEST(Surface, HoldersSendUpWhatAFallLeftWithThem) {
  // The cables are down, so nothing has gone up when 12 devices are buried. Those in the middle have only far
  // copies.
  const Scenario scenario = parse_scenario(R"(
      duration_s = 600
      gateways = {where = ["portal", "main@1800"]}
      load = {stamps_per_s = 2, zipf = 0}
      event = [{at_s = 0, do = "gateway_down", for_s = 220},
               {at_s = 200, do = "kill", where = "main@915", radius_m = 180}])",
                                           "tunnel,from,to,length_m\nmain,portal,,1800\n");
  const SimResult result = simulate(scenario, {.cores = make_device});
  int buried = 0;
  for (const check::StampRow& stamp : result.outcome.stamps) {
    if (stamp.seen.device < 25 || stamp.seen.device > 36 || !stamp.recovered) continue;
    ++buried;
    EXPECT_TRUE(stamp.archived_ns) << "device " << stamp.seen.device << ", " << stamp.id;
  }
  EXPECT_GT(buried, 50);
}

TEST(Surface, ABusySleepingRadioCarriesRecordsFromEverywhere) {
  const Scenario scenario = parse_scenario(R"(
      duration_s = 900
      radio = {bit_rate = 250_000, max_frame_bytes = 116, overhead_bytes = 17, timestamps = "mac", loss = 0.1}
      power = {}
      gateways = {where = ["main@1200"]}
      load = {stamps_per_s = 2, zipf = 0})",
                                           "tunnel,from,to,length_m\nmain,portal,,2400\n");
  const SimResult result = simulate(scenario, {.cores = make_device});
  std::map<check::Device, int> waiting;
  for (const check::StampRow& stamp : result.outcome.stamps) {
    if (stamp.seen.true_ns < (kStart + 400 * kSecond).ns && !stamp.archived_ns) ++waiting[stamp.seen.device];
  }
  EXPECT_THAT(waiting, testing::IsEmpty());
}

TEST(Surface, AGatewayAtHalfItsCapacityClearsABacklog) {
  const Scenario scenario = parse_scenario(R"(
    duration_s = 1100
    sample_s = 20
    radio = {bit_rate = 250_000, max_frame_bytes = 116, overhead_bytes = 17, timestamps = "mac", loss = 0.1}
    power = {}
    gateways = {where = ["portal"]}
    load = {stamps_per_s = 1, zipf = 0}
    event = [{at_s = 100, do = "burst", stamps_each = 30, within_s = 120}])",
                                           "tunnel,from,to,length_m\nmain,portal,,720\n");
  expect_archived(simulate(scenario, {.cores = make_device}), 800 * kSecond);
}

TEST(Surface, StampsGoOnAfterACounterStepsBack) {
  const Scenario scenario = parse_scenario(R"(
    duration_s = 300
    gateways = {where = ["portal"]}
    load = {stamps_per_s = 4, zipf = 0}
    event = [{at_s = 150, for_s = 1, do = "clock_fault", devices = [5], step_us = -100_000_000}])",
                                           "tunnel,from,to,length_m\nmain,portal,,300\n");
  int after = 0;
  for (const check::StampRow& stamp : simulate(scenario, {.cores = make_device}).outcome.stamps) {
    const Nanos at = stamp.seen.true_ns - kStart.ns;
    if (stamp.seen.device != 5 || at < 170 * kSecond || at > 240 * kSecond) continue;
    ++after;
    EXPECT_LT(stamp.issued_ns.value_or(kForever) - stamp.seen.true_ns, kSecond) << stamp.id;
    EXPECT_LT(stamp.archived_ns.value_or(kForever) - stamp.seen.true_ns, 30 * kSecond) << stamp.id;
  }
  EXPECT_GT(after, 10);
}

/// Set MESHTIME_WHOLE_MINE=1 for 4,100 devices.
TEST(Surface, DeadLyingAndCutOffDevicesShowWithin120SecondsForUnder20BytesASecond) {
  const bool whole =
      std::getenv("MESHTIME_WHOLE_MINE") != nullptr;  // NOLINT(concurrency-mt-unsafe): nothing sets it
  const Scenario scenario = load_scenario(std::string(MESHTIME_SOURCE_DIR) + "/tests/gateways/" +
                                          (whole ? "trouble.toml" : "trouble-small.toml"));
  const Cast cast(scenario);
  const RosterPtr roster = cast.roster(ed25519());
  std::map<DeviceNumber, Nanos> shown;  // When it first needed attention.
  const auto see = [&](Nanos now, const MineReport& report) {
    for (const monitor::DeviceView& view :
         monitor::judge_mine(report, *roster, cast.id_of(0), monitor::kDefaultWithin).devices) {
      if (view.silent || !view.flagged_by.empty())
        shown.try_emplace(cast.number_of(view.device), (kStart + now).ns);
    }
  };
  const SimResult result = simulate(
      scenario, {.cores = make_device, .liars = make_liar, .threads = whole ? 4U : 1U, .see_mine = see});

  std::map<DeviceNumber, Nanos> troubled;
  for (const check::Event& event : result.outcome.events) {
    if (event.action != "lie" && event.action != "kill") continue;
    for (const check::Device device : event.devices) troubled.try_emplace(device, event.from_ns);
  }
  const Nanos cut = (kStart + scenario.events.back().from).ns;
  for (const check::AnswerRow& answer : result.outcome.answers) {
    const bool fixed = !scenario.is_vehicle(answer.seen.device);
    if (answer.seen.true_ns > cut && answer.seen.component != 0)
      troubled.try_emplace(answer.seen.device, fixed ? cut : answer.seen.true_ns);
  }
  Nanos slowest = 0;
  for (const auto& [device, since] : troubled) {
    ASSERT_TRUE(shown.contains(device)) << device;
    slowest = std::max(slowest, shown.extract(device).mapped() - since);
  }
  const check::RadioTotals& radio = result.outcome.radio;
  const double bytes = static_cast<double>(radio.all_bytes - radio.time_bytes) / radio.device_seconds;
  fmt::print("{} devices shown within {} s, and {} wrongly, for {:.1f} bytes a second\n", troubled.size(),
             slowest / kSecond, shown.size(), bytes);
  EXPECT_GT(troubled.size(), 20);
  EXPECT_LE(slowest, 120 * kSecond);
  EXPECT_EQ(shown.size(), 0);
  EXPECT_LE(bytes, 20);
}

/// Set MESHTIME_HOURS=168 for a week.
TEST(Surface, DisksStayWithinTheirLimits) {
  constexpr CopyLimits kLimits{.bytes_per_issuer = 1'000'000, .bytes = 4'000'000, .own_bytes = 1'500'000};
  const char* hours = std::getenv("MESHTIME_HOURS");  // NOLINT(concurrency-mt-unsafe): nothing sets it
  const Scenario scenario = parse_scenario(
      fmt::format(R"(
      duration_s = {}
      sample_s = 600
      gateways = {{where = ["portal", "main@210"]}}
      load = {{stamps_per_s = {}}})",
                  hours != nullptr ? std::stoi(hours) * 3600 : 3000, hours != nullptr ? 0.5 : 6),
      "tunnel,from,to,length_m\nmain,portal,,210\n");
  std::mutex mutex;
  std::size_t largest = 0;
  const auto weigh = [&](const Roster&, DeviceNumber, const DiskView& disk) {
    std::size_t bytes = 0;
    for (const Row& row : disk({.to = {0xFF}, .limit = SIZE_MAX}))
      bytes += stored_size(row.key.size(), row.value.size());
    const std::lock_guard lock(mutex);
    largest = std::max(largest, bytes);
  };
  const SimResult result = simulate(scenario, {.cores = devices_with(kLimits), .keep_disk = weigh});
  fmt::print("{} stamps; the largest disk holds {} bytes\n", result.outcome.stamps.size(), largest);
  EXPECT_LT(largest, kLimits.bytes + kLimits.own_bytes);
  expect_archived(result, 120 * kSecond);
  for (const check::StampRow& stamp : result.outcome.stamps) {
    ASSERT_TRUE(!stamp.issued_ns || (stamp.recovered && stamp.copies >= 3))
        << stamp.id << ": " << stamp.copies << " copies";
  }
}

}  // namespace
}  // namespace meshtime::lab
