// Oscillators that sit exactly at their ratings, which those of the emulated mine never do.
#pragma once

#include <cmath>

#include "common/base/random.h"
#include "common/base/ratings.h"

namespace meshtime {

/// An instant or a counter value in nanoseconds, exact to far less than one.
using Exact = long double;

/// It keeps to its ratings within `kReach` of its pivot. Its shocks come at the pivot and every 60 s from it.
struct TestClock {
  static constexpr int kShocksEachWay = 5;
  static constexpr Exact kReach = kShocksEachWay * 60e9L;

  Exact pivot = 0;
  Exact at_pivot = 0;
  Exact ppb = 0;  ///< Just before the pivot.
  Exact wander_ppb_s = 0;
  Exact shock_ppb = 0;
  Nanos tick = 1;

  /// Wander and every shock turn its rate the same way, up for `way` = 1 and down for -1.
  static TestClock bent(const Ratings& ratings, Exact pivot, int way) {
    return {pivot,
            pivot,
            0,
            static_cast<Exact>(way * ratings.wander_ppb_s),
            static_cast<Exact>(way * ratings.shock_ppb),
            ratings.tick_ns};
  }

  /// Steady at either end of its range of rates, or bent and as near to one end as that allows.
  static TestClock extreme(const Ratings& ratings, Exact pivot, Random& random) {
    const auto sign = [&] { return static_cast<int>(random.below(2)) * 2 - 1; };
    TestClock clock = bent(ratings, pivot, random.below(4) == 0 ? 0 : sign());
    const Exact swing =
        std::abs(clock.wander_ppb_s * kReach * 1e-9L + clock.shock_ppb * (kShocksEachWay + 1));
    clock.ppb = sign() * (static_cast<Exact>(ratings.offset_ppb) - swing);
    clock.at_pivot += random.unit() * 1e12;
    return clock;
  }

  [[nodiscard]] Exact at(Exact time) const {
    const Exact since = time - pivot;
    Exact gained = since * (ppb + wander_ppb_s * since * 0.5e-9L) + shock_ppb * std::max(since, 0.0L);
    for (int shock = 1; shock < kShocksEachWay; ++shock)
      gained += shock_ppb * std::max(std::abs(since) - shock * 60e9L, 0.0L);
    return at_pivot + since + gained * 1e-9L;
  }

  /// The true time at which the counter is exactly this.
  [[nodiscard]] Exact when(Nanos counter) const {
    Exact time = pivot;
    for (int pass = 0; pass < 6; ++pass) time += static_cast<Exact>(counter) - at(time);
    return time;
  }

  [[nodiscard]] Nanos reading(Exact time) const { return static_cast<Nanos>(at(time) / tick) * tick; }
};

/// The narrowest whole bounds on a value, and then `lower` and `upper` more.
inline Interval<Nanos> around(Exact value, Nanos lower = 0, Nanos upper = 0) {
  return {std::llround(std::floor(value)) - lower, std::llround(std::ceil(value)) + upper};
}

/// By how much bounds hold a value; negative if they miss it.
inline Exact room(Interval<Nanos> bounds, Exact value) {
  // The test's own arithmetic is good to about this.
  constexpr Exact kNoise = 1e-4L;
  return std::min(value - bounds.earliest, bounds.latest - value) + kNoise;
}

/// The default ratings, the widest offsets, a rough oscillator, and one that never changes its rate.
inline Ratings some_ratings(int which) {
  switch (which % 4) {
    case 1:
      return {.offset_ppb = 200 * kPpm, .tick_ns = 1};
    case 2:
      return {.offset_ppb = 100 * kPpm, .shock_ppb = 5 * kPpm, .wander_ppb_s = 100, .tick_ns = 1000};
    case 3:
      return {.shock_ppb = 0, .wander_ppb_s = 0, .tick_ns = 1, .bit_rate = 50'000};
    default:
      return {};
  }
}

}  // namespace meshtime
