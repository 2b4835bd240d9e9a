#include <gmock/gmock.h>

#include "device/net/forwarder.h"
#include "device/net/reports.h"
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
    Advert advert{.round = 1, .archiving = true, .hops = 1};
    advert.signature = ed25519().sign(test_key(0), signed_bytes(advert, ed25519()));
    routes.hear(1, advert);
  }

  static RosterPtr roster() {
    std::vector<RosterEntry> entries;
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
  Forwarder forwarder{context, routes, surroundings, [](const Packet&) {}};
};

TEST_F(Relay, PacketsThatWaitForOneNeighbourShareAMessage) {
  for (std::uint8_t serial = 0; serial < 4; ++serial) take_from_3(serial, 100);
  EXPECT_THAT(deliver(1, true).at(0).behind, ElementsAre(4, 3));
  EXPECT_EQ(deliver(1, true).size(), 3);
}

TEST_F(Relay, AQueueMarksRequestsAndThenRefusesMore) {
  for (std::uint8_t serial = 0; air.takes_bulk; ++serial) {
    ASSERT_LT(serial, 10);
    take_from_3(serial, context.usual_bytes());
  }
  EXPECT_FALSE(deliver(1, true).at(0).crowded);
  EXPECT_TRUE(air.takes_bulk);
  deliver(1, true);
  deliver(1, true);
  EXPECT_TRUE(deliver(1, true).at(0).reply(Topic::answer).crowded);
}

TEST_F(Relay, ARequestThatCannotGoOnFailsBackTheWayThatItCame) {
  take_from_3(7, 100);
  deliver(1, false);
  const Packet failure = deliver(3, true).at(0);
  EXPECT_EQ(failure.topic, Topic::failure);
  EXPECT_EQ(failure.serial, 7);
  EXPECT_THAT(failure.heading.ahead, ElementsAre(4));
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
