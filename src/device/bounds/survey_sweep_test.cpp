// Rounds of beacons along a tunnel, with oscillators at their ratings, frames at their floor, loss and liars.
#include <gtest/gtest.h>

#include <map>

#include "device/bounds/survey.h"
#include "device/bounds/test_clock.h"

namespace meshtime {
namespace {

constexpr DeviceId kDevices = 16;
constexpr DeviceId kReach = 3;
constexpr GroupId kGroup = 7;
constexpr Nanos kRound = 540 * kAheadUnit;
constexpr Nanos kSlot = 5 * kMillisecond;
constexpr Nanos kStart = 500 * kSecond;
constexpr int kRounds = 40;
constexpr std::size_t kBytes = 100;

class Tunnel {
 public:
  Tunnel(const Ratings& ratings, std::uint64_t seed) : ratings_(ratings), random_(seed) {
    for (DeviceId device = 0; device < kDevices; ++device) {
      const Viewpoint view{{device, 1}, false, {ratings}, kGroup, Charter{{{0, 1}, {1, 1}, {2, 1}, {3, 1}}}};
      nodes_.push_back({TestClock::extreme(ratings, kStart + random_.below(kRounds * kRound), random_),
                        Survey(view, 3 * kSecond)});
      for (DeviceId other = device - std::min(device, kReach); other <= device + kReach; ++other) {
        if (other != device && other < kDevices) nodes_.back().neighbours.push_back(other);
      }
    }
  }

  void run() {
    for (int round = 0; round < kRounds; ++round) {
      for (DeviceId device = 0; device < kDevices; ++device) {
        const Nanos leaves = nodes_[device].clock.reading(kStart + round * kRound + device * kSlot);
        Claim claim = survey(device, leaves);
        liars&& device % (2 * kReach + 1) == 6 ? falsify(claim) : check(claim);
        send(claim, leaves);
      }
    }
  }

  [[nodiscard]] Nanos last_width() const {
    const Node& last = nodes_.back();
    return last.survey.fix()->exactly_at(last.clock.reading(kStart + kRounds * kRound))[0].value().width();
  }

  bool liars = false;
  bool gains = true;
  double loss = 0;
  Nanos jitter = 1;
  Exact least_room = 1e9L;
  int checked = 0;

 private:
  struct Peer {
    Link link;
    Claim claim;
    std::optional<Passage> to_echo;
  };
  struct Node {
    TestClock clock;
    Survey survey;
    std::vector<DeviceId> neighbours;
    std::map<DeviceId, Peer> peers;
  };

  Claim survey(DeviceId device, Nanos leaves) {
    Node& node = nodes_[device];
    const Nanos at = leaves - kRound;
    std::vector<Source> sources;
    for (auto& [other, peer] : node.peers) {
      const auto crossing = peer.link.crossing(peer.claim.at);
      if (!crossing) continue;
      const Interval<Nanos> when = crossing->at(peer.claim.at, peer.link.freedom());
      peer.link.settle({peer.claim.at, when});
      sources.push_back({.claim = &peer.claim,
                         .crossing = *crossing,
                         .when = when,
                         .recent = true,
                         .neighbours = nodes_[other].neighbours});
      if (gains) sources.back().tie_frames(peer.link, at);
    }
    const Nanos ahead = gains ? kRound : 0;
    node.survey.update(sources, {}, at, {leaves}, ahead);
    return {.device = device,
            .boot = 1,
            .at = at,
            .followed = DatumClaim{kGroup, node.survey.claims(at, ahead)},
            .ahead = ahead};
  }

  void falsify(Claim& claim) {
    for (auto& ruler : claim.followed.value().rulers) {
      if (ruler && ruler->gain)
        *ruler->gain = static_cast<std::int16_t>(*ruler->gain + random_.below(81) - 40);
    }
    claim.ahead += (random_.below(3) - 1) * random_.below(500) * kAheadUnit;
  }

  void check(const Claim& claim) {
    const Node& node = nodes_[claim.device];
    for (std::size_t r = 0; r < kMaxMembers; ++r) {
      const RulerClaim* said = claim.find(kGroup, r);
      if (said == nullptr || r == claim.device) continue;
      const auto hold = [&](Interval<Nanos> bounds, Nanos counter) {
        least_room = std::min(least_room, room(bounds, nodes_[r].clock.at(node.clock.when(counter))));
      };
      hold(said->bounds, claim.at);
      hold(node.survey.fix()->exactly_at(claim.leaves())[r].value(), claim.leaves());
      if (!said->gain) continue;
      ++checked;
      hold(said->moved(claim.ahead), claim.leaves());
      const Nanos later = random_.below(claim.ahead + kGainLasts + 1);
      hold({0, said->moved(later).latest}, claim.at + later);
    }
  }

  void send(const Claim& claim, Nanos leaves) {
    Node& sender = nodes_[claim.device];
    for (const DeviceId other : sender.neighbours) {
      if (random_.unit() < loss) continue;
      const Exact arrives = sender.clock.when(leaves) + ratings_.floor(kBytes) + 1 + random_.below(jitter);
      Peer& peer =
          nodes_[other]
              .peers.try_emplace(claim.device, Peer{{ratings_, between_devices(ratings_, false, false)}})
              .first->second;
      peer.claim = claim;
      EXPECT_EQ(peer.link.add_inbound(
                    peer.to_echo.emplace(Passage{leaves, nodes_[other].clock.reading(arrives), kBytes})),
                0);
      if (sender.peers.contains(other)) {
        EXPECT_EQ(peer.link.add_outbound(sender.peers.at(other).to_echo.value()), 0);
      }
    }
  }

  Ratings ratings_;
  Random random_;
  std::vector<Node> nodes_;
};

TEST(SurveySweep, EveryEdgeThatASoundClaimImpliesHoldsTheRuler) {
  int checked = 0;
  Exact closest = 1e9L;
  for (int seed = 0; seed < 160; ++seed) {
    Tunnel tunnel(some_ratings(seed), static_cast<std::uint64_t>(seed));
    tunnel.liars = seed / 4 % 2 == 0;
    tunnel.loss = seed / 8 % 2 == 0 ? 0 : 0.3;
    tunnel.jitter = seed / 16 % 2 == 0 ? 1 : 3000;
    tunnel.run();
    ASSERT_GE(tunnel.least_room, 0) << seed;
    checked += tunnel.checked;
    closest = std::min(closest, tunnel.least_room);
  }
  EXPECT_GT(checked, 200'000);
  EXPECT_LT(closest, 100) << "the clocks never tested the bounds";
}

TEST(SurveySweep, GainsTakeAFifthOffAShortTunnelsWidth) {
  std::array<Nanos, 2> widths{};
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Tunnel tunnel({.offset_ppb = 50 * kPpm, .shock_ppb = 5 * kPpm}, seed / 2);
    tunnel.gains = seed % 2 == 1;
    tunnel.run();
    widths[seed % 2] += tunnel.last_width();
  }
  EXPECT_LT(widths[1], widths[0] * 4 / 5);
}

}  // namespace
}  // namespace meshtime
