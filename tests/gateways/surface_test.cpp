#include <fmt/core.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <mutex>

#include "lab/liar/liars.h"
#include "lab/sim/simulation.h"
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
