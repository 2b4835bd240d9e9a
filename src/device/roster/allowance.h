// A token bucket.
#pragma once

#include "common/base/deadline.h"

namespace meshtime {

/// Allows `burst` actions at once, and one more each `period`.
class Allowance {
 public:
  constexpr Allowance(Nanos period, int burst) : period_(period), depth_(period * burst) {}

  /// When the next action is allowed.
  [[nodiscard]] Uptime ready_at() const { return full_at_ - (depth_ - period_); }
  void spend(Uptime now) { full_at_ = std::max(full_at_, now) + period_; }
  void refund() { full_at_ = full_at_ - period_; }

 private:
  Nanos period_;
  Nanos depth_;
  Uptime full_at_;
};

}  // namespace meshtime
