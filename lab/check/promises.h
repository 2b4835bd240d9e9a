// The promises, checked from a run's rows alone. Nothing here uses the device's code.
#pragma once

#include "lab/check/index.h"
#include "lab/check/violations.h"

namespace meshtime::check {

/// Promises 1, 2 and 5: the intervals of all sound devices can be true together.
void check_intervals(const Index& index, Violations& found);
/// Promise 3, and promise 7's "steps no clock".
void check_clocks(const Index& index, Violations& found);
/// Promise 4.
void check_records(const Index& index, Violations& found);
/// Promise 6's flags. Its tolerance is the other checks holding while devices lie.
void check_flags(const Index& index, Violations& found);

Violations check_promises(const Index& index);

}  // namespace meshtime::check
