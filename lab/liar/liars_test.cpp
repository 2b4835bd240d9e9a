#include "lab/liar/liars.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "device/record/layout.h"
#include "device/roster/test_mine.h"
#include "device/transport/transport.h"
#include "device/wire/gossip.h"
#include "device/wire/test_beacon.h"

namespace meshtime::lab {
namespace {

constexpr DeviceId kLiar = 1;
constexpr Counter kNow{10 * kSecond};
constexpr Nanos kShift = 500 * kMicrosecond + 20 * kMicrosecond;  // The offset, and 10 s of the ramp.

Bytes frame_of(MessageKind kind, ByteView body) { return split_message(kind, body, 1024)[0]; }
Bytes body_of(ByteView frame) {
  Reassembler reassembler;
  const ByteView body = reassembler.add(frame, {}).value_or(Received{}).body;
  return {body.begin(), body.end()};
}
Interval<Nanos> truth_in(const Beacon& beacon) {
  return beacon.statement.claim.truth.value_or(RulerClaim{}).bounds;
}

class Liars : public testing::Test {
 protected:
  void become(Lie how) {
    LiarSetup setup;
    setup.identity = {kLiar, honest.statement.claim.boot, test_key(kLiar), mine.roster};
    setup.lie = {.action = Action::lie, .how = how, .offset_us = 500, .ramp_ppm = 2};
    setup.neighbours = {0, 2, 3, 4};
    liar = make_liar(setup);
  }
  std::vector<AirFrame> in_place_of(MessageKind kind, ByteView body) {
    liar->on_outgoing({frame_of(kind, body), kind, 9}, kNow);
    return std::exchange(liar->frames(), {});
  }
  std::vector<AirFrame> speak() {
    return in_place_of(MessageKind::beacon, seal(honest, test_key(kLiar), ed25519()));
  }
  Beacon heard_by(DeviceId neighbour) {
    const AirFrame frame = speak().at(0);
    EXPECT_EQ(frame.stamp_token, 9U);
    Beacon beacon;
    EXPECT_EQ(open_beacon(body_of(frame.bytes_for(neighbour)), *mine.roster, beacon), Opened::sound);
    return beacon;
  }

  TestMine mine{5};
  Beacon honest = test_beacon(kLiar, 4, 9 * kSecond);
  Interval<Nanos> truth = truth_in(honest);
  std::unique_ptr<Liar> liar;
};

TEST_F(Liars, OffsetShiftsEveryTime) {
  become(Lie::offset);
  const Beacon told = heard_by(0);
  EXPECT_EQ(told.statement.claim.at - honest.statement.claim.at, kShift);
  EXPECT_EQ(told.sent[0].value_or(0) - honest.sent[0].value_or(0), kShift);
  EXPECT_EQ(told.echoes.at(0).received - honest.echoes[0].received, kShift);
  EXPECT_EQ(truth_in(told), (Interval<Nanos>{truth.earliest + kShift, truth.latest + kShift}));
}

TEST_F(Liars, TwoFacedTellsEachHalfTheOpposite) {
  become(Lie::two_faced);
  std::map<Nanos, int> told;
  for (const DeviceId neighbour : {0U, 2U, 3U, 4U})
    ++told[truth_in(heard_by(neighbour)).latest - truth.latest];
  EXPECT_EQ(told, (std::map<Nanos, int>{{-kShift, 2}, {kShift, 2}}));
}

TEST_F(Liars, TightAndEdgeClaimAPoint) {
  become(Lie::tight);
  EXPECT_EQ(truth_in(heard_by(0)), (Interval<Nanos>{truth.middle() + kShift, truth.middle() + kShift}));
  become(Lie::edge);
  EXPECT_EQ(truth_in(heard_by(0)), (Interval<Nanos>{truth.latest, truth.latest}));
}

TEST_F(Liars, MuteExchangesButPassesNothingOnAndKeepsOnlyItsOwnLog) {
  become(Lie::mute);
  const Beacon told = heard_by(0);
  EXPECT_EQ(told.echoes.size(), 1U);
  EXPECT_TRUE(told.statement.claim.find(7, 0) == nullptr && !told.statement.claim.truth);
  EXPECT_TRUE(in_place_of(MessageKind::certificate, Bytes{1}).empty());
  DiskRequest request{.puts = {{place_key({0}, 3), {}}, {place_key({kLiar}, 3), {}}}};
  liar->on_disk_request(request);
  ASSERT_EQ(request.puts.size(), 1U);
  EXPECT_EQ(request.puts[0].key, place_key({kLiar}, 3));
}

TEST_F(Liars, ReplayResendsOthersFramesAndItsOwn) {
  become(Lie::replay);
  const Bytes others = frame_of(MessageKind::beacon, Bytes{1, 2, 3});
  liar->on_frame(others, {}, {});
  const std::set known{to_hex(others), to_hex(speak().at(0).bytes)};
  for (int n = 0; n < 50; ++n) liar->on_timer(liar->next_timer());
  std::set<std::string> resent;
  for (const AirFrame& frame : liar->frames()) resent.insert(to_hex(frame.bytes));
  EXPECT_EQ(resent, known);
}

TEST_F(Liars, UsurpVotesForBothRivalsAndClaimsTheDatumAndAFeed) {
  become(Lie::usurp);
  std::set<std::uint64_t> backed;
  for (BootId boot = 0; boot < 2; ++boot) {
    Announcement rival;
    rival.certificate = {.until = {30 * kSecond}, .lines = {{0, 30 * kSecond}}};
    rival.certificate.charter.members = {{0, boot}};
    liar->on_frame(frame_of(MessageKind::certificate, encode(rival)), {}, {});
    const auto ballots =
        std::get<Ballots>(decode_gossip(body_of(liar->frames().at(0).bytes)).value_or(Gossip{}));
    liar->frames().clear();
    const Vote& vote = ballots.votes.at(0);
    EXPECT_TRUE(mine.roster->verify(kLiar, vote_bytes(digest_of(rival.certificate, ed25519()), vote),
                                    vote.signature));
    backed.insert(ballots.certificate);
  }
  EXPECT_EQ(backed.size(), 2U);
  honest.statement.claim.truth.reset();
  const Beacon told = heard_by(0);
  EXPECT_TRUE(told.statement.claim.truth && told.depth == 0 && decode_standing(told.payload).reach == 0);
}

TEST_F(Liars, GarbageSendsTheForgedTheMalformedAndTheWellSigned) {
  become(Lie::garbage);
  std::set<Opened> kinds;
  for (int n = 0; n < 50; ++n) {
    Beacon beacon;
    const Opened opened = open_beacon(body_of(speak().at(0).bytes), *mine.roster, beacon);
    EXPECT_TRUE(opened != Opened::sound || truth_in(beacon) != truth);
    kinds.insert(opened);
  }
  EXPECT_EQ(kinds.size(), 3U);
}

}  // namespace
}  // namespace meshtime::lab
