// Devices as people know them.
#pragma once

#include <string>

#include "device/roster/roster.h"

namespace meshtime::inquiry {

/// `device 17`, with its name if it has one.
std::string describe_device(const Roster& roster, DeviceId device);

/// From numbers and names with commas between them. Throws BadInput for one that the roster lacks.
std::vector<DeviceId> parse_devices(std::string_view text, const Roster& roster);

}  // namespace meshtime::inquiry
