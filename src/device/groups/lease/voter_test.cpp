#include "device/groups/lease/voter.h"

#include "device/groups/lease/test_lease.h"

namespace meshtime {
namespace {

struct Booth {
  explicit Booth(std::uint64_t seed = 1) : random(seed), own(some_clock({}, random)) {}

  TestGroup group(GroupId id, Nanos ahead = 0) { return {id, {}, {TestCourse{}.ahead + ahead}, random}; }
  [[nodiscard]] Counter counter() const { return {own.reading(now)}; }

  Offer consider(const TestGroup& group) {
    grounds.group = group.footing(own, now, random.below(100 * kMicrosecond));
    return voter.consider(grounds.group, lease_end(group, now), grounds, history, counter());
  }

  /// Votes if it will, and checks the grant against all before.
  Offer vote(const TestGroup& group) {
    const Offer offer = consider(group);
    if (offer.obstacle != Obstacle::none) return offer;
    voter.pledge(offer);
    disk = Undertaking::around(offer.exposure(), nullptr, false, {});
    disk->group = offer.pledge.group;
    disk->settled = offer.settled();
    const TestLease lease{&group, static_cast<Exact>(now), offer.grant};
    for (const TestLease& earlier : granted) EXPECT_TRUE(joined(earlier, lease));
    granted.push_back(lease);
    return offer;
  }

  void restart() {
    voter = Voter({});
    voter.forget(counter(), disk);
  }

  Random random;
  TestClock own;
  Nanos now = 200 * kSecond;
  Voter voter{{}};
  Grounds grounds;
  bool history = true;
  std::optional<Undertaking> disk;
  std::vector<TestLease> granted;
};

TEST(Voter, GrantsRivalGroupsOnlyWhatOneTimeLineJoins) {
  std::size_t grants = 0;
  for (std::uint64_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Booth booth(seed);
    const std::vector<TestGroup> groups = rival_groups({}, booth.random);
    for (booth.now = 150 * kSecond; booth.now < 450 * kSecond;
         booth.now += booth.random.below(90 * kSecond) >> seed % 3) {
      const TestGroup& group = groups[booth.random.next() % groups.size()];
      if (seed % 2 == 0 && booth.disk && booth.random.below(3) == 0) booth.restart();
      if (booth.random.below(3) == 0) {
        booth.consider(group);
      } else {
        booth.vote(group);
      }
    }
    grants += booth.granted.size();
  }
  EXPECT_GT(grants, 3'000U);
}

TEST(Voter, RenewsItsOwnGroupWithNoMarginAndSettlesWithTheNext) {
  Booth booth;
  const TestGroup first = booth.group(1);
  const TestGroup second = booth.group(2, kMillisecond);
  for (; booth.now < 260 * kSecond; booth.now += 20 * kSecond) EXPECT_TRUE(booth.vote(first).settled());
  for (; booth.now < 300 * kSecond; booth.now += 20 * kSecond)
    EXPECT_GT(booth.vote(second).grant.margin, kMillisecond);
  booth.now += 20 * kSecond;
  EXPECT_TRUE(booth.vote(second).settled());
}

TEST(Voter, GrantsNoLeaseThatIsOverOrLongerThanARestartAllowsFor) {
  Booth booth;
  const TestGroup group = booth.group(1);
  const MeshTime time{std::llround(group.time(booth.now))};
  for (const MeshTime until : {time - kSecond, time + longest_lease({}) + kSecond}) {
    const Footing footing = group.footing(booth.own, booth.now);
    EXPECT_EQ(booth.voter.consider(footing, until, {}, true, booth.counter()).obstacle, Obstacle::other_time);
  }
}

TEST(Voter, RefusesATimeThatMeshTimeCannotHave) {
  Booth booth;
  const TestGroup group = booth.group(1);
  booth.vote(group);
  EXPECT_EQ(booth.consider(booth.group(2, kSecond)).obstacle, Obstacle::other_time);
  booth.restart();
  EXPECT_EQ(booth.consider(booth.group(2, -kSecond)).obstacle, Obstacle::other_time);
}

TEST(Voter, NamesThePledgeToTheParentOnlyIfNoOtherNeedsAMargin) {
  Booth booth;
  const TestGroup parent = booth.group(1);
  const TestGroup rival = booth.group(2);
  TestGroup heir = booth.group(3);
  heir.blank.charter.parent = 1;
  const MeshTime until = booth.vote(parent).grant.until;
  EXPECT_EQ(booth.consider(heir).parent_until, until);
  EXPECT_FALSE(booth.vote(rival).parent_until);
  EXPECT_FALSE(booth.consider(heir).parent_until);
  booth.restart();
  booth.vote(parent);
  EXPECT_FALSE(booth.consider(heir).parent_until);
}

TEST(Voter, AfterARestartLookingAtItsOldGroupDoesNotFreeItForAnother) {
  Booth booth;
  const TestGroup first = booth.group(1);
  const TestGroup second = booth.group(2, 5 * kMillisecond);
  booth.vote(first);
  booth.now += 5 * kSecond;
  booth.restart();
  EXPECT_TRUE(booth.consider(first).settled());
  booth.now += kSecond;
  EXPECT_GE(booth.vote(second).grant.margin, 5 * kMillisecond);
}

TEST(Voter, WithNoInstantOnItsDiskItGoesByMeshTimeOrTrueTimeOrNotAtAll) {
  for (int knows = 0; knows < 3; ++knows) {
    Booth booth;
    const TestGroup first = booth.group(1);
    const TestGroup second = booth.group(2, 5 * kMillisecond);
    const auto truth = [&] { return bearing_on_truth({}, booth.own, booth.now, 0, kMicrosecond); };
    const Bearing then = truth();
    Undertaking saved = Undertaking::around(booth.vote(first).exposure(), &then, false, {});
    saved.at.reset();
    booth.disk = saved;
    booth.now += 10 * kSecond;
    booth.restart();
    const MeshTime time{std::llround(first.time(booth.now))};
    if (knows == 1) booth.grounds.mark = {booth.counter(), Interval<MeshTime>{time, time}.widened(1)};
    if (knows == 2) booth.grounds.truth = std::make_shared<const Bearing>(truth());
    EXPECT_EQ(booth.vote(second).obstacle, knows == 0 ? Obstacle::earlier_time_unknown : Obstacle::none);
  }
}

TEST(Voter, WithAnEmptyDiskItIsFreeOnlyWhileTheEraHasHadNoTime) {
  for (const bool history : {false, true}) {
    Booth booth;
    booth.history = history;
    booth.restart();
    EXPECT_EQ(booth.consider(booth.group(1)).obstacle,
              history ? Obstacle::earlier_time_unknown : Obstacle::none);
  }
}

TEST(Voter, AnExactLeaseFreesItOnlyOfPledgesThatHaveEnded) {
  Booth booth;
  const TestGroup outvoted = booth.group(1, kSecond);
  TestGroup winner = booth.group(2);
  for (auto& lines : winner.lines) {
    for (Line& line : lines) line.exact_until = line.knee + kUsualNotice;
  }
  booth.vote(outvoted);
  booth.now += 30 * kSecond;
  EXPECT_EQ(booth.consider(winner).obstacle, Obstacle::other_time);
  booth.now += 40 * kSecond;
  const Offer offer = booth.consider(winner);
  EXPECT_TRUE(offer.obstacle == Obstacle::none && offer.settled());
}

TestGroup leased(TestGroup group, Nanos margin) {
  for (auto& lines : group.lines) {
    for (Line& line : lines) line.grant = {line.knee + kUsualNotice, margin};
  }
  return group;
}

// A lease that it never saw may have left the last that it did as fast as mesh time can.
TEST(Voter, VouchesOnlyForLeasesFromWhichTheGroupIsWithinReach) {
  int vouched = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Booth booth(seed);
    const TestGroup seen = leased(booth.group(1), 0);
    const TestGroup later = booth.group(2, either_way(60 * kMillisecond, booth.random));
    booth.consider(seen);
    const Nanos seen_at = std::exchange(booth.now, booth.now + booth.random.below(250 * kSecond));
    const auto joined = booth.consider(later).earlier.joined_until;
    if (!joined) continue;
    ++vouched;
    const Exact free_for = later.time(booth.now) - joined->ns - kSecond;
    const Exact leased_for = booth.now - seen_at - free_for;
    const Exact apart = std::abs(later.time(booth.now) - seen.time(seen_at) - (booth.now - seen_at));
    EXPECT_LE(apart + leased_for * kTimelinePpb * 1e-9L, free_for * kTimelinePpb * 1e-9L) << seed;
  }
  EXPECT_GT(vouched, 100);
}

// It would vouch for 78 s if it allowed for its counter to be fast.
TEST(Voter, ASlowCounterThatIsKnownToBeSoVouchesForLonger) {
  Booth booth;
  booth.own = {.ppb = -static_cast<Exact>(Ratings{}.offset_ppb)};
  const TestGroup seen = leased(booth.group(1), 0);
  booth.consider(seen);
  const MeshTime seen_at{std::llround(seen.time(booth.now))};
  booth.now += 200 * kSecond;
  booth.grounds.truth = std::make_shared<const Bearing>(bearing_on_truth({}, booth.own, booth.now, 0, 0));
  EXPECT_GT(booth.consider(booth.group(2)).earlier.joined_until.value() - seen_at, 84 * kSecond);
}

TEST(Voter, ALeaseWithAMarginTakesNothingFromWhatItVouchesFor) {
  Booth booth;
  booth.consider(leased(booth.group(1), 0));
  booth.now += 200 * kSecond;
  const TestGroup later = booth.group(2);
  const auto joined = booth.consider(later).earlier.joined_until;
  ASSERT_TRUE(joined);
  booth.now += kSegment;
  EXPECT_GT(booth.consider(leased(later, 50 * kMillisecond)).earlier.joined_until, joined);
}

}  // namespace
}  // namespace meshtime
