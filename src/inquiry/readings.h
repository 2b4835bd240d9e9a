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
void note_reached(const Archive& archive, DeviceId gateway, MeshTime now);
/// As much of that note as the archive's logs bear out, and any more that it says, as lines for a list of
/// sources.
std::vector<Provenance> lines_of_reach(const Archive& archive);
/// Lines to add to an archive's own when it has lost something. Its gateways then have to be read again.
std::vector<Provenance> lines_of_loss(const std::vector<Provenance>& sources, const std::string& what);

/// What is known to be wrong with its files, and cannot be laid at any one device.
std::vector<Finding> findings_on_files(const Archive& archive);
/// Each gateway that was not read, or not as far as the rest, and each reading that failed and was not made
/// again.
std::vector<Finding> findings_on_sources(const Archive& archive);

}  // namespace meshtime::inquiry
