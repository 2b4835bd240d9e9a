// Chooses devices by where they are. One whose place the roster does not give counts as everywhere.
#pragma once

#include "device/record/entry.h"

namespace meshtime::inquiry {

/// Those that are in the zone, or ever were. Throws BadInput if the roster has zones, but not that one.
std::vector<DeviceId> devices_in(std::string_view zone, const Roster& newest);
/// Those within that many metres of the entry's issuer, by the roster that it names, or else by the newest.
/// Throws BadInput if neither says where the issuer is.
std::vector<DeviceId> devices_near(const Entry& entry, double metres, const Roster& newest);

}  // namespace meshtime::inquiry
