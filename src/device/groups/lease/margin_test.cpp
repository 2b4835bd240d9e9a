#include "device/groups/lease/margin.h"

#include "device/groups/lease/test_lease.h"

namespace meshtime {
namespace {

struct HandOver {
  HandOver(std::uint64_t seed, const TestCourse& from, const TestCourse& to, const MineRules& rules = {})
      : random(seed),
        first(1, rules, from, random),
        second(2, rules, to, random),
        own(some_clock(rules.ratings, random)) {}

  /// The terms for the second group, `wait` after a vote for the first.
  std::optional<Grant> terms(Nanos wait, bool unanchored = true) {
    earlier = {&first, 200e9L + random.below(kSegment)};
    earlier.grant = {lease_end(first, earlier.from), 0, {}};
    const auto course = first.footing(own, earlier.from)
                            .band({{own.reading(earlier.from)}, {own.reading(earlier.ends()) + own.tick}});
    later = {&second, earlier.from + wait};
    const Bearing truth = true_time(later.from);
    auto grant =
        course ? terms_after({1, earlier.grant.until, *course, unanchored}, second.footing(own, later.from),
                             fed ? &truth : nullptr, {own.reading(later.from)})
               : std::nullopt;
    later.grant = grant.value_or(Grant{});
    later.grant.until = lease_end(second, later.from);
    return grant;
  }

  [[nodiscard]] Bearing true_time(Exact when) const {
    const auto sample = [&](Exact at) {
      const Nanos reading = own.reading(at);
      const Nanos time = std::llround(own.when(reading));
      return Sample{reading, {time - kMicrosecond, time + kMicrosecond}};
    };
    const Sample now = sample(when);
    return {first.rules,           Viewpoint{.rules = first.rules}.freedom(), {}, now.x, {now.y},
            {sample(when - 30e9L)}};
  }

  bool fed = false;
  Random random;
  TestGroup first;
  TestGroup second;
  TestClock own;
  TestLease earlier;
  TestLease later;
};

void join_any_two_groups(bool fed) {
  int closed = 0;
  for (std::uint64_t seed = 0; seed < 4'000; ++seed) {
    Random random(seed);
    const auto course = [&] {
      return TestCourse{.ahead = TestCourse{}.ahead + (either_way(kSecond / 10, random) >> random.below(12)),
                        .ppb = either_way(400 * kPpm, random) >> random.below(6),
                        .notice_ppb = Nanos{2'000} << random.below(9),
                        .wild = random.below(2) == 0};
    };
    HandOver change(seed, course(), course(), {some_ratings(static_cast<int>(seed))});
    change.fed = fed;
    ASSERT_TRUE(change.terms(random.below(150 * kSecond))) << seed;
    ASSERT_TRUE(joined(change.earlier, change.later)) << seed;
    const MeshTime exact_from = change.later.grant.exact_from;
    closed += exact_from > MeshTime{} && exact_from < change.later.grant.until ? 1 : 0;
  }
  EXPECT_GT(closed, 300);
}

TEST(Margin, JoinsAnyTwoGroupsOnExtremeClocks) { join_any_two_groups(false); }

TEST(Margin, AndSoItDoesWhereFeedsProveAVotersRate) { join_any_two_groups(true); }

TEST(Margin, AnHeirOnTheSameCourseIsExactWithinSecondsOfTheLeaseEnding) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    HandOver change(seed, {}, {});
    ASSERT_TRUE(change.terms(40 * kSecond));
    EXPECT_LT(change.later.grant.margin, 5 * kMillisecond);
    EXPECT_LT(change.later.grant.exact_from, change.earlier.grant.until + 12 * kSecond);
  }
}

TEST(Margin, NoneIsNeededOnceTheGapCouldHaveBeenSlewed) {
  HandOver change(1, {}, {.ahead = TestCourse{}.ahead + 20 * kMillisecond});
  ASSERT_TRUE(change.terms(80 * kSecond));
  EXPECT_GT(change.later.grant.margin, 0);
  EXPECT_EQ(change.terms(130 * kSecond), (Grant{.exact_from = {}}));
}

TEST(Margin, ClosesAsFastForAVoterAtEitherEndOfItsRating) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    const Nanos gap = (seed % 2 == 0 ? 30 : -30) * kMillisecond;
    HandOver change(seed, {}, {.ahead = TestCourse{}.ahead + gap}, {{.offset_ppb = 200 * kPpm}});
    change.own = {.ppb = seed % 4 < 2 ? 190e3L : -190e3L};
    change.fed = true;
    ASSERT_EQ(change.terms(160 * kSecond), (Grant{.exact_from = {}})) << seed;
    ASSERT_TRUE(joined(change.earlier, change.later)) << seed;
  }
}

TEST(Margin, ALeaseThatMayAdmitAnAnchorIsRememberedWhileItRuns) {
  HandOver change(1, {}, {});
  EXPECT_TRUE(change.terms(30 * kSecond, true) && change.later.grant.unanchored);
  EXPECT_TRUE(change.terms(30 * kSecond, false) && !change.later.grant.unanchored);
  EXPECT_TRUE(change.terms(63 * kSecond, false) && change.later.grant.unanchored);
}

TEST(Margin, StricterTermsSatisfyBoth) {
  const Grant one{{1}, 5, {3}, true};
  const Grant other{{2}, 4, {6}, false};
  EXPECT_EQ(stricter(one, other), (Grant{{1}, 5, {6}, false}));
  EXPECT_EQ(stricter(other, one), stricter(one, other));
}

}  // namespace
}  // namespace meshtime
