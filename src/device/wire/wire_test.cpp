#include <gtest/gtest.h>

#include "common/base/random.h"
#include "device/roster/test_mine.h"
#include "device/wire/hop_map.h"
#include "device/wire/line_change.h"
#include "device/wire/news.h"
#include "device/wire/votes.h"

namespace meshtime {
namespace {

constexpr MeshTime kBorn{1'800'000'000 * kSecond};

Datum some_datum() { return {0xABCD'0000'0000'0001, {{{3, 30}, {5, 50}}, 2, kBorn, 77, 9, 4, 40}}; }

Line some_line() {
  return {.serial = 15,
          .knee = kBorn + 40 * kSecond,
          .counter = 123'456'789'012,
          .before = 8 * kSecond,
          .after = 20 * kSecond,
          .slope_before_ppb = -31'000,
          .slope_ppb = -30'100,
          .notice_ppb = 5 * kPpm,
          .exact_until = kBorn + 62 * kSecond,
          .grant = Grant{kBorn + 82 * kSecond, 40 * kMicrosecond, kBorn + 62'100 * kMillisecond, false},
          .seating = 3,
          .anchored_before = true,
          .unanchored_until = kBorn + 103 * kSecond,
          .mine_wide = {{kBorn, kBorn + kSecond}},
          .pedigree = Pedigree::kept,
          .on_truth = true,
          .quorate = true,
          .asks = true,
          .obstacle = Obstacle::other_time,
          .first_turn_ppb = -7,
          .seats_silent = 0x4000'0001,
          .correction_ppb = 12,
          .turn_ppb = -900,
          .leeway_ppb = 3 * kPpm,
          .reach = 41,
          .bridge = Bridge{20 * kSecond, {63'455'000'000, 63'455'007'000}}};
}

TEST(Line, ComesBackWholeAndNotAtAllIfCutShort) {
  Writer out;
  write(out, some_line(), kBorn);
  Reader whole(out.view());
  EXPECT_EQ(read_line(whole, kBorn), some_line());
  EXPECT_TRUE(whole.done());
  for (std::size_t size = 0; size < out.view().size(); ++size) {
    Reader in(out.view().first(size));
    (void)read_line(in, kBorn);
    EXPECT_FALSE(in.ok()) << size;
  }
}

TEST(Line, TheFieldsOfALaterReleaseArePassedOnWholeAndInAChange) {
  Line last = some_line();
  last.later_fields = {7, 0x81, 0x02};
  Line next = last;
  next.later_fields[0] = 9;
  next.bridge.reset();
  EXPECT_EQ(decode_line(encode_line(last, {}, kBorn), {}, kBorn), last);
  EXPECT_EQ(decode_line(encode_line(next, last, kBorn), last, kBorn), next);
}

TEST(Votes, TheFieldsOfALaterReleaseAreSignedAndPassedOn) {
  const Datum datum = some_datum();
  const Vote vote{.later_fields = {1, 2, 3}};
  Writer out;
  write(out, {short_name(datum.group), 0, {vote}}, kBorn, 1'000);
  EXPECT_EQ(signed_bytes(decode_votes(out.view(), datum).value().votes.at(0), datum),
            signed_bytes(vote, datum));
  EXPECT_NE(signed_bytes(vote, datum), signed_bytes({}, datum));
}

TEST(Votes, WhatTheySayOfEarlierLeasesIsRoundedToTheSafeSideAndSigned) {
  const Datum datum = some_datum();
  const MeshTime then = kBorn - 100 * kSecond;
  for (const Bytes& later : {Bytes{}, Bytes{1, 2, 3}}) {
    Vote vote{.grant = Grant{.until = kBorn + 60 * kSecond},
              .earlier = {then + 1, then + 1},
              .later_fields = later};
    Writer out;
    write(out, {short_name(datum.group), 0, {vote}}, kBorn, 1'000);
    const Vote read = decode_votes(out.view(), datum).value().votes.at(0);
    EXPECT_EQ(read.earlier.bind_until, then + kSecond);
    EXPECT_EQ(read.earlier.joined_until, then);
    EXPECT_EQ(signed_bytes(read, datum), signed_bytes(vote, datum));
    vote.earlier.joined_until.reset();
    EXPECT_NE(signed_bytes(read, datum), signed_bytes(vote, datum));
  }
}

TEST(Line, AChangeCanAddOrDropAnyField) {
  const auto shaped = [](unsigned dropped) {
    Line line = some_line();
    if ((dropped & 1U) != 0) line.exact_until.reset();
    if ((dropped & 2U) != 0) line.grant->exact_from = MeshTime::never();
    if ((dropped & 4U) != 0) line.grant.reset();
    if ((dropped & 8U) != 0) line.mine_wide.reset();
    if ((dropped & 16U) != 0) line.on_truth = false;
    if ((dropped & 32U) != 0) line.first_turn_ppb.reset();
    line.anchored = (dropped & 64U) != 0;
    if (line.anchored) line.unanchored_until = line.knee;
    return line;
  };
  for (unsigned before = 0; before < 128; ++before) {
    for (unsigned after = 0; after < 128; ++after) {
      Line next = shaped(after);
      next.serial = 1;
      const Bytes change = encode_line(next, shaped(before), kBorn);
      ASSERT_LT(change.size(), encode_line(next, std::nullopt, kBorn).size()) << before << " " << after;
      ASSERT_EQ(decode_line(change, shaped(before), kBorn), next) << before << " " << after;
    }
  }
}

TEST(Line, AUsualChangeIsShortAndFitsOnlyTheLineThatItIsFrom) {
  const Line last = some_line();
  Line next = last;
  next.serial = 1;
  next.knee = last.until();
  next.counter = last.counter + 20'000'602'018;
  next.before = last.after;
  next.slope_before_ppb = last.slope_ppb;
  next.slope_ppb += 90;
  next.exact_until = last.knee + 42 * kSecond;
  next.unanchored_until = last.unanchored_until + last.after;
  const Bytes change = encode_line(next, last, kBorn);
  EXPECT_LT(2 * change.size(), encode_line(next, std::nullopt, kBorn).size());
  EXPECT_EQ(decode_line(change, last, kBorn), next);
  EXPECT_FALSE(decode_line(change, next, kBorn));
  EXPECT_FALSE(decode_line(change, std::nullopt, kBorn));
}

TEST(News, ComesBackWholeAndRefusesAMemberTwice) {
  News news{{.orphan = false,
             .rank = 200,
             .followed = {1, 15, 0, 7},
             .former = Serials{2, 2, 2, 2},
             .distance = 300,
             .lead_s = 30,
             .regional_ppb = -12},
            {{LinesOf::chartered, some_datum().charter, {Bytes{1, 2}, Bytes{}}}}};
  const Bytes bytes = encode(news);
  EXPECT_EQ(encode(decode_news(bytes).value_or(News{})), bytes);
  news.tellings[0].charter = Charter{{{3, 30}, {3, 31}}};
  EXPECT_FALSE(decode_news(encode(news)));
}

TEST(Charter, BothHalvesOfItsNameCoverItsEraAndAllOfItsParent) {
  const TestMine mine(4);
  const auto begun_at = [&](Nanos date) {
    return RosterAuthority(mine.authority, TrueTime{date}).new_era(*mine.roster, std::array{0U, 1U, 2U, 3U});
  };
  Charter charter = some_datum().charter;
  const GroupId before = group_of(charter, *begun_at(kBorn.ns));
  const GroupId in_twin_era = group_of(charter, *begun_at(kBorn.ns + 1));
  charter.parent.low = 5;
  for (const GroupId other : {in_twin_era, group_of(charter, *begun_at(kBorn.ns))})
    EXPECT_TRUE(other.high != before.high && other.low != before.low);
  const auto told = decode_news(encode(News{.tellings = {{LinesOf::chartered, charter}}}));
  EXPECT_EQ(told.value_or(News{}).tellings.at(0).charter, charter);
}

TEST(Votes, FillTheRoomAndAreSignedForOneGroup) {
  const Datum datum = some_datum();
  const Vote vote{.seating = 1,
                  .seat = 30,
                  .round = 7,
                  .grant = some_line().grant,
                  .parent_until = kBorn,
                  .regional_ppb = -40};
  Writer out;
  ASSERT_EQ(write(out, {short_name(datum.group), 12, {vote, vote}}, kBorn, 115), 1U);
  const VoteBatch batch = decode_votes(out.view(), datum).value_or(VoteBatch{});
  ASSERT_EQ(batch.votes.size(), 1U);
  EXPECT_EQ(batch.votes[0].grant, vote.grant);
  EXPECT_EQ(signed_bytes(batch.votes[0], datum), signed_bytes(vote, datum));
  EXPECT_NE(signed_bytes(vote, {{datum.group.high, datum.group.low + 1}, datum.charter}),
            signed_bytes(vote, datum));
}

TEST(HopMap, CountsOnlyUnderItsOwnSignature) {
  const TestMine mine(3);
  const HopMap map{.device = 1, .map = 8, .counts = {{0, 1}, {7, 2}}};
  EXPECT_EQ(open_hop_map(seal(map, test_key(1), ed25519()), *mine.roster).value_or(HopMap{}).counts,
            map.counts);
  EXPECT_FALSE(open_hop_map(seal(map, test_key(2), ed25519()), *mine.roster));
}

TEST(Line, IsReadAtAnyCounterThatABeaconCanCarry) {
  const MeshTime born{1'800'000'000 * kSecond};
  const Line line{.knee = born, .counter = kMaxCounter, .unanchored_until = born};
  Writer out;
  write(out, line, born);
  Reader in(out.view());
  EXPECT_EQ(read_line(in, born), line);
  EXPECT_TRUE(in.done());
}

TEST(News, TheEraComesBackWholeAndTheFirstTakesNoRoom) {
  for (const std::uint32_t number : {0U, 1U, 2U, 3U, 300U, UINT32_MAX}) {
    const EraTag era = tag_of({number, ~0ULL});
    EXPECT_EQ(decode_news(encode(News{{.era = era}})).value().position.era, era);
  }
  EXPECT_EQ(encode(News{}).size() + 4, encode(News{{.era = {1}}}).size());
  EXPECT_EQ(encode(News{}).size() + 5, encode(News{{.era = {2}}}).size());
}

TEST(News, BoundsOnMeshTimeComeBackNoNarrower) {
  Random random(1);
  for (int round = 0; round < 1'000; ++round) {
    const MeshTime earliest{1'800'000'000 * kSecond + random.below(kSecond)};
    const ToldMark told{{random.below(kSecond)}, {earliest, earliest + random.below(kMillisecond)}};
    const ToldMark heard = decode_news(encode(News{{.mine_wide = told}})).value().position.mine_wide.value();
    const Nanos sooner = told.at - heard.at;
    ASSERT_GE(sooner, 0);
    ASSERT_TRUE(heard.bounds.holds({told.bounds.earliest - sooner - sooner / 1000, told.bounds.latest}));
  }
}

}  // namespace
}  // namespace meshtime
