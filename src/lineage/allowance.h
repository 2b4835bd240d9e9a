// A token bucket.
#pragma once

#include "base/time.h"

namespace meshtime {

/// Allows `burst` actions at once, and one more each `period`.
class Allowance {
 public:
  constexpr Allowance(Nanos period, int burst) : period_(period), depth_(period * burst) {}

  bool take(Counter now) {
    const Counter full_at = std::max(full_at_, now) + period_;
    if (full_at - now > depth_) return false;
    full_at_ = full_at;
    return true;
  }

 private:
  Nanos period_;
  Nanos depth_;
  Counter full_at_;
};

}  // namespace meshtime
