#include <gmock/gmock.h>

#include "device/health/health_reporter.h"
#include "device/net/gateway/mine_table.h"
#include "device/net/test_whole_air.h"
#include "device/roster/test_mine.h"

namespace meshtime::net {
namespace {

using testing::ElementsAre;

TEST(Health, EveryFieldComesBack) {
  const Health health{.overdue_copies = true,
                      .hears_fork = true,
                      .no_spare_voter = true,
                      .archive_failing = true,
                      .cloned = true,
                      .group_half_width = kMicrosecond,
                      .group = 0x0123456789ABCDEF,
                      .backlog = 3,
                      .backlog_age = 80 * kSecond,
                      .unrefillable = 5,
                      .roster_head = 0xFFEEDDCC,
                      .accuses = {9},
                      .lost = {0, 70'000},
                      .beside = {0, std::nullopt},
                      .boot = 200,
                      .made = 9,
                      .room_lasts = 7200 * kSecond,
                      .drains_in = 840 * kSecond};
  Writer out;
  write_health(out, health);
  Reader in(out.view());
  EXPECT_EQ(read_health(in), health);
  EXPECT_TRUE(in.done());
}

TEST(HealthReporter, ABacklogIsAsOldAsItsOldestEntry) {
  HealthReporter reporter(1);
  const auto age_s = [&](Nanos now_s, std::uint64_t archived, std::uint64_t backlog) {
    Health health{.backlog = backlog};
    reporter.complete(health, archived, {}, now_s * kSecond);
    return health.backlog_age / kSecond;
  };
  EXPECT_EQ(age_s(0, 0, 500), 0);
  EXPECT_EQ(age_s(40, 500, 500), 0);
  EXPECT_EQ(age_s(80, 999, 2), 40);
  for (Nanos now_s = 120; now_s < 4'000; now_s += 40)
    EXPECT_EQ(age_s(now_s, 1'000, static_cast<std::uint64_t>(now_s)), now_s - 80);
  EXPECT_EQ(age_s(4'000, 9'000, 0), 0);
}

TEST(HealthReporter, NamesItsGoodNeighboursInTurnAndThoseThatItHasLost) {
  HealthReporter reporter(1);
  std::vector<NeighbourReport> neighbours;
  for (const DeviceId device : {1U, 2U, 3U, 4U})
    neighbours.push_back(
        {.device = device, .verdict = Verdict::agrees, .heard_share = device == 4 ? 0.2 : 0.9});
  const auto report = [&] {
    Health health;
    reporter.complete(health, 0, neighbours, 0);
    return health;
  };
  EXPECT_THAT(report().beside, ElementsAre(1, 2));
  EXPECT_THAT(report().beside, ElementsAre(3, 1));
  neighbours.resize(2);
  neighbours[1].verdict = Verdict::silent;
  report();
  EXPECT_THAT(report().lost, testing::UnorderedElementsAre(2, 3));
  neighbours[1].verdict = Verdict::unconfirmed;
  EXPECT_THAT(report().lost, ElementsAre(3));
}

TEST(HealthReporter, OneOfACrowdThatHasChosenOthersIsNeitherLostNorNamed) {
  HealthReporter reporter(1);
  std::vector<NeighbourReport> neighbours;
  for (const DeviceId device : {1U, 2U, 3U})
    neighbours.push_back({.device = device, .verdict = Verdict::agrees, .heard_share = 1});
  Health health;
  reporter.complete(health, 0, neighbours, 0);
  neighbours[0].verdict = neighbours[1].verdict = Verdict::silent;
  neighbours[0].aloof = true;
  health = {};
  reporter.complete(health, 0, neighbours, 0);
  EXPECT_THAT(health.lost, ElementsAre(2));
  EXPECT_THAT(health.beside, ElementsAre(3, std::nullopt));
}

TEST(MineTable, TwoUnitsUnderOneKeyAreToldFromOneThatRestarts) {
  const TestMine mine(4);
  WholeAir air;
  Context context({.key = test_key(0), .roster = mine.roster}, air, {});
  MineTable table(context);
  const auto cloned_after = [&](const std::vector<int>& boots) {
    for (const int boot : boots) {
      context.now = context.now + kHealthPeriod;
      table.add(1, {.boot = static_cast<std::uint8_t>(boot)}, context.now);
    }
    return table.list(context.now).at(0).health.cloned;
  };
  EXPECT_FALSE(cloned_after({1, 2, 3, 4, 3}));
  EXPECT_TRUE(cloned_after({7, 8, 8, 7, 8}));
  EXPECT_FALSE(cloned_after({8, 8, 8, 8, 8, 8, 8}));
  table.add(1, {.boot = 7}, context.now);
  EXPECT_TRUE(cloned_after({}));
}

TEST(MineTable, ARestartWithinOneRoundIsNoClone) {
  const TestMine mine(4);
  WholeAir air;
  Context context({.key = test_key(0), .roster = mine.roster}, air, {});
  MineTable table(context);
  context.now = context.now + kHealthPeriod;
  table.add(1, {.boot = 7}, context.now);
  const Uptime round = context.now + kHealthPeriod;
  // The last report of the old start waits at a relay, and the first of the new one overtakes it.
  context.now = round + 10 * kSecond;
  table.add(1, {.boot = 8}, round + 2 * kSecond);
  table.add(1, {.boot = 7}, round);
  EXPECT_FALSE(table.list(context.now).at(0).health.cloned) << "one unit is taken for two";
}

TEST(MineTable, AGatewayWhoseBootComesRoundAgainIsNoClone) {
  const TestMine mine(4);
  WholeAir air;
  Context context({.key = test_key(0), .roster = mine.roster}, air, {});
  MineTable table(context);
  for (const int boot : {7, 8, 7}) {
    context.now = context.now + 2 * kSecond;
    table.add(0, {.boot = static_cast<std::uint8_t>(boot)}, context.now);
  }
  EXPECT_FALSE(table.list(context.now).at(0).health.cloned);
}

TEST(HealthReporter, ADeviceThatHasBeenMovedHasLostNobody) {
  HealthReporter reporter(1);
  const auto lost_among = [&](const std::vector<DeviceId>& devices) {
    std::vector<NeighbourReport> neighbours;
    neighbours.reserve(devices.size());
    for (const DeviceId device : devices)
      neighbours.push_back({.device = device, .verdict = Verdict::agrees, .heard_share = 1});
    Health health;
    reporter.complete(health, 0, neighbours, 0);
    return health.lost.size();
  };
  EXPECT_EQ(lost_among({1, 2, 3}), 0U);
  EXPECT_EQ(lost_among({7, 8, 9}), 0U);
  EXPECT_EQ(lost_among({}), 3U);
}

}  // namespace
}  // namespace meshtime::net
