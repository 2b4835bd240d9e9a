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

TEST(LeanBearing, AnyPartComesBackAndALeanOneIsHalfTheSize) {
  const TestMine mine(3);
  const Roster& roster = *mine.roster;
  Random random(2);
  BearingCoder writer(roster);
  BearingCoder reader(roster);
  const auto size_of = [&](const SharedBytes& part) {
    BitCoder out;
    writer.code(out, part);
    const Bytes coded = out.take();
    BitCoder in(coded);
    const SharedBytes again = reader.code(in, nullptr);
    EXPECT_TRUE(again && *again == *part);
    return coded.size();
  };
  for (Nanos at = 100 * kSecond; at < 400 * kSecond; at += random.below(kSecond)) {
    for (BearingCoder* end : {&writer, &reader}) end->turn_to({.counter = {at}, .time = MeshTime{at}});
    Bearing bearing{.at = at, .vouchers = {{1, 31'000, 2'000}, {2, 30'000, 2'200}}};
    for (std::size_t r = 0; r < kMaxMembers; ++r) {
      const Nanos then = at - 48 * kSecond - random.below(4 * kSecond);
      bearing.bounds[r] = {at - 30'000 - random.below(4000), at + 30'000 + random.below(4000)};
      bearing.baselines[r] = {then, {then - 30'000 - random.below(4000), then + 30'000}};
    }
    const auto exact = std::make_shared<const Bytes>(encode_part(Role::group, bearing));
    const std::size_t lean = size_of(lean_part(exact, 60'000, roster));
    EXPECT_TRUE(at == 100 * kSecond || 2 * lean <= exact->size()) << lean << " of " << exact->size();
    EXPECT_LE(size_of(exact), exact->size() + 2);
  }
}

}  // namespace
}  // namespace meshtime
