// Tells apart the devices that had one number, each on its own branch of a roster that was then merged.
#pragma once

#include <map>
#include <set>
#include <string>

#include "inquiry/archive.h"

namespace meshtime::inquiry {

/// The device of that number, and any that had it on a merged branch, by the numbers that they have now.
std::set<DeviceId> holders_of(DeviceId number, const Roster& roster);
/// As in `pump or fan`, for what is known only by its number.
std::string names_of_holders(DeviceId number, const Roster& roster);
/// As in `device 11 (pump or fan)`.
std::string describe_holders(DeviceId number, const Roster& roster);

/// The numbers that merges took from devices.
class FormerNumbers {
 public:
  explicit FormerNumbers(const Roster& roster);

  /// Those that any of these devices had.
  [[nodiscard]] std::vector<DeviceId> of(const std::vector<DeviceId>& devices) const;
  /// That number, and every other under which one of its holders has logs.
  [[nodiscard]] std::set<DeviceId> akin_to(DeviceId number) const;

 private:
  std::multimap<DeviceId, DeviceId> former_;  ///< By the number that the device has now.
};

/// Who made each start under one number. It reads the logs only if the number was shared.
class Issuers {
 public:
  Issuers(const Archive& archive, DeviceId number);

  /// Never empty. There are several only if one has signed in the log of another.
  [[nodiscard]] std::set<DeviceId> of(BootId boot) const;

 private:
  DeviceId number_;
  std::map<BootId, std::set<DeviceId>> signers_;
};

}  // namespace meshtime::inquiry
