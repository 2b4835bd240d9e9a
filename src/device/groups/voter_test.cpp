#include "device/groups/voter.h"

#include <gtest/gtest.h>

#include "device/bounds/test_clock.h"
#include "device/bounds/timeline.h"
#include "device/evidence/grounds.h"

namespace meshtime {
namespace {

constexpr Nanos kEpoch = 1'800'000'000 * kSecond;
constexpr Nanos kSpan = 30 * kSecond;

/// A binding certificate, as a voter sees it whose counter is the same as every member's.
struct Offer {
  /// It starts at the counter value `start`, with mesh time `ahead` of the counter.
  Offer(GroupId group, Nanos start, Nanos ahead) {
    entry.group = group;
    entry.certificate = {.number = start / kSecond,
                         .from = {kEpoch + start + ahead},
                         .until = {kEpoch + start + ahead + kSpan},
                         .lines = {kMaxMembers, {start, start + kSpan}},
                         .binding = true};
    entry.certificate.charter.members = {{1, 1}, {2, 1}, {3, 1}, {4, 1}};
  }

  [[nodiscard]] Fix fix(Nanos now, Nanos below = 50'000, Nanos above = 50'000) const {
    Fix fix{.at = now};
    fix.view.charter = entry.certificate.charter;
    fix.bounds.fill(Interval<Nanos>{now - below, now + above});
    fix.baselines.fill(Sample{now - 20 * kSecond, around(now - 20 * kSecond, below, above)});
    return fix;
  }
  bool put_to(Voter& voter, Nanos now) const { return voter.agree(entry, fix(now), {now}); }
  /// Ten seconds before it starts.
  bool put_to(Voter& voter) const { return put_to(voter, entry.certificate.lines[0].from - 10 * kSecond); }

  Filing entry;
};

Voter cold_voter() {
  Voter voter({}, {});
  voter.note_cold_start();
  return voter;
}

TEST(Voter, SignsRivalGroupsOnlyWhereOneTimeLineJoinsThem) {
  Random random(1);
  Voter voter = cold_voter();
  Nanos last_end = 0;
  Nanos last_ahead = 0;
  int signed_count = 0;
  for (GroupId group = 1; group < 20'000; ++group) {
    const Nanos gap = random.below(12 * kSecond) - 2 * kSecond;
    const Nanos ahead = last_ahead + (random.below(2) * 2 - 1) * drift(gap, random.below(600 * kPpm));
    const Offer offer(group, last_end + gap, ahead);
    const Nanos now = last_end + gap - random.below(10 * kSecond);
    const auto doubt = [&] { return random.below(2) * random.below(300 * kMicrosecond); };
    if (!voter.agree(offer.entry, offer.fix(now, doubt(), doubt()), {now})) continue;
    if (signed_count++ > 0) {
      ASSERT_GE(gap, 0);
      ASSERT_LE(std::abs(ahead - last_ahead), drift(gap, steering_limit({})));
    }
    last_end += gap + kSpan;
    last_ahead = ahead;
  }
  EXPECT_GT(signed_count, 5'000);
}

TEST(Voter, NeverGoesBackInItsOwnGroupOrSignsFarAhead) {
  Voter voter = cold_voter();
  EXPECT_FALSE(Offer(1, 500 * kSecond, 0).put_to(voter, 100 * kSecond));
  EXPECT_TRUE(Offer(1, 130 * kSecond, 0).put_to(voter));
  EXPECT_FALSE(Offer(1, 100 * kSecond, 0).put_to(voter, 121 * kSecond));
}

TEST(Voter, AfterARestartSitsOutUntilAllThatAnOldDiskMayHideHasEnded) {
  Voter before = cold_voter();
  ASSERT_TRUE(Offer(1, -100 * kSecond, 0).put_to(before));
  const auto old_disk = before.pledge();
  Nanos furthest = 100 * kSecond;
  while (!Offer(1, furthest, 0).put_to(before, 0)) furthest -= kSecond;

  Voter after({}, {});
  after.restore(true, old_disk);
  after.note_cold_start();
  Nanos now = 0;
  while (now < 600 * kSecond && !Offer(2, now - kSpan + kSecond, 0).put_to(after, now)) now += kSecond;
  EXPECT_GT(now - kSpan + kSecond, furthest + kSpan);
  EXPECT_LT(now, 120 * kSecond);
}

TEST(Voter, AfterABlackoutKeepsToThePledgeOnItsDisk) {
  Voter before = cold_voter();
  ASSERT_TRUE(Offer(1, -100 * kSecond, 0).put_to(before));
  Voter after({}, {});
  after.restore(true, before.pledge());
  EXPECT_FALSE(Offer(2, 200 * kSecond, kSecond).put_to(after));
  EXPECT_TRUE(Offer(3, 200 * kSecond, kMillisecond).put_to(after));
}

TEST(Voter, AfterAFaultOfItsOwnClockSignsForNoOtherGroup) {
  Voter voter = cold_voter();
  ASSERT_TRUE(Offer(1, 100 * kSecond, 0).put_to(voter));
  voter.on_own_clock_fault();
  EXPECT_FALSE(Offer(2, 140 * kSecond, 0).put_to(voter));
}

TEST(Voter, AdmitsAnAnchorOnlyAfterTheGrace) {
  Voter voter = cold_voter();
  const Offer last(1, 100 * kSecond, 0);
  ASSERT_TRUE(last.put_to(voter));
  Offer next(1, 130 * kSecond, 0);
  next.entry.certificate.anchored_from = last.entry.certificate.until + kGrace - 1;
  EXPECT_FALSE(next.put_to(voter));
  next.entry.certificate.anchored_from = last.entry.certificate.until + kGrace;
  EXPECT_TRUE(next.put_to(voter));
}

TEST(Voter, AnAnchorAdmittedFromTheFarFutureDoesNotBarLaterOnes) {
  Voter voter = cold_voter();
  Offer odd(1, 100 * kSecond, 0);
  odd.entry.certificate.anchored_from = MeshTime{kMaxTime};
  odd.put_to(voter);
  Offer next(1, 130 * kSecond, 0);
  next.entry.certificate.anchored_from = next.entry.certificate.from + kGrace;
  EXPECT_TRUE(next.put_to(voter));
}

}  // namespace
}  // namespace meshtime
