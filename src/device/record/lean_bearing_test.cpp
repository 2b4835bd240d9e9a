#include "device/record/lean_bearing.h"

#include <gtest/gtest.h>

#include "common/base/random.h"
#include "device/roster/test_mine.h"

namespace meshtime {
namespace {

Bearing bearing_in(const Bytes& part, const Roster& roster) {
  return std::get<BearingPart>(open_part(part, roster)->content).bearing;
}

/// A ruler at the end of its rated range of rates.
struct Ruler {
  Nanos offset = 0;
  std::int64_t gain_ppb = 0;

  [[nodiscard]] Nanos at(Nanos x) const { return offset + x + divide_down(x * gain_ppb, kSecond); }
  /// It lies on one edge.
  [[nodiscard]] Interval<Nanos> bounds(Nanos x, Nanos width, Random& random) const {
    const Nanos earliest = at(x) - random.below(2) * (width - 1);
    return {earliest, earliest + width};
  }
};

TEST(LeanBearing, StillHoldsEveryRulerAndCostsUnderOnePercent) {
  const TestMine mine(3);
  const Roster& roster = *mine.roster;
  Random random(1);
  for (int round = 0; round < 3000; ++round) {
    const Nanos width = (kMicrosecond + random.below(kMicrosecond)) << random.below(16);
    const Ruler ruler{random.below(kMaxTime / 2),
                      (4 * random.below(2) - 2) * roster.rules().ratings.offset_ppb};
    Bearing exact{.at = random.below(1000 * kSecond), .vouchers = {{2, 30'000, 2'000}}, .left_out = {{1, 5}}};
    const Nanos then = exact.at - 1 - random.below(kOneFaultWindow);
    exact.bounds[0] = ruler.bounds(exact.at, width, random);
    exact.baselines[0] = {then, ruler.bounds(then, width, random)};
    const SharedBytes part =
        lean_part(std::make_shared<const Bytes>(encode_part(Role::group, exact)), width, roster);

    const Bearing lean = bearing_in(*part, roster);
    const Sample now{lean.at, lean.bounds[0].value_or(Interval<Nanos>{})};
    for (const Sample& sample : {now, lean.baselines[0].value_or(Sample{})})
      ASSERT_TRUE(sample.y.contains(ruler.at(sample.x))) << round;
    ASSERT_LE(lean.at, exact.at);
    ASSERT_LE(now.y.width(), width + width / 128);
  }
}

TEST(LeanBearing, RoundsItsNeighboursHalfWidthsUpByASixteenthAtMost) {
  for (Nanos span = 0; span < kMaxCounter / 2; span += kVoucherUnit * (1 + span / kVoucherUnit / 50)) {
    const Nanos rough = span_of_rank(rank_of_span(span));
    ASSERT_GE(rough, span);
    ASSERT_LE(rough, span + span / 16);
    ASSERT_EQ(rank_of_span(rough), rank_of_span(span));
  }
}

}  // namespace
}  // namespace meshtime
