// Devices as people know them.
#pragma once

#include <string>

#include "device/record/entry.h"
#include "device/roster/signed_roster.h"

namespace meshtime::inquiry {

/// From numbers and names with commas between them. Throws BadInput for one that the roster lacks.
std::vector<DeviceId> parse_devices(std::string_view text, const Roster& roster);
/// Where the issuer was, by the version of the roster that it signed under, or by a later one that reaches
/// back. A place that was given only later is marked so.
std::string place_of(const Entry& entry, std::size_t index, const Roster& newest);

}  // namespace meshtime::inquiry
