// How far a device's own counter may have broken its ratings without any link contradicting it.
#pragma once

#include "common/base/time.h"

namespace meshtime {

/// What the counter may have gained on the fastest of its neighbours, and lost on the slowest. If it broke,
/// they were all sound, so no more time than that has been miscounted.
struct Slip {
  Nanos ahead = 0;
  Nanos behind = 0;

  /// Bounds that were carried on the counter meanwhile.
  template <class Time>
  [[nodiscard]] constexpr Interval<Time> widen(Interval<Time> bounds) const {
    return {bounds.earliest - ahead, bounds.latest + behind};
  }
  friend constexpr Slip operator+(Slip a, Slip b) { return {a.ahead + b.ahead, a.behind + b.behind}; }
  friend constexpr bool operator==(Slip, Slip) = default;
};

}  // namespace meshtime
