// Devices as an operator lists them in a spreadsheet, or names one. Errors are BadInput.
#pragma once

#include "host/provision/details.h"

namespace meshtime {

struct ListedDevice {
  std::size_t line = 0;  ///< 0 if it came from no file.
  Details details;
  std::vector<Detail> stated;  ///< The rest stay as they are, if the device is enrolled already.
};

/// The cells of a row. A column that the list lacks is absent.
struct DeviceCells {
  std::optional<std::string_view> key, name, role, place, zones, x, y, z, parked;
};

/// An empty name, role or place states nothing.
ListedDevice parse_device(const DeviceCells& cells, bool decimal_commas = false);

struct DeviceList {
  std::vector<ListedDevice> devices;
  std::vector<std::string> ignored_columns;
};

inline constexpr std::size_t kMaxDeviceListBytes = std::size_t{32} << 20U;

/// CSV with the column `key`, and any others of `DeviceCells`. Titles above the header are skipped.
DeviceList parse_device_list(std::string_view text);

/// The device that `text` stands for: by its name, its number or one of its keys.
DeviceId resolve_device(const Roster& roster, std::string_view text);

}  // namespace meshtime
