#include "device/mac/contention.h"

#include <gtest/gtest.h>

#include "device/mac/test_air.h"

namespace meshtime {
namespace {

constexpr Nanos kExchange = 5 * kMillisecond;

struct Neighbourhood {
  static MineRules rules_for(std::int64_t channels) {
    MineRules rules = TestAir::kChannels;
    rules.ratings.channels = channels;
    return rules;
  }
  Neighbourhood(std::int64_t channels, DeviceId neighbours, Demand demand)
      : context(0, 0, rules_for(channels)) {
    for (DeviceId device = 1; device <= neighbours; ++device) hear(device, demand);
  }

  void hear(DeviceId device, Demand demand) {
    Station& station = *table.admit(device, Precedence::proven_fixed, now);
    table.observe(station, {.at = now});
    station.proven_at = station.told = now;
    station.demand = demand;
    contention.count_rivals(table, now);
  }
  /// The share of the time that it takes, if it always has a frame.
  double air_taken(Share share) {
    constexpr int kFrames = 2'000;
    Uptime at = now;
    for (int n = 0; n < kFrames; ++n) {
      contention.charge(share, at, kExchange);
      at = std::max(at + kExchange, contention.earliest(share));
    }
    return static_cast<double>(kFrames * kExchange) / static_cast<double>(at - now);
  }

  Uptime now{1'000 * kSecond};
  MacContext context;
  NeighbourTable table{context};
  Random random{1};
  Contention contention{context, random};
};

TEST(Contention, AllTheRecordsOfACrowdTakeTheSameSmallPartOfItsAir) {
  for (const std::int64_t channels : {1, 2, 4, 8, 16}) {
    for (const DeviceId neighbours : {16U, 24U, 47U}) {
      const double all =
          (neighbours + 1) * Neighbourhood(channels, neighbours, Demand::records).air_taken(Share::records);
      EXPECT_LT(all, 0.25 * static_cast<double>(channels)) << channels << " " << neighbours;
      const std::int64_t own =
          std::max<std::int64_t>(Hopping(Pace(TestAir::kChannels), channels).message_channels(), 1);
      EXPECT_GT(all, 0.18 * static_cast<double>(own)) << channels << " " << neighbours;
    }
  }
}

TEST(Contention, ADeviceWithNoRivalsNeverRests) {
  for (const std::int64_t channels : {1, 4, 16})
    EXPECT_EQ(Neighbourhood(channels, 40, Demand::none).air_taken(Share::records), 1);
}

TEST(Contention, LowSharesMakeWayForHighOnesAndNeverHoldThemBack) {
  Neighbourhood room(1, 20, Demand::stamps);
  double below = room.air_taken(Share::records);
  for (const Share share : {Share::stamps, Share::alarms, Share::votes}) {
    EXPECT_LE(room.contention.earliest(share), room.now);
    const double taken = room.air_taken(share);
    EXPECT_GT(taken, 3 * std::exchange(below, taken));
  }
}

TEST(Contention, RecordsLeaveTheAirToAMineThatSeeksItsTimeButDoNotStop) {
  const double all = 9 * Neighbourhood(1, 8, Demand::time).air_taken(Share::records);
  EXPECT_LT(all, 0.1);
  EXPECT_GT(all, 0.05);
}

TEST(Contention, OnFewChannelsWholeTrainsOfRecordsLeaveACrowdsAirToItsStamps) {
  constexpr Nanos kTrain = 12 * kExchange;
  for (const std::int64_t channels : {4, 5, 6, 7}) {
    for (const DeviceId neighbours : {14U, 24U, 30U}) {
      Neighbourhood crowd(channels, neighbours, Demand::stamps);
      crowd.context.crowd = neighbours;
      crowd.contention.charge(Share::records, crowd.now, kTrain);
      const Nanos rest = crowd.contention.earliest(Share::records) - crowd.now;
      // With seven, messages have four channels to themselves, and the tenth is of each.
      EXPECT_LT((neighbours + 1) * kTrain, rest / 10 * (channels == 7 ? 4 : 1))
          << channels << " " << neighbours;
      EXPECT_LT(rest, 30 * kSecond);
      EXPECT_GT((neighbours + 1) * crowd.air_taken(Share::stamps), 0.6);
    }
  }
}

TEST(Contention, AllBelowStampsStandsBackOnlyWhileAMissingLeaseWaitsForAir) {
  for (const std::int64_t channels : {4, 7, 8, 16}) {
    for (const Share share : {Share::health, Share::records}) {
      Neighbourhood tunnel(channels, 8, Demand::none);
      const auto parts_after_a_while = [&](Demand own) {
        for (int round = 0; round < 5; ++round) tunnel.contention.review(tunnel.table, tunnel.now, own);
        return tunnel.contention.parts(share);
      };
      tunnel.hear(1, Demand::time);
      const double usual = parts_after_a_while(Demand::time);
      tunnel.context.seeks_time = true;
      EXPECT_GT(parts_after_a_while(Demand::time), 10 * usual);
      EXPECT_EQ(parts_after_a_while(Demand::none), usual) << "one neighbour may be a liar";
      tunnel.hear(2, Demand::time);
      EXPECT_GT(parts_after_a_while(Demand::none), 10 * usual);
    }
  }
}

TEST(Contention, ACrowdsNoticesLeaveTheAirToItsStamps) {
  EXPECT_LT(48 * Neighbourhood(1, 47, Demand::stamps).air_taken(Share::records), 0.1);
}

TEST(Contention, AStrainedCrowdGivesMostOfItsAirToTheTimeAndTakesItBackAtOnce) {
  for (const std::int64_t channels : {4, 6, 8}) {
    Neighbourhood crowd(channels, 24, Demand::time);
    const double unstrained = crowd.contention.parts(Share::stamps);
    ASSERT_TRUE(crowd.contention.review(crowd.table, crowd.now));
    EXPECT_GT(crowd.contention.parts(Share::stamps), 12 * crowd.contention.parts(Share::news));
    for (DeviceId device = 1; device <= 24; ++device)
      crowd.hear(device, device == 1 ? Demand::time : Demand::stamps);
    EXPECT_LT(crowd.contention.parts(Share::stamps), unstrained / 4);
  }
}

TEST(Contention, BeaconsThatAreDrownedTakeTheirChannelBackButOneSilentLiarTakesNothing) {
  for (const std::int64_t channels : {1, 2}) {
    Neighbourhood tunnel(channels, 8, Demand::stamps);
    for (Station& station : tunnel.table.all()) station.partner = true;
    const auto parts_while = [&](auto is_heard) {
      for (DeviceId round = 0; round < 100; ++round) {
        for (DeviceId device = 1; device <= 8; ++device) {
          if (is_heard(device, round)) tunnel.hear(device, Demand::stamps);
        }
        tunnel.contention.review(tunnel.table, tunnel.now + kMillisecond);
        tunnel.now = tunnel.now + tunnel.context.pace.period;
      }
      return tunnel.contention.parts(Share::stamps);
    };
    const double usual = parts_while([](DeviceId /*device*/, DeviceId /*round*/) { return true; });
    EXPECT_GT(parts_while([](DeviceId device, DeviceId round) { return (device + round) % 2 == 0; }),
              4 * usual);
    EXPECT_LE(parts_while([](DeviceId device, DeviceId round) { return device > 1 || round % 10 == 0; }),
              usual);
  }
}

TEST(Contention, HealthHasAsMuchAirAsStampsHoweverManyOfThoseWait) {
  const Share health = Share::health;
  for (const std::int64_t channels : {1, 2, 4, 16}) {
    for (const DeviceId neighbours : {4U, 8U, 24U}) {
      Neighbourhood busy(channels, neighbours, Demand::stamps);
      EXPECT_GT(busy.air_taken(health), 0.95 * busy.air_taken(Share::stamps))
          << channels << " " << neighbours;
    }
  }
}

TEST(Contention, AJammerCostsBoundedPartsThatAreSoonForgotten) {
  // It keeps every neighbour's stamps waiting.
  Neighbourhood tunnel(1, 8, Demand::stamps);
  EXPECT_LT(tunnel.contention.parts(Share::stamps), 30);
  for (DeviceId device = 1; device <= 8; ++device) tunnel.hear(device, Demand::none);
  EXPECT_EQ(tunnel.contention.parts(Share::records), 1);
}

TEST(Contention, OneLiarCountsAsOneDeviceWithStampsAndStrainsNobody) {
  Neighbourhood lied_to(1, 8, Demand::none);
  Neighbourhood honest(1, 8, Demand::none);
  lied_to.hear(1, Demand::time);
  honest.hear(1, Demand::stamps);
  EXPECT_EQ(lied_to.contention.parts(Share::records), honest.contention.parts(Share::records));
  EXPECT_FALSE(lied_to.contention.review(lied_to.table, lied_to.now));
}

TEST(Contention, ARestEndsWhenItsRivalsHaveBeenServed) {
  Neighbourhood crowd(2, 12, Demand::time);
  crowd.contention.charge(Share::stamps, crowd.now, 10 * kExchange);
  EXPECT_GT(crowd.contention.earliest(Share::stamps), crowd.now + kSecond);
  for (DeviceId device = 1; device <= 12; ++device) crowd.hear(device, Demand::none);
  EXPECT_LT(crowd.contention.earliest(Share::stamps), crowd.now + 10 * kExchange);
}

TEST(Contention, ACrowdsNewsCannotFillItsChannels) {
  for (const std::int64_t channels : {1, 2, 3}) {
    EXPECT_LT(13 * Neighbourhood(channels, 12, Demand::time).air_taken(Share::news),
              0.25 * static_cast<double>(channels));
  }
}

TEST(Contention, RivalsThatFallSilentAreSoonForgotten) {
  Neighbourhood tunnel(1, 8, Demand::time);
  EXPECT_TRUE(tunnel.contention.review(tunnel.table, tunnel.now));
  tunnel.contention.count_rivals(tunnel.table, tunnel.now + 2 * kSecond);
  EXPECT_EQ(tunnel.contention.parts(Share::records), 1);
}

}  // namespace
}  // namespace meshtime
