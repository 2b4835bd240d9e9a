// What each liar makes of the honest code's words.
#include "lab/liar/liars.h"

#include <gtest/gtest.h>

#include <set>

#include "device/record/layout.h"
#include "device/roster/test_mine.h"
#include "device/wire/beacon_reader.h"
#include "device/wire/beacon_writer.h"
#include "lab/liar/forger.h"
#include "lab/liar/raw_frames.h"

namespace meshtime::lab {
namespace {

constexpr Member kLiar{1, 11};
constexpr Counter kNow{10 * kSecond};
constexpr Nanos kOffset = 500 * kMicrosecond;
constexpr MeshTime kBorn{1'800'000'000 * kSecond};

/// A member and a voter, with four neighbours.
class Liars : public testing::Test {
 protected:
  Liars() {
    datum.lines.fill(Line{
        .knee = kBorn, .counter = kSecond, .after = 20 * kSecond, .unanchored_until = kBorn, .reach = 9});
    Claim& claim = honest.claim;
    claim = {.device = kLiar.device, .boot = kLiar.boot, .at = kNow.ns, .followed = DatumClaim{datum.group}};
    claim.followed->rulers.fill(RulerClaim{{kNow.ns - 4'000, kNow.ns + 4'000}});
    for (const DeviceId neighbour : neighbours)
      honest.echoes.push_back({.device = neighbour, .received = kNow.ns - 900});
    Telling telling;
    for (Bytes& bytes : telling.lines) {
      Writer out;
      write(out, line(), kBorn);
      bytes = out.take();
    }
    honest.payload = encode(News{{.distance = 40, .regional_ppb = 0}, {telling}});
  }

  void become(Lie how, std::uint32_t variant = 8, std::uint64_t seed = 0) {
    LiarSetup setup;
    setup.identity = {kLiar.device, kLiar.boot, test_key(kLiar.device), mine.roster};
    setup.lie = {.action = Action::lie, .how = how, .variant = variant, .offset_us = 500};
    setup.now = kNow;
    setup.seed = seed;
    setup.neighbours = neighbours;
    liar = make_liar(setup);
    speak();
  }
  Beacon speak(Counter now = kNow) {
    ++honest.sequence;
    Beacon beacon = honest;
    liar->on_beacon(beacon, &datum, now);
    return beacon;
  }
  [[nodiscard]] Line line() const { return datum.lines[0].value_or(Line{}); }
  static News news_in(const Beacon& beacon) { return decode_news(beacon.payload).value_or(News{}); }
  static Line line_in(const Beacon& beacon, std::size_t member) {
    const News news = news_in(beacon);
    Reader in(news.tellings.at(0).lines.at(member));
    return read_line(in, kBorn);
  }
  static Interval<Nanos> bounds_in(const Beacon& beacon) {
    return beacon.claim.followed.value_or(DatumClaim{}).rulers[0].value_or(RulerClaim{}).bounds;
  }
  [[nodiscard]] Bytes own_vote() const {
    const auto voters = mine.roster->voters();
    const Vote vote{
        .seat = static_cast<std::size_t>(std::ranges::find(voters, kLiar.device) - voters.begin()),
        .regional_ppb = 0};
    Writer out;
    write(out, VoteBatch{.group = short_name(datum.group), .distance = 8, .votes = {vote}}, kBorn, 1'000);
    return out.take();
  }
  /// What is left of its own vote once the liar has seen it go.
  std::optional<VoteBatch> vote_sent() {
    Parcel parcel{.kind = MessageKind::votes, .to = 0, .body = own_vote()};
    return liar->on_parcel(parcel) ? decode_votes(parcel.body, datum) : std::nullopt;
  }
  /// Device 3's turn.
  [[nodiscard]] Bytes real_beacon() const {
    Beacon real{.claim = {.device = 3}, .sequence = 41, .timing = {.slot = 5, .in_turn = true}};
    return BeaconWriter(pace.format).seal(real, ed25519());
  }
  /// The beacon in a frame that it has sent.
  ByteView turn_sent(std::size_t n) {
    return std::get<TurnFrame>(decode_frame(liar->frames().at(n).bytes)).beacon;
  }

  TestMine mine{5};
  Pace pace{mine.roster->rules()};
  std::vector<DeviceId> neighbours{0, 2, 3, 4};
  Datum datum{.group = std::uint64_t{7} << 48U,
              .charter = {.members = {{0, 10}, kLiar, {2, 12}, {3, 13}}, .born = kBorn}};
  Beacon honest;
  std::unique_ptr<Liar> liar;
};

TEST_F(Liars, OffsetShiftsEveryTime) {
  become(Lie::offset);
  const Beacon told = speak();
  EXPECT_EQ(told.claim.at - kNow.ns, kOffset);
  EXPECT_EQ(told.echoes.at(0).received - honest.echoes[0].received, kOffset);
  EXPECT_EQ(bounds_in(told).latest - bounds_in(honest).latest, kOffset);
  EXPECT_EQ(told.payload, honest.payload);
}

TEST_F(Liars, TwoFacedTellsEachHalfTheOpposite) {
  become(Lie::two_faced);
  std::set<std::pair<DeviceId, Nanos>> told;
  for (int beacon = 0; beacon < 4; ++beacon) {
    const Beacon said = speak();
    for (const Echo& echo : said.echoes) told.emplace(echo.device, said.claim.at - kNow.ns);
  }
  EXPECT_EQ(told,
            (std::set<std::pair<DeviceId, Nanos>>{{0, kOffset}, {2, -kOffset}, {3, kOffset}, {4, -kOffset}}));
}

TEST_F(Liars, TightAndEdgeClaimAPoint) {
  become(Lie::tight);
  EXPECT_EQ(bounds_in(speak()), (Interval<Nanos>{kNow.ns + kOffset, kNow.ns + kOffset}));
  become(Lie::edge);
  EXPECT_EQ(bounds_in(speak()), (Interval<Nanos>{kNow.ns + 4'000, kNow.ns + 4'000}));
}

TEST_F(Liars, MuteExchangesButPassesNothingOnAndKeepsOnlyItsOwnLog) {
  become(Lie::mute);
  const Beacon told = speak();
  EXPECT_EQ(told.echoes.size(), neighbours.size());
  EXPECT_TRUE(told.claim.find(datum.group, 0) == nullptr && news_in(told).tellings.empty());
  EXPECT_FALSE(vote_sent());
  DiskRequest request{.puts = {{place_key({0}, 3), {}}, {place_key({kLiar.device}, 3), {}}}};
  liar->on_disk_request(request);
  ASSERT_EQ(request.puts.size(), 1U);
  EXPECT_EQ(request.puts[0].key, place_key({kLiar.device}, 3));
}

TEST_F(Liars, ReplayResendsOthersFramesAndItsOwn) {
  become(Lie::replay);
  const Bytes others = {1, 2, 3};
  liar->on_frame(others, {}, {}, 0);
  liar->on_message(0, MessageKind::map, others);
  liar->on_outgoing({own_vote(), MessageKind::votes}, kNow);
  liar->frames().clear();
  for (int n = 0; n < 50; ++n) liar->on_timer(liar->next_timer());
  std::set<std::string> resent;
  for (const AirFrame& frame : liar->frames()) resent.insert(to_hex(frame.bytes));
  EXPECT_EQ(resent, (std::set{to_hex(others), to_hex(own_vote())}));
  EXPECT_EQ(liar->parcels().at(0).body, others);
}

TEST_F(Liars, ReplayMaySpeakBeforeItHasHeardAnything) {
  for (std::uint64_t seed = 0; seed < 2'000; ++seed) {
    become(Lie::replay, 0, seed);
    liar->on_outgoing({{1, 2, 3}, MessageKind::beacon}, kNow);
    ASSERT_EQ(liar->frames().at(0).bytes, (Bytes{1, 2, 3}));
  }
}

TEST_F(Liars, UsurpAndDragSignVotesThatVerify) {
  for (const Lie how : {Lie::usurp, Lie::drag}) {
    become(how);
    const Vote vote = vote_sent().value_or(VoteBatch{}).votes.at(0);
    EXPECT_TRUE(mine.roster->verify(kLiar.device, signed_bytes(vote, datum), vote.signature));
    EXPECT_GT(vote.regional_ppb, 0);
    EXPECT_EQ(vote.grant.has_value(), how == Lie::usurp);
  }
}

TEST_F(Liars, HushSeemsNearerDropsVotesAndRepeatsThemFromTheDatum) {
  become(Lie::hush);
  EXPECT_LT(news_in(speak()).position.distance, 40);
  EXPECT_FALSE(vote_sent());
  liar->on_message(0, MessageKind::votes, own_vote());
  const VoteBatch repeated = decode_votes(liar->parcels().at(0).body, datum).value_or(VoteBatch{});
  EXPECT_EQ(repeated.votes.size(), 1U);
  EXPECT_EQ(repeated.distance, 0);
}

TEST_F(Liars, BendMovesOnlyItsOwnLineAndSplitTellsTwo) {
  become(Lie::bend);
  EXPECT_EQ(line_in(speak(), 1).counter, line().counter + kOffset);
  EXPECT_EQ(line_in(speak(), 0), line());
  become(Lie::split);
  const Nanos first = line_in(speak(), 1).counter;
  EXPECT_EQ(std::abs(line_in(speak(), 1).counter - first), 2 * kOffset);
}

TEST_F(Liars, RefoundAilsAndInvitesTheMembersToAnHeir) {
  become(Lie::refound);
  EXPECT_EQ(speak(kNow + 30 * kSecond).claim.find(datum.group, 1), nullptr);
  std::set<GroupId> parents;
  for (int beacon = 0; beacon < 20; ++beacon) {
    for (const Telling& telling : news_in(speak()).tellings) {
      if (telling.charter && telling.charter->members == datum.charter.members)
        parents.insert(telling.charter->parent);
    }
  }
  EXPECT_EQ(parents, std::set{datum.group});
}

TEST_F(Liars, WormholeRelaysABeaconAndImitatesTheNext) {
  become(Lie::wormhole, 2);
  const Bytes frame = encode(TurnFrame{.beacon = real_beacon()});
  liar->on_frame(frame, kNow, kNow, 0);
  liar->on_timer(kNow + pace.period);
  ASSERT_EQ(liar->frames().size(), 2U);
  EXPECT_EQ(liar->frames()[0].bytes, frame);
  const Outline forged = outline_in(turn_sent(1), pace).value_or(Outline{});
  EXPECT_EQ(std::pair(forged.device, int{forged.low_sequence}), std::pair(DeviceId{3}, 42));
}

TEST_F(Liars, BackdatePassesARealBeaconOnInALongerFrameAndStartsTheNextEarly) {
  become(Lie::backdate, 1);
  const Bytes real = real_beacon();
  liar->on_frame({}, kNow, kNow, 0);
  liar->on_message(3, MessageKind::beacon, real);
  liar->on_timer(kNow);
  EXPECT_EQ(to_hex(open_envelope(turn_sent(0)).own), to_hex(real));
  EXPECT_GT(turn_sent(0).size(), real.size() + 100);
  EXPECT_FALSE(std::get<PieceFrame>(decode_frame(liar->frames().at(1).bytes)).last);
}

TEST_F(Liars, DrainRestatesItsLineWithoutMovingIt) {
  become(Lie::drain, 1);
  std::set<int> serials;
  for (int beacon = 0; beacon < 12; ++beacon) {
    const Line told = line_in(speak(), 1);
    serials.insert(told.serial);
    EXPECT_EQ(told.counter, line().counter);
  }
  EXPECT_GE(serials.size(), 4U);
}

TEST_F(Liars, MisquoteMovesTheOthersLinesAndTipsPromiseAllTheWidth) {
  become(Lie::misquote);
  EXPECT_EQ(line_in(speak(), 0).counter, line().counter + kOffset);
  become(Lie::tips);
  EXPECT_EQ(speak().claim.find(datum.group, 0)->tips[0].tighter_by, 8'000U);
}

TEST_F(Liars, FuzzMovesOneFieldOfALineThatStillDecodes) {
  constexpr std::uint32_t kOwnLine = 2;
  constexpr std::uint32_t kParts = 8;
  std::set<std::string> told;
  for (std::uint32_t field = 0; field < 19; ++field) {
    become(Lie::fuzz, kOwnLine + field * kParts);
    const Beacon beacon = speak();
    EXPECT_NE(line_in(beacon, 1), line()) << field;
    EXPECT_EQ(line_in(beacon, 0), line());
    told.insert(to_hex(beacon.payload));
  }
  EXPECT_EQ(told.size(), 19U);
}

TEST_F(Liars, CloneSpeaksUnderTheSameNumber) {
  become(Lie::clone, 6);
  while (liar->next_timer() < kNow + 5 * kSecond) liar->on_timer(liar->next_timer());
  std::erase_if(liar->frames(), [](const AirFrame& frame) { return frame.kind != MessageKind::beacon; });
  const auto outline = outline_in(turn_sent(0), pace);
  EXPECT_EQ(outline.value_or(Outline{}).device, kLiar.device);
}

}  // namespace
}  // namespace meshtime::lab
