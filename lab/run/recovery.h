// Reads the records back from the disks of a mine that has stopped.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace meshtime::lab::processes {

struct Recovery {
  std::vector<std::uint64_t> records;  ///< The fingerprint of each record that some disk holds, and verifies.
  std::vector<std::string> problems;   ///< The first few disks and records that failed, for people.
};

/// Reads every device's disk in a mine's folder, and its gateways' archive, on all cores. Throws BadInput if
/// there is no roster, or a device is still running.
Recovery recover_records(const std::filesystem::path& folder);

}  // namespace meshtime::lab::processes
