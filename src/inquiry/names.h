// Devices as people know them.
#pragma once

#include <string>

#include "device/roster/signed_roster.h"

namespace meshtime::inquiry {

/// From numbers and names with commas between them. Throws BadInput for one that the roster lacks.
std::vector<DeviceId> parse_devices(std::string_view text, const Roster& roster);

}  // namespace meshtime::inquiry
