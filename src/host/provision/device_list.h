// Devices as an operator describes them: on a command line, or in a spreadsheet. Errors are BadInput.
#pragma once

#include <map>
#include <string_view>

#include "device/roster/roster.h"

namespace meshtime {

/// `role` is fixed (also if empty), anchor, gateway, anchor+gateway, vehicle or collector, in either case.
RosterEntry parse_entry(std::string_view key, std::string_view name, std::string_view role,
                        std::string_view place = {});
std::string_view role_of(const RosterEntry& entry);
/// Checks a place as `parse_entry` does.
std::string parse_place(std::string_view place);

struct ListedDevice {
  std::size_t line = 0;  ///< 0 if it came from no file.
  RosterEntry entry;
};

struct DeviceList {
  std::vector<ListedDevice> devices;
  std::vector<std::string> ignored_columns;
};

inline constexpr std::size_t kMaxDeviceListBytes = std::size_t{32} << 20U;

/// CSV with the column `key`, and perhaps `name`, `role` and `place`. Titles above the header are skipped.
DeviceList parse_device_list(std::string_view text);

struct ListChanges {
  std::vector<RosterEntry> fresh;
  std::map<DeviceId, RosterEntry> amended;  ///< Given another place, or made a gateway.
  std::vector<std::string> stale;  ///< What the list says that the roster has since changed, for people.
};

/// What `roster` lacks. A device that it holds just as listed is skipped, so that a list can grow and be
/// enrolled again. Any other reuse of a key or a name is an error. `drafted` is from `Mine::drafted`.
ListChanges list_changes(const Roster& roster, std::span<const ListedDevice> listed,
                         std::span<const RosterEntry> drafted = {});

/// The device that `text` stands for: by its name, its number or one of its keys.
DeviceId resolve_device(const Roster& roster, std::string_view text);

}  // namespace meshtime
