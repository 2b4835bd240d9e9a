// What an archive's list of sources says was read, and was not.
#pragma once

#include "inquiry/archive.h"

namespace meshtime::inquiry {

/// Every device that is a gateway, or ever was.
std::vector<DeviceId> gateways_of(const Roster& roster);
/// Whether any was a gateway's archive or a running device, to which entries come in any order.
bool is_of_a_running_mine(const std::vector<Provenance>& sources);

/// A gateway notes in its archive that it is still adding to it, so that an old copy can be told from a quiet
/// one.
void note_reached(const std::filesystem::path& archive, DeviceId gateway, MeshTime now);
/// That note, as a line for a list of sources.
std::optional<Provenance> line_of_reach(const std::filesystem::path& archive);

/// Each gateway that was not read, or not as far as the rest, and each reading that failed and was not made
/// again.
std::vector<Finding> findings_on_sources(const Archive& archive);

}  // namespace meshtime::inquiry
