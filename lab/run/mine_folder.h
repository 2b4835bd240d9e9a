// The folder of one host's share of a mine: the roster, and a folder for each device.
#pragma once

#include <filesystem>
#include <span>

#include "host/os/descriptor.h"
#include "host/os/host_clock.h"
#include "lab/world/scenario.h"

namespace meshtime::lab::processes {

inline constexpr const char* kDevicesFolder = "devices";
inline constexpr const char* kPidFile = "pid";
/// Made in a device's folder, it asks the lab to start that device again.
inline constexpr const char* kStartFile = "start";

/// Holds the folder against other labs while it lives. Errors are BadInput or std::filesystem's.
class MineFolder {
 public:
  /// Makes the folder if need be.
  explicit MineFolder(const std::filesystem::path& path);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] std::filesystem::path of(DeviceNumber device) const;

  /// Removes an earlier mine. Refuses a folder whose devices or roster the lab did not make.
  void clear() const;
  /// Writes whatever is missing of the roster and the devices' keys.
  void provision(const Scenario& scenario, std::span<const DeviceNumber> devices) const;

  /// Says how this host's monotonic clock gives true time, for checkers outside the lab.
  void publish_clock(HostTime origin, double speed) const;

  /// Copies a device's disk for the `kill` with this number. Its process must be frozen or gone.
  void keep_old_disk(DeviceNumber device, std::uint32_t kill) const;
  /// Does to a dead device's disk what that `kill` says.
  void strike(DeviceNumber device, std::uint32_t kill, const Happening& event) const;

 private:
  [[nodiscard]] std::filesystem::path old_disk(DeviceNumber device, std::uint32_t kill) const;

  std::filesystem::path path_;
  Descriptor lock_;
};

/// Waits for a device's daemon to be gone, since those of a lab that was killed take a moment to die. Throws
/// BadInput if it stays.
void await_stopped(const std::filesystem::path& device_folder);

/// Asks the lab that runs a device's mine to start it again, and waits until it answers. Throws BadInput.
void start_again(const std::filesystem::path& device_folder);

}  // namespace meshtime::lab::processes
