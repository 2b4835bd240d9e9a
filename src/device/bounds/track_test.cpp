#include "device/bounds/track.h"

#include <gtest/gtest.h>

#include "device/bounds/fix.h"
#include "device/bounds/test_clock.h"

namespace meshtime {
namespace {

constexpr Exact kPivot = 1000e9L;

/// One clock as a function of another.
struct Pair {
  TestClock x;
  TestClock y;

  [[nodiscard]] Exact y_at(Nanos counter) const { return y.at(x.when(counter)); }
  [[nodiscard]] Sample sample(Nanos counter) const { return {counter, around(y_at(counter))}; }
  [[nodiscard]] Nanos pivot() const { return std::llround(x.at_pivot); }
};

Pair extreme_pair(const Ratings& ratings, Random& random) {
  return {TestClock::extreme(ratings, kPivot, random), TestClock::extreme(ratings, kPivot, random)};
}

Nanos any_span(Random& random) {
  return 1 + (random.below(140 * kSecond) >> (random.below(3) * random.below(16)));
}

Interval<Nanos> both_sides(const Sample& latest, const std::optional<Sample>& baseline, Nanos x,
                           const Freedom& freedom) {
  return {project(Side::lower, latest, baseline, x, freedom),
          project(Side::upper, latest, baseline, x, freedom)};
}

// The worst instant for a shock is the middle one of the three, wherever the wanted one lies.
TEST(Project, HoldsExtremeClocksBeforeBetweenAndAfterItsSamples) {
  Random random(1);
  for (int round = 0; round < 60'000; ++round) {
    const Ratings ratings = some_ratings(round);
    Pair pair = extreme_pair(ratings, random);
    const bool true_time = random.below(3) == 0;
    if (true_time) pair.y = {};
    const Freedom freedom =
        true_time ? against_true_time(ratings, false) : between_devices(ratings, false, false);
    const Nanos middle = pair.pivot() + (random.below(4) == 0 ? random.below(10 * kSecond) : 0);
    const std::array<Nanos, 3> xs{middle - any_span(random), middle, middle + any_span(random)};
    for (std::size_t wanted = 0; wanted < 3; ++wanted) {
      const Sample baseline = pair.sample(xs[wanted == 0 ? 1 : 0]);
      const Sample latest = pair.sample(xs[wanted == 2 ? 1 : 2]);
      const Exact truth = pair.y_at(xs[wanted]);
      ASSERT_GE(room(both_sides(latest, baseline, xs[wanted], freedom), truth), 0) << round << " " << wanted;
      ASSERT_GE(room(both_sides(latest, {}, xs[wanted], freedom), truth), 0) << round << " " << wanted;
    }
  }
}

// Most of what is left comes from rounding the rating of wander up to a whole ppb.
TEST(Project, IsNearlyAttainedByClocksThatBendApart) {
  const Ratings ratings;
  const Freedom freedom = between_devices(ratings, false, false);
  const Pair pair{TestClock::bent(ratings, kPivot, -1), TestClock::bent(ratings, kPivot, 1)};
  for (const Nanos span : {kSecond, 10 * kSecond, 50 * kSecond}) {
    const Sample before = pair.sample(pair.pivot() - span);
    const Sample now = pair.sample(pair.pivot());
    const Sample after = pair.sample(pair.pivot() + span);
    const Interval<Nanos> ahead = both_sides(now, before, after.x, freedom);
    EXPECT_LE(ahead.latest - after.y.latest, ahead.width() / 100 + 5) << span;
    const Interval<Nanos> between = both_sides(after, before, now.x, freedom);
    EXPECT_LE(now.y.earliest - between.earliest, between.width() / 100 + 5) << span;
  }
}

TEST(Project, FromOneSampleIsNearlyAttainedByTheFastestAgainstTheSlowest) {
  const Pair pair{{.ppb = -50'000}, {.ppb = 50'000}};
  const Nanos upper =
      project(Side::upper, pair.sample(0), {}, 10 * kSecond, between_devices({}, false, false));
  EXPECT_LE(upper - pair.y_at(10 * kSecond), 1'001);
}

TEST(Carry, HoldsWhereverTheInstantLayWithinItsBounds) {
  Random random(2);
  for (int round = 0; round < 60'000; ++round) {
    const Ratings ratings = some_ratings(round);
    const Pair pair = extreme_pair(ratings, random);
    const Nanos doubt = random.below(kMillisecond);
    const Nanos early = std::array<Nanos, 3>{0, doubt, doubt / 2}[static_cast<std::size_t>(random.below(3))];
    const Nanos instant = pair.pivot();
    const Nanos at = instant + any_span(random) * (random.below(2) * 2 - 1);
    const Interval<Nanos> carried = carry(pair.sample(instant).y, {instant - early, instant - early + doubt},
                                          pair.sample(std::min(at, instant + kSecond) - any_span(random)), at,
                                          between_devices(ratings, false, false));
    ASSERT_GE(room(carried, pair.y_at(at)), 0) << round;
  }
}

TEST(Carry, HoldsTrueTimeWhereverInItsTickAPulseFell) {
  Random random(3);
  for (int round = 0; round < 10'000; ++round) {
    const Viewpoint view{.rules = {some_ratings(round)}};
    const TestClock clock = TestClock::extreme(view.rules.ratings, kPivot, random);
    const Nanos at = clock.reading(kPivot) + any_span(random);
    ASSERT_GE(room(carry({clock.reading(kPivot), around(kPivot)}, {}, at, view), clock.when(at)), 0) << round;
  }
}

}  // namespace
}  // namespace meshtime
