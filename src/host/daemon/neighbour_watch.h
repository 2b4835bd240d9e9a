// Remembers fixed neighbours that have gone silent, for longer than the device does, and logs their going.
#pragma once

#include <map>

#include "device/roster/roster.h"
#include "device/timekeeper/report.h"

namespace meshtime {

class NeighbourWatch {
 public:
  static constexpr std::size_t kMaxRemembered = 256;

  /// Takes the device's own list, and adds to it those that it has forgotten.
  void complete(std::vector<NeighbourReport>& listed, const Roster& roster, Counter now);

 private:
  struct Known {
    BootId boot = 0;
    Counter heard;
    bool silent = false;
  };

  std::map<DeviceId, Known> known_;
};

}  // namespace meshtime
