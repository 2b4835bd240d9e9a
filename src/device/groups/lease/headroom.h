// How far a device can prove its counter to be from the ends of its rating, and so may turn from it.
#pragma once

#include "device/groups/situation.h"
#include "device/steering/mesh_clock.h"

namespace meshtime {

Headroom headroom_of(const Situation& situation);
/// What holds at every instant within `span` of now, by a datum's members and by any true time.
Headroom headroom_within(Nanos span, const Bearing& members, const Bearing* truth, Counter now);
/// The slopes that keep a line that is stated now within its limit of true time, for as long as it is used.
Interval<std::int64_t> slopes_allowed(const Situation& situation);

}  // namespace meshtime
