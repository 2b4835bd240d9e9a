// When a road counts as jammed, and what a relay does about a backlog.
#include <gtest/gtest.h>

#include "device/net/forwarder.h"
#include "device/net/test_whole_air.h"
#include "device/roster/test_mine.h"

namespace meshtime::net {
namespace {

constexpr DeviceId kVehicle = 4;

/// It hears 1 and 3.
struct Wayside {
  explicit Wayside(DeviceId self = 2, std::int64_t channels = 16)
      : context({self, 1, test_key(self), roster(channels)}, air, {}) {
    air.heard = {{1}, {3}};
  }

  static RosterPtr roster(std::int64_t channels) {
    std::vector<RosterEntry> entries;
    for (DeviceId device = 0; device <= kVehicle; ++device)
      entries.push_back({.key = test_key(device).public_key, .vehicle = device == kVehicle});
    return open_roster(build_roster(test_key(~0U), {.ratings = {.channels = channels}}, entries));
  }
  void set_delay(Priority priority, Nanos delay) {
    air.delays.at(static_cast<std::size_t>(priority)) = delay;
  }
  void wait(Nanos span) {
    context.enter(context.now + span);
    forwarder.run();
  }
  void relay(Packet::Topic topic, Priority priority, std::size_t bytes) {
    Packet packet{topic, priority};
    packet.heading.ahead = {1, 0};
    packet.body.resize(bytes);
    Writer out;
    write_packet(out, packet, true);
    forwarder.on_message(3, out.view());
    forwarder.run();
  }

  WholeAir air;
  Context context;
  Routes routes{context};
  Surroundings surroundings{context};
  Forwarder forwarder{context, routes, surroundings, [](const Packet& /*packet*/) {}};
};

TEST(Jam, TakesSlowHopsAmongVehiclesAndEndsWithinAMinuteOfThem) {
  for (const bool in_traffic : {false, true}) {
    Wayside relay;
    relay.air.in_traffic = in_traffic;
    relay.wait(kSecond);
    EXPECT_FALSE(relay.forwarder.is_jammed());
    relay.set_delay(Priority::exposed, 2 * kSecond);
    relay.wait(kSecond);
    relay.set_delay(Priority::exposed, 0);
    relay.wait(kClearWithin / 3);
    EXPECT_EQ(relay.forwarder.is_jammed(), in_traffic);
    EXPECT_EQ(relay.forwarder.is_crowded(), in_traffic);
    relay.wait(2 * kClearWithin / 3);
    EXPECT_FALSE(relay.forwarder.is_jammed());
  }
}

TEST(Jam, IsNotKeptUpByTheBacklogThatItLeaves) {
  Wayside relay;
  relay.air.in_traffic = true;
  relay.forwarder.note_mark({.crowded = true}, Priority::bulk);
  relay.wait(kSecond);
  EXPECT_TRUE(relay.forwarder.is_crowded());
  EXPECT_FALSE(relay.forwarder.is_jammed());
  relay.forwarder.note_mark({.crowded = true}, Priority::exposed);
  EXPECT_TRUE(relay.forwarder.is_jammed());
}

TEST(Jam, AnswersGatherForOneMessage) {
  Wayside relay;
  relay.air.in_traffic = true;
  relay.forwarder.note_mark({.crowded = true}, Priority::exposed);
  for (int n = 0; n < 3; ++n, relay.wait(kSecond / 4))
    relay.relay(Packet::Topic::answer, Priority::health, 50);
  EXPECT_TRUE(relay.air.waiting.empty());
  relay.wait(kSecond / 2);
  ASSERT_EQ(relay.air.waiting.size(), 1U);
  EXPECT_GT(relay.air.waiting.front().parcel.body.size(), 150U);
}

TEST(Crowding, AVehicleOnSeveralChannelsKnowsItByItsOwnSlowHops) {
  for (const Priority priority : {Priority::stamps, Priority::health}) {
    for (const auto& [self, channels] : {std::pair{kVehicle, 4}, {kVehicle, 1}, {DeviceId{2}, 4}}) {
      Wayside device(self, channels);
      EXPECT_FALSE(device.forwarder.is_crowded());
      device.set_delay(priority, device.air.beacon_period());
      EXPECT_EQ(device.forwarder.is_crowded(), self == kVehicle && channels == 4);
    }
  }
}

TEST(Crowding, ARelaysSharesFollowItsBacklog) {
  for (const auto& [packets, shares] : {std::pair{2, 4}, {10, 9}, {40, 16}}) {
    Wayside relay;
    for (int n = 0; n < packets; ++n) relay.relay(Packet::Topic::request, Priority::exposed, 1'000);
    const Parcel first = relay.air.waiting.front().parcel;
    EXPECT_EQ(first.shares, 1);
    relay.air.waiting.clear();
    relay.wait(4 * relay.air.beacon_period());
    relay.forwarder.on_delivery({first.token, true});
    relay.forwarder.run();
    EXPECT_EQ(relay.air.waiting.front().parcel.shares, shares);
  }
}

}  // namespace
}  // namespace meshtime::net
