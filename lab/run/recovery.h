// Reads the records back from the disks of a mine that has stopped.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "lab/world/custody.h"

namespace meshtime::lab::processes {

struct Recovery {
  std::vector<std::uint64_t> records;  ///< The fingerprint of each record that some disk holds, and verifies.
  std::vector<std::string> problems;   ///< The first few disks and records that failed, for people.
};

/// Reads every device's disk in a mine's folder, and its gateways' archive, on all cores. Throws BadInput if
/// there is no roster, or a device is still running.
Recovery recover_records(const std::filesystem::path& folder);

/// What the disks and archives of a stopped mine hold that its logbook does not tell of, as a power cut took
/// the last rows. They have no instants, and archives are said to be those of `gateway`.
std::vector<Custody> unlogged_custody(const std::filesystem::path& folder, DeviceNumber gateway);

}  // namespace meshtime::lab::processes
