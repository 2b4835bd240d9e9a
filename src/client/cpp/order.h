// What two answers prove about the order of their instants, and whether one answer is tight enough.
#pragma once

#include "common/base/answer.h"

namespace meshtime::client {

/// True only if some scale that both answers have puts all of `first` before all of `second`.
bool surely_before(const Answer& first, const Answer& second);

/// A demand on the half-width of the mine-wide interval, or of the group's.
struct Tightness {
  Nanos within = 0;
  bool group = false;

  [[nodiscard]] const std::optional<Interval<MeshTime>>& interval(const Answer& answer) const {
    return group ? answer.group_interval : answer.interval;
  }
  /// Any status will do for the group's interval, but not for the mine's.
  [[nodiscard]] bool met_by(const Answer& answer) const;
};

}  // namespace meshtime::client
