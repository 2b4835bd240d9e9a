// Devices as an operator lists them in a spreadsheet, or names one. Errors are BadInput.
#pragma once

#include "host/provision/details.h"
#include "host/provision/fingerprint.h"

namespace meshtime {

struct ListedDevice {
  std::size_t line = 0;  ///< 0 if it came from no file.
  Details details;
  std::vector<Detail> stated;  ///< The rest stay as they are, if the device is enrolled already.
  bool retired = false;
  std::string unheard;  ///< If no known key has its fingerprint, this says so, and its key is a stand-in.
};

/// The cells of a row. A column that the list lacks is absent.
struct DeviceCells {
  std::optional<std::string_view> key, name, role, place, zones, x, y, z, parked, retired, fingerprint,
      heard_by;
};

/// An empty name, role or place states nothing. A fingerprint may stand for a key that is `known`.
ListedDevice parse_device(const DeviceCells& cells, const KnownKeys& known = {}, bool decimal_commas = false);

struct DeviceList {
  std::vector<ListedDevice> devices;
  std::vector<std::string> ignored_columns;
  bool of_requests = false;  ///< It comes from `roster pending`, so strangers have rows in it.
};

inline constexpr std::size_t kMaxDeviceListBytes = std::size_t{32} << 20U;

/// CSV with columns of `DeviceCells`, at least `key` or `fingerprint`. Titles above the header are skipped.
DeviceList parse_device_list(std::string_view text, const KnownKeys& known = {});

/// The device that `text` stands for: by its name, its number or one of its keys.
DeviceId resolve_device(const Roster& roster, std::string_view text);

}  // namespace meshtime
