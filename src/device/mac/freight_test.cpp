// A relay keeps its air among many callers, and a vehicle's chores give way.
#include <gtest/gtest.h>

#include "device/mac/test_air.h"

namespace meshtime {
namespace {

constexpr DeviceId kRelay = 1;
constexpr Nanos kTrain = 60 * kMillisecond;

/// A device with eight fixed neighbours and some vehicles. All of them have stamps waiting.
struct Roadside {
  static MineRules rules_for(std::int64_t channels) {
    MineRules rules = TestAir::kChannels;
    rules.ratings.channels = channels;
    return rules;
  }
  Roadside(std::int64_t channels, DeviceId vehicles) : context(0, 0, rules_for(channels)) {
    for (DeviceId device = 1; device <= 8 + vehicles; ++device) {
      Station& station = *table.admit(device, Precedence::proven_fixed, now);
      table.observe(station, {.at = now});
      station.proven_at = station.told = now;
      station.demand = Demand::stamps;
      station.vehicle = device > 8;
    }
    access.contention.count_rivals(table, now);
    begin_round();
  }

  void begin_round() {
    context.next_turn = now + context.pace.period;
    schedule.draw_up(table, sleep, now);
    access.review_traffic();
  }
  [[nodiscard]] Outbound message(Priority priority, int shares = 1) const {
    return {.priority = priority, .to = kRelay, .workable = now, .queued = now, .shares = shares};
  }
  Nanos rest_after_a_train(Priority priority, int shares = 1) {
    access.charge(message(priority, shares), table.find(kRelay), true, now, kTrain);
    return access.earliest(message(priority)) - now;
  }
  /// In ten seconds, to a neighbour that is heard and has long not answered.
  int calls(Priority priority) {
    Station& station = *table.find(kRelay);
    station.failures = 20;
    int count = 0;
    for (Uptime from = now; from < now + 10 * kSecond; ++count) {
      station.heard = from;
      const Uptime at = access.next_call(message(priority), &station, from, kMillisecond, from).at;
      from = std::min(at, from + context.pace.period) + kMillisecond;
    }
    return count;
  }

  Uptime now{1'000 * kSecond};
  MacContext context;
  NeighbourTable table{context};
  Queue queue;
  Sleep sleep{context, true, now, 1};
  Schedule schedule{context};
  Access access{context, table, queue, schedule, sleep, 1};
};

TEST(Freight, TrafficOutlastsAGapBetweenVehicles) {
  EXPECT_FALSE(Roadside(16, 4).access.is_in_traffic());
  Roadside road(16, 24);
  for (int round = 1; round <= 100; ++round) {
    road.now = road.now + road.context.pace.period;
    road.begin_round();
    EXPECT_TRUE(round > 40 || road.access.is_in_traffic()) << round;
  }
  EXPECT_FALSE(road.access.is_in_traffic());
}

TEST(Freight, ExposedRecordsKeepTheirAirInTrafficIfChannelsAreAmple) {
  EXPECT_LT(Roadside(16, 24).rest_after_a_train(Priority::exposed, 4), 4 * kTrain);
  EXPECT_GT(Roadside(16, 24).rest_after_a_train(Priority::bulk), 40 * kTrain);
  EXPECT_GT(Roadside(4, 24).rest_after_a_train(Priority::exposed, 4), 10 * kTrain);
  EXPECT_GT(Roadside(16, 24).calls(Priority::exposed), 4 * Roadside(16, 24).calls(Priority::bulk));
}

TEST(Freight, ARunOfFailedCallsInTrafficIsNoSignOfASlowLink) {
  for (const DeviceId vehicles : {0U, 24U}) {
    Roadside road(16, vehicles);
    Station& station = *road.table.find(kRelay);
    const auto wait = [&] {
      return road.access.wait_for(road.message(Priority::stamps), &station, road.now, road.now).frees_radio;
    };
    const Uptime usual = wait();
    bool has_waited = false;
    bool has_guessed = false;
    for (; station.failures < 12; ++station.failures) {
      has_waited = has_waited || wait() > usual;
      has_guessed = has_guessed || road.access.guess_delay(station) > 0;
    }
    EXPECT_EQ(has_waited, vehicles == 0);
    EXPECT_EQ(has_guessed, vehicles == 0);
    station.failures = 28;
    EXPECT_TRUE(vehicles == 0 || road.access.guess_delay(station) > 0);
  }
}

TEST(Freight, AVehiclesChoresBackOffFurtherThanItsStampsOrAFixedDevicesChores) {
  Roadside road(16, 0);
  const int of_a_fixed_device = road.calls(Priority::health);
  road.context.vehicle = true;
  EXPECT_LT(4 * road.calls(Priority::health), of_a_fixed_device);
  EXPECT_LT(4 * road.calls(Priority::health), road.calls(Priority::stamps));
}

TEST(Freight, ABacklogEarnsAllItsSharesOnOneChannelSomeOnManyAndNoneOnTwo) {
  for (const auto& [channels, gain] : {std::pair{1, 16}, {2, 1}, {16, 4}}) {
    const auto alone = static_cast<double>(Roadside(channels, 0).rest_after_a_train(Priority::exposed));
    const auto shared = static_cast<double>(Roadside(channels, 0).rest_after_a_train(Priority::exposed, 16));
    EXPECT_NEAR(alone / shared, gain, 0.01) << channels;
  }
}

TEST(Freight, ARelayCallsSeveralNeighboursAtOnceWithFullMessages) {
  TestAir air(4);
  air.is_cut = [](DeviceId from, DeviceId to) { return from == 0 && to == 1; };
  for (DeviceId to = 1; to < 4; ++to) {
    EXPECT_TRUE(air.send(0, {.priority = Priority::exposed, .to = to, .body = Bytes(2'500, 1)}));
    EXPECT_EQ(air.send(0, {.priority = Priority::bulk, .to = to, .body = Bytes(2'500, 1)}), to == 1);
  }
  air.run(4 * air.pace.period);
  EXPECT_EQ(air.nodes[2].received.size(), 1U);
  EXPECT_EQ(air.nodes[3].received.size(), 1U);
}

}  // namespace
}  // namespace meshtime
