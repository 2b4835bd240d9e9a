// What an archive's list of sources says was read, and was not.
#pragma once

#include "inquiry/archive.h"

namespace meshtime::inquiry {

/// Those that the roster has now.
std::vector<DeviceId> gateways_of(const Roster& roster);
/// Whether any was a gateway's archive or a running device, to which entries come in any order.
bool is_of_a_running_mine(const std::vector<Provenance>& sources);

/// Each gateway that was not read, and each reading that failed and was not made again.
std::vector<Finding> findings_on_sources(const Archive& archive);

}  // namespace meshtime::inquiry
