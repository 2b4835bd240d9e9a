#include "device/bounds/bearing.h"

#include <gtest/gtest.h>

#include "device/bounds/test_group.h"

namespace meshtime {
namespace {

// A record keeps the bearing, not the fix, so the two must give the same bounds.
TEST(Bearing, HoldsEachRulerThroughoutATickJustAsItsFixDoes) {
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    Random random(seed);
    const MineRules rules{some_ratings(static_cast<int>(seed))};
    const TestGroup group(1, rules, {}, random);
    const bool member = seed % 3 == 0;
    const TestClock own = member ? group.clocks[2] : some_clock(rules.ratings, random);
    const Bearing surveyed = group.bearing(own, 300e9L);
    const Fix fix{.view = {{member ? 2U : 9U, 1}, false, rules, 1, group.blank.charter},
                  .at = surveyed.at,
                  .baselines = surveyed.baselines,
                  .bounds = surveyed.bounds};
    const Bearing bearing = bearing_of(fix);
    for (int ask = 0; ask < 20; ++ask) {
      const Exact when = 300e9L + (either_way(120 * kSecond, random) >> random.below(20));
      const Counter reading{own.reading(when)};
      const RulerBounds rulers = bearing.at_reading(reading);
      ASSERT_EQ(rulers, fix.at_reading(reading));
      for (std::size_t r = 0; r < kMaxMembers; ++r) {
        ASSERT_GE(room(rulers[r].value_or(Interval<Nanos>{}), group.clocks[r].at(when)), 0) << seed;
        EXPECT_EQ(bearing.ages(reading)[r], member && r == 2 ? 0 : reading.ns - fix.at + 8 * kSecond);
      }
    }
  }
}

}  // namespace
}  // namespace meshtime
