#include "device/groups/lease/tally.h"

#include <gtest/gtest.h>

#include "common/base/random.h"
#include "device/roster/test_mine.h"

namespace meshtime {
namespace {

constexpr MeshTime kNow{1'000 * kSecond};
constexpr Grant kExact{.until = kNow + 60 * kSecond, .exact_from = {}};

class Tallies : public testing::Test {
 protected:
  void add(std::size_t first, std::size_t count, Vote vote) {
    for (vote.seat = first; vote.seat < first + count; ++vote.seat) tally.add(vote, {});
  }
  [[nodiscard]] Count count(const std::optional<Grant>& heir = {}) const {
    return tally.count(*roster, kNow, heir);
  }
  [[nodiscard]] bool leased() const { return count().exact_until || count().grant; }

  const TestMine mine{40};
  const RosterAuthority authority{mine.authority, {}};
  RosterPtr roster = mine.roster;
  const std::size_t quorum = roster->quorum();
  Tally tally;
};

TEST_F(Tallies, TwoQuorumsShareMoreVotersThanCanBeFaulty) {
  for (const DeviceId devices : {2U, 3U, 4U, 5U, 6U, 7U, 12U, 30U, 31U, 40U}) {
    const RosterPtr other = TestMine(devices).roster;
    EXPECT_GT(2 * other->quorum(), other->voters().size() + other->faulty_voters());
    EXPECT_EQ(other->seats(other->seating())->quorum(), other->quorum());
  }
}

TEST_F(Tallies, OnlyAQuorumOfDistinctSeatsMakesALease) {
  for (int again = 0; again < 3; ++again) add(0, quorum - 1, {.round = again, .grant = kExact});
  EXPECT_FALSE(leased());
  add(quorum, 1, {.grant = kExact});
  EXPECT_EQ(count().exact_until, kExact.until);
  EXPECT_FALSE(tally.count(*roster, kExact.until, {}).exact_until);
}

TEST_F(Tallies, AMarginIsWaivedOnlyForLeasesThatMoreThanTheFaultyVotersHaveJoined) {
  const MeshTime ended = kNow - 100 * kSecond;
  const std::size_t faulty = roster->faulty_voters();
  const Vote wide{.grant = Grant{.until = kExact.until, .margin = kSecond}, .earlier = {.bind_until = ended}};
  add(0, quorum, wide);
  add(0, faulty, {.grant = kExact, .earlier = {.joined_until = kNow}});
  EXPECT_FALSE(count().exact_until);
  add(faulty, 1, {.grant = kExact, .earlier = {.joined_until = ended - kSecond}});
  EXPECT_FALSE(count().exact_until);
  add(faulty, 1, {.grant = kExact, .earlier = {.joined_until = ended}});
  EXPECT_EQ(count().exact_until, kExact.until);
  add(quorum - 1, 1, {.grant = wide.grant});
  EXPECT_FALSE(count().exact_until) << "that voter's pledges may still be running";
}

TEST_F(Tallies, AVoterThatRulesTheTimeOutIsNoPartOfAQuorumInReach) {
  Tally polled;
  polled.add({.seat = 0}, {});
  polled.add({.seat = 1, .obstacle = Obstacle::other_time}, {});
  polled.add({.seat = 2, .obstacle = Obstacle::cannot_save}, {});
  EXPECT_EQ(polled.heard(0, {}), 0b101U);
}

TEST_F(Tallies, APollGrantsNothingAndTakesNothingBack) {
  add(0, kMaxVoters, {.obstacle = Obstacle::cannot_save});
  EXPECT_FALSE(leased());
  EXPECT_EQ(tally.heard(0, {}), (1U << kMaxVoters) - 1);
  EXPECT_EQ(tally.heard(0, {1}), 0U);
  EXPECT_EQ(tally.refusal({}), Obstacle::cannot_save);
  add(0, quorum, {.grant = kExact});
  add(0, quorum, {});
  EXPECT_TRUE(leased());
}

TEST_F(Tallies, WhateverIsCountedAQuorumHasGrantedAndNothingLongerHasBeen) {
  Random random(1);
  for (int trial = 0; trial < 2'000; ++trial) {
    tally = {};
    std::vector<Grant> grants;
    const std::int64_t settled = random.below(10);
    for (std::size_t seat = random.next() % 12; seat < kMaxVoters; ++seat) {
      Grant& grant = grants.emplace_back(Grant{kNow + (random.below(12) - 1) * kSecond, random.below(1'000),
                                               kNow + random.below(100) - 10, random.below(30) != 0});
      if (random.below(8) < settled) grant = {.until = grant.until, .exact_from = {}};
      add(seat, 1, {.grant = grant});
    }
    const auto granted = [&](const Grant& terms) {
      return std::count_if(grants.begin(), grants.end(), [&](const Grant& grant) {
               return stricter(grant, terms) == terms;
             }) >= static_cast<std::ptrdiff_t>(quorum);
    };
    const Count found = count();
    const MeshTime exact_until = found.exact_until.value_or(kNow);
    ASSERT_TRUE(!found.exact_until || granted({exact_until, kSecond, kNow, false})) << trial;
    ASSERT_TRUE(!found.grant || granted(*found.grant)) << trial;
    ASSERT_FALSE(granted({exact_until + 1, kSecond, kNow, false})) << trial;
    const MeshTime until = found.grant ? found.grant->until : exact_until;
    ASSERT_FALSE(granted({until + 1, kSecond, MeshTime::never(), false})) << trial;
  }
}

TEST_F(Tallies, FaultyVotersNeitherWidenNorLengthenALease) {
  const Grant sound{kExact.until, kMillisecond, kNow + kSecond};
  const std::size_t faulty = roster->faulty_voters();
  add(faulty, kMaxVoters - faulty, {.grant = sound});
  add(0, faulty, {.grant = Grant{kNow + 3'600 * kSecond, kSecond, MeshTime::never(), false}});
  EXPECT_EQ(count().grant, sound);
}

TEST_F(Tallies, AnHeirsOwnTermsReplaceOnlyAMarginThatIsAllForTheParentAndEndsWithinThem) {
  const Grant voters{kExact.until, kSecond, kNow + 50 * kSecond};
  const Grant heir{kNow + 40 * kSecond, kMillisecond, kNow + 41 * kSecond};
  add(0, quorum, {.grant = voters, .parent_until = heir.until});
  EXPECT_EQ(tally.parent_until(*roster), heir.until);
  EXPECT_EQ(count(heir).grant, (Grant{voters.until, heir.margin, heir.exact_from, true, true}));
  for (const auto parent_until : {std::optional(heir.until + 1), std::optional<MeshTime>()}) {
    add(0, 1, {.grant = voters, .parent_until = parent_until});
    Grant terms = voters;
    terms.after_parent = parent_until.has_value();
    EXPECT_EQ(count(heir).grant, terms);
  }
}

TEST_F(Tallies, ALeaseFollowsItsParentAloneOnlyIfAllOfItsQuorumDoes) {
  const Grant bound{kExact.until, kSecond, kNow + 50 * kSecond, true, true};
  add(0, quorum, {.grant = bound, .parent_until = kNow});
  add(0, 1, {.grant = kExact});
  EXPECT_EQ(count().grant, bound);
  add(0, 1, {.grant = bound});
  EXPECT_FALSE(count().grant.value_or(bound).after_parent);
}

TEST_F(Tallies, SeatingsAreNeverMixedAndOnlyTheLastTwoOfTheEraCount) {
  const auto reseat = [&](DeviceId newcomer_after) {
    std::vector<DeviceId> voters(roster->voters().begin(), roster->voters().end());
    DeviceId newcomer = newcomer_after;
    while (std::find(voters.begin(), voters.end(), newcomer) != voters.end()) newcomer = (newcomer + 1) % 40;
    voters.back() = newcomer;
    roster = authority.reseat(*roster, voters);
  };
  reseat(0);
  add(0, quorum - 1, {.seating = 0, .grant = kExact});
  add(quorum - 1, 10, {.seating = 1, .grant = kExact});
  EXPECT_FALSE(leased());
  add(quorum - 1, 1, {.seating = 0, .grant = kExact});
  EXPECT_TRUE(leased());
  EXPECT_EQ(count().seating, 0U);
  reseat(20);
  EXPECT_FALSE(leased());
  add(0, quorum, {.seating = 2, .grant = kExact});
  EXPECT_TRUE(leased());
  roster = authority.new_era(*roster, roster->voters());
  EXPECT_FALSE(leased());
}

}  // namespace
}  // namespace meshtime
