// What a list of devices asks of a roster. Errors are BadInput.
#pragma once

#include <filesystem>

#include "host/provision/device_list.h"

namespace meshtime {

/// In the authority's folder.
inline constexpr const char* kListedFile = "listed";
/// What lists have last said of each key's device.
using LastListed = std::map<std::pair<PublicKey, Detail>, std::string>;
/// Empty if there is no such file.
LastListed read_last_listed(const std::filesystem::path& file);
void note_listed(const std::filesystem::path& file, std::span<const ListedDevice> listed);

/// The devices in service that the list retires. `list_changes` passes over their rows.
std::vector<DeviceId> retired_by(const Roster& roster, std::span<const ListedDevice> listed);

struct ListChanges {
  std::vector<Details> fresh;
  std::map<DeviceId, Details> amended;
  std::vector<std::string> stale;  ///< What the list says that the roster has since changed, for people.
};

/// A list can grow, be edited, and be enrolled again. A cell that is as it was `last` time undoes no later
/// change, and nor, where that is unknown, does one that says what the roster once did. With no `last`, every
/// cell counts.
ListChanges list_changes(const Roster& roster, std::span<const ListedDevice> listed,
                         const std::optional<LastListed>& last = LastListed());

}  // namespace meshtime
