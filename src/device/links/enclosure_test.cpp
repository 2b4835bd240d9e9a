// Beacons that reach a device inside another's, on a slow radio.
#include <gtest/gtest.h>

#include "device/links/test_tunnel.h"
#include "device/wire/envelope.h"

namespace meshtime {
namespace {

constexpr MineRules kSlow{.ratings = {.bit_rate = 100'000, .max_frame_bytes = 255}, .frames_per_ks = 500};

std::uint64_t latest_from(const TestTunnel& tunnel, DeviceId device, DeviceId sender) {
  const Neighbour* neighbour = tunnel.around(device).find(sender);
  return neighbour != nullptr ? neighbour->beacon.sequence : 0;
}

TEST(Enclosure, ALostBeaconComesByWayOfTheNextDeviceButIsNotTimed) {
  TestTunnel tunnel(12, kSlow);
  tunnel.run(200 * kSecond);
  const Nanos period = tunnel.nodes[0].links->pace().period;
  const std::uint64_t before = latest_from(tunnel, 9, 6);
  tunnel.tap = [](DeviceId from, DeviceId to, const Bytes& body) {
    EXPECT_LT(body.size(), 255U);
    return from != 6 || to != 9;
  };
  tunnel.run(4 * period);
  EXPECT_GE(latest_from(tunnel, 9, 6), before + 3);
  const Neighbour& neighbour = *tunnel.around(9).find(6);
  EXPECT_GT(tunnel.counter(9) - neighbour.heard.counter, 3 * period);
  const Nanos theirs = neighbour.claim().at;
  const auto own = neighbour.link.crossing(theirs).value_or(Crossing{}).at(theirs, neighbour.link.freedom());
  EXPECT_TRUE(own.contains(theirs + tunnel.nodes[6].started - tunnel.nodes[9].started));
  EXPECT_LT(own.width(), 100 * kMicrosecond);

  // Hearsay alone does not keep a device a neighbour.
  tunnel.run(kSourceWindow);
  const std::uint64_t last = latest_from(tunnel, 9, 6);
  tunnel.run(4 * period);
  EXPECT_EQ(latest_from(tunnel, 9, 6), last);
  EXPECT_EQ(tunnel.around(11).find(6), nullptr);
}

TEST(Enclosure, OneThatItsCarrierHasChangedIsIgnored) {
  TestTunnel tunnel(12, kSlow);
  tunnel.run(200 * kSecond);
  const std::uint64_t before = latest_from(tunnel, 9, 6);
  const std::uint64_t carried = latest_from(tunnel, 9, 7);
  tunnel.tap = [&](DeviceId from, DeviceId to, const Bytes& body) {
    const std::size_t enclosed = open_envelope(body).enclosed.size();
    if (to != 9 || from == 6) return to != 9;
    Bytes changed = body;
    if (enclosed > 0) changed[kEnvelopeBytes + enclosed / 2] ^= 1U;
    tunnel.inject(to, changed, tunnel.now);
    return false;
  };
  tunnel.run(4 * tunnel.nodes[0].links->pace().period);
  EXPECT_EQ(latest_from(tunnel, 9, 6), before);
  EXPECT_GE(latest_from(tunnel, 9, 7), carried + 3);
}

// A liar begins a long frame early, and ends it with a beacon that it is hearing.
TEST(Enclosure, PaddingBeforeABeaconDoesNotBackdateIt) {
  TestTunnel tunnel(12, kSlow);
  tunnel.run(200 * kSecond);
  tunnel.tap = [&](DeviceId from, DeviceId to, const Bytes& body) {
    if (from != 6 || to != 9) return true;
    const ByteView own = open_envelope(body).own;
    const Bytes padded = encode_envelope({Bytes(254 - kEnvelopeBytes - own.size(), 7), own});
    const Counter ends = tunnel.counter(to) + kSlow.ratings.floor(body.size() + 1) + TestTunnel::kBias;
    EXPECT_TRUE(
        tunnel.nodes[to].links->receive(padded, {ends, padded.size() + 1}, tunnel.nodes[to].roster_doubt));
    return false;
  };
  tunnel.run(4 * tunnel.nodes[0].links->pace().period);
  EXPECT_FALSE(tunnel.around(9).find(6)->contradicted);
}

TEST(Envelope, ALengthPastTheEndEnclosesNothing) {
  EXPECT_TRUE(open_envelope(Bytes{0, 0, 3, 1, 2}).enclosed.empty());
  const Bytes whole = encode_envelope({Bytes{1, 2}, Bytes{3}});
  EXPECT_EQ(whole, (Bytes{0, 0, 2, 1, 2, 3}));
  EXPECT_EQ(open_envelope(whole).enclosed.size(), 2U);
  EXPECT_EQ(open_envelope(whole).own.size(), 1U);
}

}  // namespace
}  // namespace meshtime
