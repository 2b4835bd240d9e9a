// Shows that no device holds an update which a roster lacks. To sign after that roster would otherwise give
// the mine two histories.
#pragma once

#include <filesystem>
#include <span>

#include "device/roster/roster.h"

namespace meshtime::cli {

/// On the gateway in `folder`, waits until every device in service but those `excepted` has reported anew,
/// and throws unless all do so with no later version. Throws too on a running device that is no gateway, if
/// the mine has one. With nobody to ask it can only warn.
void require_newest(const Roster& roster, const std::filesystem::path& folder,
                    std::span<const DeviceId> excepted, Nanos timeout);

/// For an update that cannot wait for every device. Throws if the gateway in `folder` has already heard of a
/// later version from more devices than may lie, and warns if from fewer. Those that the update revokes do
/// not count.
void require_none_ahead(const Roster& roster, const std::filesystem::path& folder,
                        std::span<const DeviceId> leaving = {});

}  // namespace meshtime::cli
