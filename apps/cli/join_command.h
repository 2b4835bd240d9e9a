// What `meshtime join` knows of a device's folder, for the other commands that set one up.
#pragma once

#include <filesystem>

namespace meshtime::cli {

/// Throws BadInput, with advice, if this user may not read the device's key.
void require_access_to_key(const std::filesystem::path& folder);

/// Whether a daemon runs there that is still waiting for its roster.
bool is_asking_to_join(const std::filesystem::path& folder);

}  // namespace meshtime::cli
