// The promises, checked from a run's rows alone. Nothing here uses the device's code.
#pragma once

#include "lab/check/index.h"
#include "lab/check/violations.h"

namespace meshtime::check {

/// Promises 1, 2 and 5: the intervals of all sound devices can be true together.
void check_intervals(const Index& index, Violations& found);
/// Promise 5: no device stated more than it had forecast.
void check_forecasts(const Index& index, Violations& found);
/// Promise 3, and promise 7's "steps no clock".
void check_clocks(const Index& index, Violations& found);
/// Promise 4.
void check_records(const Index& index, Violations& found);
/// Returns how many late stamps it excused, as the load was over the stated capacity.
std::uint64_t check_deadlines(const Index& index, Violations& found);
/// Neither is part of `check_promises` if the run is `untimed`. Reports always count them.
void check_exposure_is_said(const Index& index, Violations& found);
/// Promise 4, in an audit: what `get` says is true, and a calm mine reports no exposure without a cause.
void check_claims(const Index& index, Violations& found);
/// Promise 6's flags.
void check_flags(const Index& index, Violations& found);
/// Promise 6: beside faulty devices the others stay synchronized and tight, but for a hand-over.
void check_service(const Index& index, Violations& found);
/// Promise 7: when devices are lost, those that stay with a quorum are wide for at most 120 s.
void check_losses(const Index& index, Violations& found);
/// Promise 7: in calm, every device that is well linked to a quorum is synchronized.
void check_calm(const Index& index, Violations& found);
/// Promise 7: each era starts on a time that sound devices knew.
void check_starts(const Index& index, Violations& found);
/// Promise 7: faulty devices move the mine's rate by at most 1 ppm.
void check_drag(const Index& index, Violations& found);

Violations check_promises(const Index& index);

}  // namespace meshtime::check
