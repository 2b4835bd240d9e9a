// The reading of the counter at which a mesh time will come.
#pragma once

#include "client/cpp/sleep.h"
#include "common/base/outlook.h"

namespace meshtime::client {

inline constexpr Nanos kFurthestDeadline = 60 * kSecond;

struct Deadline {
  Answer answer;             ///< For that reading.
  Interval<Nanos> late;      ///< How long after the target it will be, on the dial's scale.
  std::optional<Nanos> raw;  ///< The same reading on CLOCK_MONOTONIC_RAW, if the counter is that clock.
};

/// From the answer for now, and the outlook that gave it, if any. Throws BadInput if the target is too far
/// ahead, and std::runtime_error if it has passed or the dial cannot be read.
Deadline deadline_for(MeshTime target, const Dial& dial, const Answer& now, const Outlook* outlook);

}  // namespace meshtime::client
