// A token bucket.
#pragma once

#include "common/base/time.h"

namespace meshtime {

/// Allows `burst` actions at once, and one more each `period`.
class Allowance {
 public:
  constexpr Allowance(Nanos period, int burst) : period_(period), depth_(period * burst) {}

  /// When the next action is allowed.
  [[nodiscard]] Counter ready_at() const { return full_at_ - (depth_ - period_); }
  void spend(Counter now) { full_at_ = std::max(full_at_, now) + period_; }

  /// Spends, unless it is too soon.
  bool take(Counter now) {
    if (now < ready_at()) return false;
    spend(now);
    return true;
  }

 private:
  Nanos period_;
  Nanos depth_;
  Counter full_at_;
};

}  // namespace meshtime
