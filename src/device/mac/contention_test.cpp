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
  Neighbourhood(std::int64_t channels, DeviceId neighbours) : context(0, 0, rules_for(channels)) {
    context.settled = true;
    for (DeviceId device = 1; device <= neighbours; ++device)
      table.admit(device, Precedence::proven_fixed, now);
  }

  void calls(Share share, bool answered, int count) {
    for (; count > 0; --count) contention.note(share, answered ? 0 : 1, now);
  }
  /// The share of the time that it takes, if it always has a frame and the air is free for one call in
  /// `one_in`.
  double air_taken(Share share, int one_in) {
    constexpr int kFrames = 2'000;
    const Uptime began = now;
    for (int n = 0; n < kFrames; ++n) {
      contention.charge(share, now, kExchange);
      contention.note(share, n % one_in == 0 ? 0 : 1, now);
      now = std::max(now + kExchange, contention.earliest(share));
    }
    return static_cast<double>(kFrames * kExchange) / static_cast<double>(now - began);
  }

  Uptime now{1'000 * kSecond};
  MacContext context;
  NeighbourTable table{context};
  Random random{1};
  Contention contention{context, table, true, random};
};

TEST(Contention, AllTheBulkOfACrowdThatCollidesLeavesMostOfItsAirFree) {
  for (const std::int64_t channels : {1, 2, 4, 8, 16}) {
    for (const DeviceId neighbours : {16U, 24U, 47U}) {
      const double all = (neighbours + 1) * Neighbourhood(channels, neighbours).air_taken(Share::bulk, 10);
      EXPECT_LT(all, 0.3 * static_cast<double>(channels)) << channels << " " << neighbours;
    }
  }
}

TEST(Contention, PlainLossDoesNotSlowATunnelWithChannelsToSpare) {
  EXPECT_GT(Neighbourhood(16, 8).air_taken(Share::bulk, 3), 0.8);
}

TEST(Contention, LowSharesMakeWayForHighOnesAndNeverHoldThemBack) {
  Neighbourhood room(1, 20);
  room.air_taken(Share::bulk, 100);
  room.contention.charge(Share::bulk, room.now, kExchange);
  room.contention.charge(Share::notices, room.now, kExchange);
  for (const Share share : {Share::time, Share::stamps, Share::health}) {
    EXPECT_EQ(room.contention.rivals(share, room.now), 1);
    EXPECT_LE(room.contention.earliest(share), room.now);
  }
  Neighbourhood other(1, 20);
  other.calls(Share::time, false, 5);
  EXPECT_GT(other.contention.parts(Share::bulk, other.now),
            50 * other.contention.parts(Share::time, other.now));
}

TEST(Contention, BulkLeavesTheAirToAMineThatSeeksItsTimeButDoesNotStop) {
  Neighbourhood tunnel(1, 8);
  tunnel.context.settled = false;
  const double all = 9 * tunnel.air_taken(Share::bulk, 1);
  EXPECT_LT(all, 0.2);
  EXPECT_GT(all, 0.1);
}

TEST(Contention, NoticesCountEveryNeighbourAsARival) {
  EXPECT_LT(48 * Neighbourhood(1, 47).air_taken(Share::notices, 1), 0.1);
}

TEST(Contention, AJammerCostsBoundedPartsThatAreSoonForgotten) {
  Neighbourhood tunnel(1, 8);
  tunnel.calls(Share::stamps, false, 1'000);
  EXPECT_LT(tunnel.contention.parts(Share::stamps, tunnel.now), 30);
  EXPECT_EQ(tunnel.contention.rivals(Share::bulk, tunnel.now + 20 * kSecond), 1);
  tunnel.calls(Share::stamps, true, 8);
  EXPECT_EQ(tunnel.contention.rivals(Share::bulk, tunnel.now), 1);
}

}  // namespace
}  // namespace meshtime
