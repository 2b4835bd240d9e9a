#include "common/base/time.h"

#include <gtest/gtest.h>

#include "common/base/outlook.h"
#include "common/base/random.h"
#include "common/base/wide.h"

namespace meshtime {
namespace {

// Of any size below 2^bits, small ones as often as large.
std::int64_t any_size(Random& random, int bits) {
  return random.below(std::int64_t{1} << bits) >> random.below(bits);
}
std::int64_t either_sign(Random& random, int bits) {
  return any_size(random, bits) * (random.below(2) * 2 - 1);
}

TEST(Rounding, DivisionRoundsTheNamedWayForBothSignsAndPast64Bits) {
  Random random(1);
  for (int round = 0; round < 200'000; ++round) {
    const std::int64_t divisor = 1 + any_size(random, 62);
    const std::int64_t quotient = either_sign(random, 62);
    const std::int64_t rest = round % 3 == 0 ? 0 : random.below(divisor);
    const Wide number = Wide{quotient} * divisor + rest;
    ASSERT_EQ(divide_down(number, divisor), quotient);
    ASSERT_EQ(divide_up(number, divisor), quotient + (rest > 0 ? 1 : 0));
  }
}

TEST(Rounding, ScalingAgreesWithWideArithmetic) {
  Random random(3);
  // Digits that are nearly empty or nearly full make long division correct its guesses.
  const auto any_number = [&] {
    const auto digit = [&] {
      const std::array<std::uint64_t, 4> kinds{0, 1ULL << 31U, 1ULL << 30U, random.next()};
      return (kinds[random.next() % kinds.size()] + random.next() % 5 - 2) & 0xFFFF'FFFFU;
    };
    return static_cast<std::int64_t>(digit() << 32U | digit()) >> (random.below(2) * random.below(63));
  };
  for (int round = 0; round < 2'000'000; ++round) {
    const std::int64_t a = any_number();
    const std::int64_t b = any_number();
    const std::int64_t d = std::max<std::int64_t>(any_number() & std::numeric_limits<std::int64_t>::max(), 1);
    const Wide product = Wide{a} * b;
    const Wide rest = product % d;
    ASSERT_EQ(scale_down(a, b, d), static_cast<std::int64_t>(product / d - (rest < 0)))
        << a << " " << b << " " << d;
    ASSERT_EQ(scale_up(a, b, d), static_cast<std::int64_t>(product / d + (rest > 0)))
        << a << " " << b << " " << d;
  }
}

TEST(Rounding, DriftIsTheLeastWholeNumberThatCoversTheSpan) {
  Random random(2);
  for (int round = 0; round < 200'000; ++round) {
    const Nanos span = either_sign(random, 62);
    const std::int64_t ppb = any_size(random, 20);
    const Wide spare = Wide{drift(span, ppb)} * kSecond - Wide{std::abs(span)} * ppb;
    ASSERT_TRUE(spare >= 0 && spare < kSecond) << span << " at " << ppb;
  }
}

TEST(Interval, HalfWidthReachesBothEndsFromTheMiddle) {
  for (Nanos width = 0; width < 5; ++width) {
    const Interval<Nanos> interval{-3, -3 + width};
    EXPECT_GE(interval.middle() + interval.half_width(), interval.latest);
    EXPECT_LE(interval.middle() - interval.half_width(), interval.earliest);
  }
}

TEST(Outlook, WidensPastItsHorizonAndThenRefuses) {
  const Outlook outlook{.base = {1000},
                        .horizon = kSecond,
                        .refuse_after = 3 * kSecond,
                        .widening_gain = std::int64_t{1} << 22U,  // One part in 1,024.
                        .interval = {{-50, 0}, {50, 0}, true},
                        .status = Status::synchronized,
                        .anchored = true};
  const auto width = [&](Nanos elapsed) {
    return outlook.at(outlook.base + elapsed).interval.value_or(Interval<MeshTime>{}).width();
  };
  EXPECT_EQ(width(kSecond), 100);
  EXPECT_TRUE(outlook.at(outlook.base + kSecond).anchored);
  EXPECT_GE(width(kSecond + 1'024'000), 100 + 2'000);
  EXPECT_EQ(outlook.at(outlook.base + kSecond + 1).status, Status::holdover);
  EXPECT_FALSE(outlook.at(outlook.base + kSecond + 1).anchored);
  EXPECT_EQ(outlook.at(outlook.base + 3 * kSecond + 1).reason, Reason::daemon_silent);
  EXPECT_FALSE(outlook.at(outlook.base + 3 * kSecond + 1).time);
  EXPECT_FALSE(outlook.at(outlook.base - 1).time);
}

}  // namespace
}  // namespace meshtime
