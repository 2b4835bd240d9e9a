// Bounds on mesh time that pass from neighbour to neighbour, when too few members have any to hand out.
#pragma once

#include "device/groups/situation.h"

namespace meshtime {

/// Its own, if voters may be waiting for them.
std::optional<ToldMark> mark_to_tell(const Situation& situation);
/// The second-best edges of those that its neighbours tell, now, or the third-best where calendars carried
/// them.
std::optional<Interval<MeshTime>> neighbours_mine_wide(const Situation& situation);

}  // namespace meshtime
