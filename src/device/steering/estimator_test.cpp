#include "device/steering/estimator.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace meshtime {
namespace {

// Each round's drift is a third of the noise, so no one miss is a surprise.
TEST(Estimator, ItFollowsAShockThatIsSmallBesideTheNoise) {
  constexpr Nanos kShockAt = 300 * kSecond;
  constexpr Nanos kNoise = 10 * kMicrosecond;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed);
    Estimator estimator;
    for (Nanos x = 0; x < 2 * kShockAt; x += kSecond / 2) {
      const Nanos y = x + drift(std::max<Nanos>(x - kShockAt, 0), 5 * kPpm);
      const Nanos middle = y + random.below(2 * kNoise) - kNoise;
      estimator.observe(x, Interval<Nanos>{middle, middle}.widened(120 * kMicrosecond));
      if (x < kShockAt / 3) continue;
      ASSERT_LT(std::abs(estimator.trend().value().at(x) - y), x < kShockAt ? kNoise / 2 : 4 * kNoise)
          << seed << " " << x;
    }
  }
}

}  // namespace
}  // namespace meshtime
