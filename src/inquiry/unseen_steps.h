// How far a device's counter can have stepped without anybody noticing, by the links in its trails.
#pragma once

#include "common/base/wide.h"
#include "inquiry/volume.h"

namespace meshtime::inquiry {

/// Nothing in the trails has been verified.
class UnseenSteps {
 public:
  UnseenSteps(Rows& volume, const Member& start);

  /// The most that any steps within the span can add up to, if some neighbour's counter was sound meanwhile.
  [[nodiscard]] Nanos within(Interval<Counter> span) const;

 private:
  /// When a neighbour's counter was `theirs`, this one was ahead of it by so much.
  struct Link {
    Wide theirs = 0;
    Wide least_lead = 0;
    Wide most_lead = 0;
  };
  using Start = std::pair<DeviceId, BootId>;
  using Links = std::map<Start, Link>;
  using Trails = std::map<Counter, Links>;

  static Wide width_of(const Links& links);
  /// How far the counter is from a steady rate against one neighbour, in the trails from `first` to `last`.
  static Wide bend(const Start& neighbour, Trails::const_iterator first, Trails::const_iterator last);

  Trails trails_;  ///< Those that have links.
};

}  // namespace meshtime::inquiry
