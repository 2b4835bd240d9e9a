// Chooses devices by where they are. One whose place the roster does not give counts as everywhere.
#pragma once

#include "inquiry/judge/judge.h"

namespace meshtime::inquiry {

/// Those that are in the zone, ever were, or had none since `from`. Throws BadInput if the roster has
/// zones, but not that one.
std::vector<DeviceId> devices_in(std::string_view zone, MeshTime from, const Roster& newest);
/// Those within that many metres of the entry's issuer, by any positions that both may have had in the span.
/// Throws BadInput if the issuer has had none.
std::vector<DeviceId> devices_near(const Entry& entry, double metres, Interval<MeshTime> during,
                                   const Judge& judge);

}  // namespace meshtime::inquiry
