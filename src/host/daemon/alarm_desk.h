// Connects a gateway's board of alarms to its device and its disk.
#pragma once

#include "host/daemon/alarm_board.h"
#include "host/daemon/disk_thread.h"
#include "host/daemon/platform.h"

namespace meshtime {

class AlarmDesk {
 public:
  AlarmDesk(const std::filesystem::path& folder, Device& device, Platform& platform, DiskThread& disk);

  /// Call before the device's batches and messages for the cable are taken.
  void run();
  [[nodiscard]] ipc::Alarms list() const;

 private:
  void save(HostTime now);

  std::filesystem::path file_;
  Device& device_;
  Platform& platform_;
  DiskThread& disk_;
  AlarmBoard board_;
  std::uint64_t saved_ = 0;  ///< How many had arrived by the last save.
  HostTime save_at_;
  std::weak_ptr<const Bytes> saving_;  ///< Alive until that is done.
};

}  // namespace meshtime
