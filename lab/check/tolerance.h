// What tolerated faults must not do to everybody else: steer the mine's rate, or choose its start.
#pragma once

#include "lab/check/index.h"

namespace meshtime::check {

struct Drag {
  Nanos true_ns = 0;
  double ppm = 0;
};

/// The furthest that the mine's rate moved against the mean of the sound crystals, once there was a fault
/// and while nothing else could move it. Absent if an anchor sets the rate, or the run cannot show it.
std::optional<Drag> greatest_drag(const Index& index);

}  // namespace meshtime::check
