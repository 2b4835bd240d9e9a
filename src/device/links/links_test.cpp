// Authentication: what a device makes of forged, early, replayed and relayed beacons, and of new keys.
#include <gtest/gtest.h>

#include "device/links/test_tunnel.h"
#include "device/wire/envelope.h"

namespace meshtime {
namespace {

/// Device 0's bounds on device 1's counter must hold it, and be as tight as the link allows.
void expect_true_link(TestTunnel& tunnel, Nanos widest = 40 * kMicrosecond) {
  const Neighbour* neighbour = tunnel.around(0).find(1);
  ASSERT_NE(neighbour, nullptr);
  const Nanos theirs = neighbour->claim().at;
  const auto crossing = neighbour->link.crossing(theirs);
  ASSERT_TRUE(crossing);
  const Interval<Nanos> own = crossing.value_or(Crossing{}).at(theirs, neighbour->link.freedom());
  EXPECT_TRUE(own.contains(theirs + tunnel.nodes[1].started - tunnel.nodes[0].started));
  EXPECT_LT(own.width(), widest);
  for (DeviceId device = 0; device < tunnel.nodes.size(); ++device) {
    for (const auto& each : tunnel.around(device).all()) EXPECT_FALSE(each->contradicted);
  }
}

/// A beacon in the name of `device` that a liar can make: right in all but its MACs.
Bytes forgery(const TestTunnel& tunnel, DeviceId device, std::uint64_t ahead, bool with_echoes) {
  Beacon beacon = tunnel.nodes[device].spoken;
  beacon.sequence += ahead;
  beacon.nonce += 1;
  for (Echo& echo : beacon.echoes) echo.key = {};
  if (!with_echoes) beacon.echoes.clear();
  return BeaconWriter(Pace(TestTunnel::kRules).format).seal(beacon, ed25519());
}

TEST(Links, NeighboursMeetWithinAFewRoundsAndStayInTouchThroughLoss) {
  TestTunnel tunnel(9);
  tunnel.run(4 * kSecond);
  EXPECT_EQ(tunnel.around(4).count_sound(tunnel.counter(4)), 8U);
  tunnel.tap = [&](DeviceId /*from*/, DeviceId /*to*/, const Bytes& body) {
    EXPECT_LT(body.size(), 116U);
    return tunnel.random.below(4) != 0;
  };
  tunnel.run(60 * kSecond);
  EXPECT_EQ(tunnel.around(4).count_sound(tunnel.counter(4)), 8U);
  EXPECT_GT(tunnel.nodes[4].opened[0], 70);
  expect_true_link(tunnel);
}

TEST(Links, ASuccessorsEdgeAsksForTheAirButNotForOneOutsiderNorForEver) {
  MineRules rules = TestTunnel::kRules;
  rules.ratings.timed_frames = true;
  rules.ratings.channels = 16;
  TestTunnel tunnel(9, rules);
  const auto asks_after = [&](Nanos span) {
    tunnel.run(span);
    return tunnel.nodes[4].links->take_turns().value().at_front;
  };
  tunnel.era_has_time = true;
  EXPECT_FALSE(asks_after(10 * kSecond));
  tunnel.nodes[2].group = 8;
  EXPECT_FALSE(asks_after(5 * kSecond));
  tunnel.nodes[1].group = 8;
  EXPECT_TRUE(asks_after(5 * kSecond));
  tunnel.era_has_time = false;
  EXPECT_FALSE(asks_after(2 * kSecond));
  tunnel.era_has_time = true;
  EXPECT_FALSE(asks_after(200 * kSecond));
}

TEST(Links, ALinkThatLosesEveryOtherBeaconStillGivesBounds) {
  MineRules rules = TestTunnel::kRules;
  rules.ratings.shock_ppb = 5 * kPpm;
  TestTunnel tunnel(3, rules);
  tunnel.tap = [&](DeviceId from, DeviceId to, const Bytes& /*body*/) {
    return from + to != 1 || tunnel.nodes[from].spoken.sequence % 2 == 0;
  };
  tunnel.run(60 * kSecond);
  EXPECT_TRUE(tunnel.in_touch(0, 1));
  expect_true_link(tunnel);
}

TEST(Links, AForgeryJustAheadOfEveryBeaconNeitherShiftsNorBreaksALink) {
  for (const bool with_echoes : {false, true}) {
    TestTunnel tunnel(5);
    // From the very first beacon, and in both directions.
    tunnel.tap = [&](DeviceId from, DeviceId to, const Bytes& /*body*/) {
      const Nanos period = tunnel.nodes[from].links->pace().period;
      if (from + to == 1)
        tunnel.inject(to, forgery(tunnel, from, 1, with_echoes), tunnel.now + period - 5 * kMillisecond);
      return true;
    };
    tunnel.run(40 * kSecond);
    EXPECT_GT(tunnel.nodes[0].opened[1], 55);
    expect_true_link(tunnel);
  }
}

TEST(Links, AForgeryInPlaceOfALostBeaconIsNeverTakenForIt) {
  TestTunnel tunnel(5);
  tunnel.run(10 * kSecond);
  int count = 0;
  tunnel.tap = [&](DeviceId from, DeviceId to, const Bytes& /*body*/) {
    if (from != 0 || to != 1) return true;
    const Nanos period = tunnel.nodes[from].links->pace().period;
    if (++count % 3 == 0)
      tunnel.inject(to, forgery(tunnel, from, 1, false), tunnel.now + period - 100 * kMicrosecond);
    return count % 3 != 1;
  };
  tunnel.run(30 * kSecond);
  expect_true_link(tunnel);
}

// A liar can pad a beacon that it has overheard, and send it on in pieces, of which the last is short.
TEST(Links, ABeaconThatComesAsAMessageIsCreditedWithNoTimeOnTheAir) {
  TestTunnel tunnel(2, {.ratings = {.bit_rate = 250'000, .max_frame_bytes = 255}, .frames_per_ks = 1'000});
  tunnel.tap = [&](DeviceId /*from*/, DeviceId to, const Bytes& body) {
    // The padding was sent beforehand, so the last piece can arrive as soon as the beacon itself.
    const Bytes padded = encode_envelope({Bytes(200), open_envelope(body).own});
    const Nanos floor = tunnel.mine.roster->rules().ratings.floor(body.size() + 1);
    bool doubt = false;
    tunnel.nodes[to].links->receive(padded, {tunnel.counter(to) + floor, 0}, doubt);
    return false;
  };
  tunnel.run(60 * kSecond);
  expect_true_link(tunnel, 20 * kMillisecond);
}

TEST(Links, ARelayedDeviceOnlySeemsFarAway) {
  TestTunnel tunnel(3);
  tunnel.tap = [&](DeviceId from, DeviceId to, const Bytes& body) {
    if (from + to == 1) tunnel.inject(to, body, tunnel.now + (from == 0 ? 5 : 9) * kMillisecond);
    return from + to != 1;
  };
  tunnel.run(20 * kSecond);
  expect_true_link(tunnel, 16 * kMillisecond);
}

TEST(Links, ReplaysOfThisStartOrAnEarlierOneChangeNothing) {
  TestTunnel tunnel(5);
  std::vector<Bytes> kept;
  tunnel.tap = [&](DeviceId from, DeviceId to, const Bytes& body) {
    if (from == 1 && to == 0) kept.push_back(body);
    return true;
  };
  tunnel.run(3 * kSecond);
  tunnel.start(1);
  tunnel.run(3 * kSecond);
  const Member restarted = tunnel.around(0).find(1)->member();
  EXPECT_EQ(restarted.boot, tunnel.nodes[1].spoken.claim.boot);
  for (const Bytes& body : kept) {
    bool doubt = false;
    EXPECT_EQ(tunnel.nodes[0].links->receive(body, {tunnel.counter(0), body.size() + 1}, doubt), nullptr);
  }
  tunnel.run(10 * kSecond);
  EXPECT_EQ(tunnel.around(0).find(1)->member(), restarted);
  expect_true_link(tunnel);
}

// Its author may have been faulty then, and whoever kept it may be faulty now.
TEST(Links, ABeaconThatWasKeptThroughAPauseIsNotOpenedAMinuteLater) {
  for (const Nanos pause : {kSecond, 60 * kSecond}) {
    TestTunnel tunnel(5);
    tunnel.run(10 * kSecond);
    Bytes kept;
    tunnel.tap = [&](DeviceId from, DeviceId to, const Bytes& body) {
      if (from == 1 && to == 0) kept = body;
      return false;
    };
    while (kept.empty()) tunnel.run(kMillisecond);
    bool doubt = false;
    const Arrival arrival{tunnel.counter(0) + pause, kept.size() + 1};
    EXPECT_EQ(tunnel.nodes[0].links->receive(kept, arrival, doubt) != nullptr, pause == kSecond);
  }
}

TEST(Links, AfterAFewFalseShortMacsOnlyLongOnesCount) {
  TestTunnel tunnel(9);
  tunnel.run(20 * kSecond);
  const auto is_short = [&] {
    const auto& echoes = tunnel.nodes[3].spoken.echoes;
    return std::any_of(echoes.begin(), echoes.end(),
                       [](const Echo& echo) { return echo.device == 4 && echo.is_short; });
  };
  for (int second = 0; second < 20 && !is_short(); ++second)
    tunnel.run(kSecond);  // Tags may clash for a while.
  ASSERT_TRUE(is_short());
  for (std::uint64_t ahead = 1; ahead <= 4; ++ahead)
    tunnel.inject(4, forgery(tunnel, 3, ahead, true), tunnel.now);
  const int before = tunnel.nodes[4].opened[3];
  for (int step = 0; step < 200; ++step) {
    const int opened = tunnel.nodes[4].opened[3];
    tunnel.run(50 * kMillisecond);
    EXPECT_FALSE(tunnel.nodes[4].opened[3] > opened && is_short());
  }
  EXPECT_GT(tunnel.nodes[4].opened[3], before + 12);
}

TEST(Links, AFloodOfMadeUpStrangersDisplacesNoNeighbour) {
  TestTunnel tunnel(5);
  tunnel.run(5 * kSecond);
  for (DeviceId stranger = 5; stranger < 205; ++stranger) {
    Beacon beacon{.claim = {.device = stranger}, .sequence = 1, .timing = {.slot = 0}};
    tunnel.inject(0, BeaconWriter({}).seal(beacon, ed25519()), tunnel.now + stranger * 100 * kMillisecond);
  }
  for (int second = 0; second < 20; ++second) {
    tunnel.run(kSecond);
    ASSERT_EQ(tunnel.around(0).count_sound(tunnel.counter(0)), 4U);
    ASSERT_EQ(tunnel.around(1).count_sound(tunnel.counter(1)), 4U);
  }
  EXPECT_EQ(tunnel.around(0).all().size(), 4U);
}

TEST(Links, ParkedVehiclesDoNotKeepOutTheFixedNeighboursOfADeviceThatRestarts) {
  TestTunnel tunnel(5);
  const DeviceId first = tunnel.mine.roster->size();
  std::vector<RosterEntry> vehicles;
  vehicles.reserve(36);
  for (DeviceId n = 0; n < 36; ++n)
    vehicles.push_back({.key = test_key(first + n).public_key, .vehicle = true});
  tunnel.mine.roster = RosterAuthority(tunnel.mine.authority, {}).enrol(*tunnel.mine.roster, vehicles);
  tunnel.start(0);
  for (std::uint64_t round = 1; round < 40; ++round) {
    for (DeviceId n = 0; n < 36; ++n) {
      Beacon beacon{.claim = {.device = first + n}, .sequence = round, .timing = {.slot = 0}};
      tunnel.inject(0, BeaconWriter({}).seal(beacon, ed25519()), tunnel.now);
    }
    tunnel.run(tunnel.nodes[0].links->pace().period);
  }
  EXPECT_EQ(tunnel.around(0).count_sound(tunnel.counter(0)), 4U);
}

TEST(Links, InACrowdEachKeepsUpWithAFewAndAllAreJoinedToTheDatum) {
  TestTunnel tunnel(60);
  tunnel.reach = 60;
  tunnel.run(60 * kSecond);
  for (DeviceId device = 0; device < 60; ++device) {
    const std::size_t partners = tunnel.around(device).count_sound(tunnel.counter(device));
    EXPECT_GE(partners, 8U) << device;
    EXPECT_LE(partners, 12U) << device;
    EXPECT_NE(tunnel.nodes[device].links->depth(), kUnknownDepth) << device;
  }
}

TEST(Links, AnAsideThatTheNextTurnOvertakesStillNamesANewGroup) {
  TestTunnel tunnel(5);
  tunnel.run(20 * kSecond);
  TestTunnel::Node& teller = tunnel.nodes[1];
  const Nanos period = teller.links->pace().period;
  tunnel.run(teller.links->next_round() - tunnel.counter(1) + kMillisecond);
  tunnel.tap = [&](DeviceId from, DeviceId to, const Bytes& body) {
    const bool aside = from == 1 && teller.spoken.timing.aside;
    if (aside) tunnel.inject(to, body, tunnel.now + period, true);
    return !aside;
  };
  teller.group = 9;
  teller.audience = {0};
  teller.payload = {1, 2, 3};
  teller.links->hurry(tunnel.counter(1));
  tunnel.run(period / 2);
  teller.payload = {1, 2, 4};
  tunnel.run(period / 2 + 30 * kMillisecond);
  EXPECT_EQ(tunnel.around(0).find(1)->group(), GroupId{});
  tunnel.run(period / 2);
  EXPECT_EQ(tunnel.around(0).find(1)->group(), GroupId{9});
  EXPECT_EQ(tunnel.around(0).find(1)->beacon.payload, (Bytes{1, 2, 3}));
}

TEST(Links, ADeviceWithTheWrongKeyIsNoNeighbourAndRaisesDoubtOfTheRoster) {
  TestTunnel tunnel(3);
  tunnel.nodes[1].links->set_credentials(tunnel.mine.roster, test_key(999));
  tunnel.run(10 * kSecond);
  EXPECT_EQ(tunnel.around(0).find(1), nullptr);
  EXPECT_TRUE(tunnel.nodes[0].roster_doubt && tunnel.in_touch(0, 2));
}

TEST(Links, ARotationKeepsTheLinkAndARevocationEndsIt) {
  TestTunnel tunnel(3);
  const RosterAuthority authority(tunnel.mine.authority, {kSecond});
  const auto hand_round = [&](const RosterPtr& roster, const KeyPair& key_of_1) {
    for (DeviceId device = 0; device < 3; ++device)
      tunnel.nodes[device].links->set_credentials(roster, device == 1 ? key_of_1 : test_key(device));
    tunnel.nodes[0].opened.clear();
    tunnel.run(10 * kSecond);
    return tunnel.nodes[0].opened[1];
  };
  tunnel.run(5 * kSecond);
  const RosterPtr rotating =
      authority.rotate(*tunnel.mine.roster, std::array{NewKey{1, test_key(999).public_key}});
  EXPECT_GE(hand_round(rotating, test_key(1)), 16);
  EXPECT_GE(hand_round(rotating, test_key(999)), 15);
  const RosterPtr retired = authority.retire(*rotating, std::array<DeviceId, 1>{1});
  EXPECT_EQ(hand_round(retired, test_key(1)), 0);
  EXPECT_GE(hand_round(retired, test_key(999)), 5);
  EXPECT_EQ(hand_round(authority.revoke(*retired, std::array<DeviceId, 1>{1}), test_key(999)), 0);
  EXPECT_EQ(tunnel.around(0).find(1), nullptr);
}

}  // namespace
}  // namespace meshtime
