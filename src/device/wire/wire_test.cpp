#include <gtest/gtest.h>

#include "device/roster/test_mine.h"
#include "device/wire/gossip.h"
#include "device/wire/test_beacon.h"

namespace meshtime {
namespace {

Bytes sealed(const Beacon& beacon) {
  return seal(beacon, test_key(beacon.statement.claim.device), ed25519());
}

TEST(Beacon, ComesBackAndItsStatementStandsAlone) {
  const TestMine mine(3);
  const Bytes body = sealed(test_beacon(2, 5, 9 * kSecond));
  Beacon opened;
  ASSERT_EQ(open_beacon(body, *mine.roster, opened), Opened::sound);
  EXPECT_EQ(sealed(opened), body);
  EXPECT_EQ(opened.statement.claim.find(7, 1), nullptr);
  ASSERT_NE(opened.statement.claim.find(7, 2), nullptr);
  EXPECT_EQ(opened.statement.claim.find(7, 2)->bounds, (Interval<Nanos>{-kSecond - 500, -kSecond + 500}));
  EXPECT_TRUE(mine.roster->verify(2, signed_bytes(opened.statement), opened.statement.signature));
}

TEST(Beacon, AnEchoIsNeverRoundedEarlier) {
  const TestMine mine(3);
  Beacon beacon = test_beacon(2, 5, 0);
  for (Nanos received = 1000; received < 1010; ++received) {
    beacon.echoes[0].received = received;
    Beacon opened;
    ASSERT_EQ(open_beacon(sealed(beacon), *mine.roster, opened), Opened::sound);
    EXPECT_GE(opened.echoes[0].received, received);
    EXPECT_LT(opened.echoes[0].received, received + 4);
  }
}

// Were any of these `absurd`, a stranger could get a sound device flagged.
TEST(Beacon, ChangedCutOrLengthenedByAnotherIsForged) {
  const TestMine mine(3);
  const Bytes body = sealed(test_beacon(2, 5, 9 * kSecond));
  Beacon opened;
  for (std::size_t i = 0; i < body.size(); ++i) {
    Bytes changed = body;
    changed[i] ^= static_cast<std::uint8_t>(1U << i % 8);
    EXPECT_EQ(open_beacon(changed, *mine.roster, opened), Opened::forged) << i;
    EXPECT_EQ(open_beacon(ByteView(body).first(i), *mine.roster, opened), Opened::forged) << i;
  }
  Bytes longer = body;
  longer.push_back(0);
  EXPECT_EQ(open_beacon(longer, *mine.roster, opened), Opened::forged);
}

TEST(Beacon, SignedWithAFieldOutOfRangeIsAbsurd) {
  Beacon beacon = test_beacon(2, 5, 0);
  beacon.slot = kMaxSlots;
  EXPECT_EQ(open_beacon(sealed(beacon), *TestMine(3).roster, beacon), Opened::absurd);
}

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
