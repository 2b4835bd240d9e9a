#include <gmock/gmock.h>

#include "device/net/forwarder.h"
#include "device/net/health/health_wave.h"
#include "device/net/health/reports.h"
#include "device/net/lifeline.h"
#include "device/net/test_whole_air.h"
#include "device/roster/test_mine.h"

namespace meshtime::net {
namespace {

using testing::ElementsAre;
using Topic = Packet::Topic;

TEST(Trickle, TellsOnceInEachIntervalAndThenFallsSilent) {
  Random random(1);
  Trickle trickle;
  trickle.reset(kSecond, 3, {}, random);
  std::vector<Nanos> seconds;
  for (Uptime now; now < Uptime{60 * kSecond}; now = now + kMillisecond) {
    if (trickle.take(now, random)) seconds.push_back(now.ns / kSecond);
  }
  EXPECT_THAT(seconds, ElementsAre(0, 2, testing::AnyOf(5, 6)));
  trickle.reset(kSecond, 3, {}, random);
  trickle.satisfy();
  EXPECT_TRUE(trickle.take({kSecond}, random));
  EXPECT_FALSE(trickle.next_timer().is_set());
}

/// Device 2, which hears 1 and 3, with gateway 0 behind 1.
class Relay : public testing::Test {
 protected:
  Relay() {
    air.heard = {{1}, {3}};
    routes.hear(1, advert_of(1, 1));
  }

  /// Both neighbours are still heard then.
  void wait(Nanos span) {
    context.enter(context.now + span);
    for (RadioPeer& peer : air.heard) peer.heard = context.now;
  }

  static Advert advert_of(std::uint64_t round, std::uint8_t hops) {
    Advert advert{.round = round, .archiving = true, .hops = hops, .link = advance({}, hops, ed25519())};
    advert.signature = ed25519().sign(test_key(0), signed_bytes(advert, ed25519()));
    return advert;
  }

  static RosterPtr roster() {
    std::vector<RosterEntry> entries;
    entries.reserve(5);
    for (DeviceId device = 0; device < 5; ++device)
      entries.push_back({.key = test_key(device).public_key, .gateway = device == 0});
    return open_roster(build_roster(test_key(~0U), {}, entries));
  }

  void take_from_3(std::uint8_t serial, std::size_t bytes) {
    Writer out;
    write_packet(
        out,
        {.heading = {.rule = Heading::Rule::inward}, .serial = serial, .behind = {4}, .body = Bytes(bytes)},
        true);
    forwarder.on_message(3, out.view());
    forwarder.run();
  }

  /// The packets of the first message that waits.
  std::vector<Packet> deliver(DeviceId to, bool delivered) {
    const Parcel parcel = air.waiting.front().parcel;
    air.waiting.pop_front();
    EXPECT_EQ(parcel.to, to);
    forwarder.on_delivery({parcel.token, delivered});
    forwarder.run();
    std::vector<Packet> packets;
    for (Reader in(parcel.body); !in.rest().empty();) packets.push_back(read_packet(in));
    return packets;
  }

  WholeAir air;
  Context context{{2, 1, test_key(2), roster()}, air, {}};
  Routes routes{context};
  Surroundings surroundings{context};
  Forwarder forwarder{context, routes, surroundings, [this](const Packet& packet) {
                        ++arrived;
                        if (packet.topic == Topic::health) wave.take(packet);
                      }};
  HealthWave wave{context, routes, forwarder};
  int arrived = 0;
};

TEST_F(Relay, PacketsThatWaitForOneNeighbourShareAMessage) {
  for (std::uint8_t serial = 0; serial < 4; ++serial) take_from_3(serial, 100);
  EXPECT_THAT(deliver(1, true).at(0).behind, ElementsAre(4, 3));
  EXPECT_EQ(deliver(1, true).size(), 3);
}

TEST_F(Relay, OnSlowAirClearRecordsWaitForExposedOnesButNotForEver) {
  air.delays.at(static_cast<std::size_t>(Priority::exposed)) = kSecond;
  forwarder.send({.priority = Priority::exposed, .heading = {.rule = Heading::Rule::inward}});
  take_from_3(1, 100);
  ASSERT_EQ(air.waiting.size(), 1);
  wait(30 * kSecond);
  forwarder.run();
  ASSERT_EQ(air.waiting.size(), 2);
  take_from_3(2, 100);
  EXPECT_EQ(deliver(1, true).at(0).priority, Priority::exposed);
  EXPECT_EQ(deliver(1, true).at(0).serial, 1);
  EXPECT_EQ(deliver(1, true).at(0).serial, 2);
}

TEST_F(Relay, AQueueMarksRequestsAndThenTurnsThemBack) {
  for (std::uint8_t serial = 0; air.waiting.size() < 2; ++serial) {
    ASSERT_LE(serial * context.usual_bytes(), Forwarder::kMaxQueuedBytes / 2);
    take_from_3(serial, context.usual_bytes());
  }
  const Packet failure = deliver(3, true).at(0);
  EXPECT_EQ(failure.topic, Topic::failure);
  EXPECT_TRUE(failure.crowded);
  EXPECT_FALSE(deliver(1, true).at(0).crowded);
  deliver(1, true);
  deliver(1, true);
  EXPECT_TRUE(deliver(1, true).at(0).reply(Topic::answer).crowded);
}

TEST_F(Relay, RecordsTurnBackAtOnceWhereNobodyNearerTheGatewayIsHeard) {
  context.enter(context.now + 5 * kSecond);
  air.heard.back().heard = context.now;
  take_from_3(1, 100);
  const Packet failure = deliver(3, true).at(0);
  EXPECT_EQ(failure.topic, Topic::failure);
  EXPECT_FALSE(failure.crowded);
  EXPECT_TRUE(air.waiting.empty());
}

TEST_F(Relay, AHopThatIsSlowMarksRequestsThoughNoneQueue) {
  for (const Nanos took : {20 * kSecond, kMillisecond}) {
    air.delays.fill(took);
    take_from_3(2, 100);
    EXPECT_EQ(deliver(1, true).at(0).crowded, took > kSecond);
  }
}

TEST_F(Relay, AnAlarmThatIsLateOnSlowAirCallsOnlyIfItsWayIsShut) {
  const auto calls = [&](Nanos hop, bool seems_open) {
    air.delays.fill(hop);
    Lifeline lifeline{context, routes, surroundings, [] { return false; }};
    lifeline.call(seems_open);
    lifeline.run();
    return !std::exchange(air.waiting, {}).empty();
  };
  EXPECT_FALSE(calls(kSecond, true));
  EXPECT_TRUE(calls(kSecond, false));
  EXPECT_TRUE(calls(kSecond / 10, true));
}

TEST_F(Relay, RecordsFromFarOffGoBeforeItsOwnButNotForEver) {
  const auto own = [&](std::uint8_t serial) {
    forwarder.send(
        {.heading = {.rule = Heading::Rule::inward}, .serial = serial, .body = Bytes(context.usual_bytes())});
  };
  own(1);
  wait(10 * kSecond);
  own(3);
  take_from_3(2, context.usual_bytes());
  for (const int serial : {1, 2, 3}) EXPECT_EQ(deliver(1, true).at(0).serial, serial);
}

TEST_F(Relay, AGatewayInEarshotIsCalledFirstAndTheRelaysComeNext) {
  air.overheard = 0;
  take_from_3(7, 100);
  EXPECT_TRUE(air.waiting.front().parcel.expects_reply);
  deliver(0, false);
  EXPECT_EQ(deliver(1, true).at(0).serial, 7);
}

TEST_F(Relay, ARequestThatIsTriedAgainTakesTheCallAndTheRelaysInTurn) {
  air.overheard = 0;
  for (std::uint8_t lane = 1; lane < 5; ++lane) {
    forwarder.send({.heading = {.rule = Heading::Rule::inward, .lane = {lane}}, .serial = lane});
    forwarder.run();
    EXPECT_EQ(deliver(lane % 2 == 0 ? 1 : 0, true).at(0).serial, lane);
  }
}

TEST_F(Relay, ARequestThatCannotGoOnFailsBackTheWayThatItCame) {
  take_from_3(7, 100);
  deliver(1, false);
  const Packet failure = deliver(3, true).at(0);
  EXPECT_EQ(failure.topic, Topic::failure);
  EXPECT_EQ(failure.serial, 7);
  EXPECT_THAT(failure.heading.ahead, ElementsAre(4));
}

TEST_F(Relay, OneThatIsHeardButDoesNotHearIsNoWay) {
  routes.hear(0, advert_of(2, 0));
  routes.hear(1, advert_of(2, 1));
  routes.hear(0, advert_of(2, 0));
  EXPECT_EQ(routes.find(0)->advert.hops, 2);
  EXPECT_EQ(routes.step(0, {.sideways = true}, {}).value_or(Step{}).to, 1U);
}

TEST_F(Relay, AGatewayCannotBeginRoundsWithoutEnd) {
  int begun = 0;
  for (std::uint64_t round = 2; round < 402; ++round) {
    context.enter(context.now + kSecond);
    begun += routes.hear(1, advert_of(round, 1)) != nullptr ? 1 : 0;
  }
  EXPECT_THAT(begun, testing::AllOf(testing::Ge(20), testing::Le(24)));
}

TEST_F(Relay, OnlyTheNeighbourThatWasAskedCanFailARequest) {
  forwarder.send({.heading = {.rule = Heading::Rule::inward}, .serial = 9});
  Writer out;
  write_packet(out, {.topic = Topic::failure, .serial = 9}, true);
  for (const DeviceId from : {3U, 1U}) {
    forwarder.on_message(from, out.view());
    forwarder.run();
    EXPECT_EQ(arrived, from == 1 ? 1 : 0);
  }
}

TEST_F(Relay, OneSendersPileIsSmallAndLeavesRoomForOthers) {
  Writer pile;
  for (int n = 0; n < 3000; ++n)
    write_packet(pile, {.topic = Topic::answer, .heading = Heading::to(1)}, false);
  for (int n = 0; n < 20; ++n) forwarder.on_message(4, pile.view());
  take_from_3(7, 100);
  std::size_t passed = 0;
  std::size_t requests = 0;
  while (!air.waiting.empty()) {
    for (const Packet& packet : deliver(1, true)) ++(packet.topic == Topic::request ? requests : passed);
  }
  EXPECT_EQ(passed, Forwarder::kMaxPacketsOfOne);
  EXPECT_EQ(requests, 1U);
}

TEST_F(Relay, AReportThatKeepsComingBackSidewaysIsPassedOnTwiceAtMost) {
  Writer reports;
  reports.varint(3);
  write_health(reports, {});
  reports.word(std::uint32_t{1});
  Writer body;
  body.byte(1);
  body.byte(3);
  write_shortened(body, reports.view());
  context.enter(context.now + kHealthPeriod);
  int passed_on = 0;
  for (int turn = 0; turn < 10; ++turn) {
    wave.take({.topic = Topic::health,
               .heading = {.rule = Heading::Rule::inward, .lane = {1, true}},
               .behind = {3},
               .body = {body.view().begin(), body.view().end()}});
    passed_on += wave.next_timer().is_set() ? 1 : 0;
    wave.run([] { return Health{}; });
  }
  EXPECT_EQ(passed_on, 2);
}

TEST_F(Relay, OneNeighboursFloodOfReportsDisplacesNoOthers) {
  air.heard.push_back({4});
  std::uint32_t mac = 0;
  const auto bring = [&](DeviceId from, DeviceId about, int count) {
    Writer reports;
    for (int n = 0; n < count; ++n) {
      reports.varint(about);
      write_health(reports, {});
      reports.word(++mac);
    }
    Writer body;
    body.byte(1);
    body.byte(3);
    write_shortened(body, reports.view());
    Writer out;
    write_packet(
        out, {.topic = Topic::health, .heading = {.rule = Heading::Rule::inward}, .body = body.take()}, true);
    forwarder.on_message(from, out.view());
    forwarder.run();
  };
  const auto flood = [&] {
    for (const int count : {50, 1}) {
      for (int n = 0; n < 1000; ++n) bring(3, 3, count);
    }
  };
  const auto own = [] { return Health{}; };
  flood();
  bring(4, 4, 20);
  flood();
  context.now = context.now + kHealthPeriod;
  wave.run(own);
  // One that is late finds room too.
  bring(4, 4, 20);
  wave.run(own);
  forwarder.run();
  int sound = 0;
  while (!air.waiting.empty()) {
    for (const Packet& packet : deliver(1, true))
      read_reports(ReportBundle::decode(packet.body).reports,
                   [&](const Report& one) { sound += one.device == 4 ? 1 : 0; });
  }
  EXPECT_EQ(sound, 40);
}

TEST(Reports, ARelayHoldsThoseOfAWholeMine) {
  Writer report;
  report.varint(4100);
  write_health(report,
               {.reason = Reason::none, .software = 96, .roster_version = 900, .beside = {4000, 4001}});
  report.word(std::uint32_t{0});
  EXPECT_LE(4100 * report.view().size(), HealthWave::kMaxHeldBytes);
}

TEST(Reports, ComeBackWholeFromTheirShortForm) {
  Writer whole;
  for (DeviceId device = 0; device < 200; ++device) {
    Health health{.status = Status::synchronized,
                  .reason = Reason::none,
                  .half_width = device * kMicrosecond,
                  .group_half_width = 90 * kMicrosecond,
                  .group = 7,
                  .software = 64,
                  .roster_version = 3};
    if (device % 50 == 9) health = {.accuses = {device + 1, 70'000}};
    whole.varint(device);
    write_health(whole, health);
    whole.word(static_cast<std::uint32_t>(mix(device)));
  }
  Writer sent;
  write_shortened(sent, whole.view());
  EXPECT_LT(sent.view().size(), whole.view().size() * 6 / 10);
  Reader in(sent.view());
  EXPECT_EQ(read_shortened(in), whole.take());
}

}  // namespace
}  // namespace meshtime::net
