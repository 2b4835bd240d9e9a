// What can be seen, before it does harm, of a host that breaks the assumptions of docs/bound.md.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "device/roster/roster.h"

namespace meshtime {

/// A line for each thing that the host whose files are under `root` is set up to do, and must not.
std::vector<std::string> check_host(const MineRules& rules, const std::filesystem::path& root = "/");
/// The same for a folder of records.
std::vector<std::string> check_folder(const std::filesystem::path& folder);
/// False only where it can be seen that nothing does.
bool may_set_chips_at_shutdown(const std::filesystem::path& root = "/");

}  // namespace meshtime
