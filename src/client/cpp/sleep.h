// Sleeping until a mesh time, once or at every period.
#pragma once

#include <functional>

#include "common/base/answer.h"

namespace meshtime::client {

inline constexpr const char* kNewEra = "a new era has begun, so the time has started afresh";

/// The clock that a sleeper goes by: mesh time, or the middle of one group's interval.
struct Dial {
  std::optional<GroupId> group;  ///< Its name, or the first half of that.

  /// Absent if the answer has no interval on this scale.
  [[nodiscard]] std::optional<Interval<MeshTime>> bounds(const Answer& answer) const;
  /// Throws std::runtime_error, with the cause, if it has none.
  [[nodiscard]] MeshTime read(const Answer& answer) const;
};

/// Gives the answer for the present instant.
using TimeSource = std::function<Answer()>;

/// The first answer at or after `target`, or nothing at the timeout. It sleeps, and then spins for the last
/// fifth of a millisecond. Throws std::runtime_error as soon as the dial cannot be read or the era changes.
std::optional<Answer> sleep_until(const TimeSource& now, const Dial& dial, MeshTime target, Nanos timeout);

/// Ticks fall at `phase` plus each whole number of periods, so that devices tick together.
struct Ticks {
  Nanos period = 0;
  Nanos phase = 0;

  /// The first that is later than `time`. Throws BadInput unless the period is from 1 us to a year.
  [[nodiscard]] MeshTime after(MeshTime time) const;
};

}  // namespace meshtime::client
