// Keeps the roster and key files in a device's folder in step with the updates that it hears.
#pragma once

#include "host/daemon/disk_thread.h"
#include "host/daemon/event_loop.h"
#include "host/daemon/platform.h"

namespace meshtime {

/// The device already keeps updates in its store. The file is for people and verifiers, and for a start with
/// an empty store.
class RosterSaver {
 public:
  RosterSaver(std::filesystem::path folder, EventLoop& loop, DiskThread& disk, Device& device,
              Platform& platform);

  /// Call after anything that may have changed the device's roster. Cheap if nothing has.
  void check();
  /// Saves at once what would have waited: `collect` judges a stopped device's entries by the file.
  void finish();
  /// Somebody may have written over the file, so it is looked at again.
  void doubt() { in_doubt_ = true; }

 private:
  std::filesystem::path folder_;
  EventLoop& loop_;
  DiskThread& disk_;
  Device& device_;
  Platform& platform_;
  std::uint32_t saved_;
  bool saving_ = false;
  bool in_doubt_ = false;
  Counter not_before_;
};

}  // namespace meshtime
