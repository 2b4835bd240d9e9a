#include <gtest/gtest.h>

#include "device/roster/test_mine.h"
#include "device/wire/gossip.h"

namespace meshtime {
namespace {

Announcement announcement() {
  Announcement made;
  made.certificate = {.number = 4,
                      .from = {100 * kSecond},
                      .until = {130 * kSecond},
                      .lines = {{-5, 30 * kSecond}, {7, 30 * kSecond}},
                      .binding = true,
                      .anchored_from = MeshTime{97 * kSecond},
                      .slew_ppb = -9};
  made.certificate.charter.members = {{1, 11}, {2, 22}};
  made.endorsements = {{0, {1}}, {1, {2}}};
  return made;
}

TEST(Gossip, ComesBackWholeOrNotAtAll) {
  const Ballots ballots{.certificate = 5, .bundle = 0b101, .votes = {{0, -3, 40, {1}}, {2, {}, 0, {2}}}};
  for (Bytes body : {encode(announcement()), encode(ballots)}) {
    const Gossip gossip = decode_gossip(body).value_or(Ballots{});
    EXPECT_EQ(std::visit([](const auto& each) { return encode(each); }, gossip), body);
    for (std::size_t size = 0; size < body.size(); ++size)
      EXPECT_FALSE(decode_gossip(ByteView(body).first(size)));
    body.push_back(0);
    EXPECT_FALSE(decode_gossip(body));
  }
}

TEST(Gossip, NobodyIsListedTwice) {
  Announcement member_twice = announcement();
  member_twice.certificate.charter.members[1].device = 1;
  EXPECT_FALSE(decode_gossip(encode(member_twice)));
  Announcement endorser_twice = announcement();
  endorser_twice.endorsements[1].member = 0;
  EXPECT_FALSE(decode_gossip(encode(endorser_twice)));
  EXPECT_FALSE(decode_gossip(encode(Ballots{.votes = {{.seat = 3}, {.seat = 3}}})));
}

TEST(HopMap, CountsOnlyUnderItsOwnSignature) {
  const TestMine mine(3);
  const HopMap map{.device = 1, .map = 8, .hops = {0, 1, 2}};
  EXPECT_EQ(open_hop_map(seal(map, test_key(1), ed25519()), *mine.roster).value_or(HopMap{}).hops, map.hops);
  EXPECT_FALSE(open_hop_map(seal(map, test_key(2), ed25519()), *mine.roster));
}

}  // namespace
}  // namespace meshtime
