// Gathers what the council needs to know.
#pragma once

#include "device/timekeeper/state.h"

namespace meshtime {

/// Whether this device, or more neighbours than can be lying, know that the mine has had a time.
bool knows_of_history(const KeeperState& state, Counter now);
/// The mean rate of the oscillators in reach, against this one.
double local_rate_ppb(const KeeperState& state, Counter now);
/// The middling half-width of a fix's rulers.
Nanos usual_half_width(const Fix& fix);
Situation brief(const KeeperState& state, Counter now);

}  // namespace meshtime
