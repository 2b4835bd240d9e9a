// Looks for updates that a roster lacks. To sign after it would fork the mine, and the merge costs an era.
#pragma once

#include <filesystem>
#include <span>

#include "device/roster/roster.h"

namespace meshtime::cli {

/// Throws if the device in `folder` holds a later version, running or not, or as below.
void require_newest(const Roster& roster, const std::filesystem::path& folder);

/// Throws if the gateway in `folder` has already heard of a
/// later version from more devices than may lie, and warns if from fewer. Those that the update revokes do
/// not count.
void require_none_ahead(const Roster& roster, const std::filesystem::path& folder,
                        std::span<const DeviceId> leaving = {});

}  // namespace meshtime::cli
