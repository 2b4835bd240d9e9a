// What one host is asked to run.
#pragma once

#include <filesystem>
#include <vector>

#include "lab/run/hosts.h"

namespace meshtime::lab::processes {

struct Plan {
  Scenario scenario;
  std::filesystem::path folder;
  double speed = 1;
  bool stay_up = false;     ///< Until a signal, and not only for the scenario's duration.
  std::vector<Host> hosts;  ///< Empty for a mine on this machine alone.
  HostIndex self = 0;
  Placement placement = Placement::district;
  Nanos patience = 300 * kSecond;  ///< How long to wait for the other hosts.
  Nanos delay = 0;                 ///< Added to frames for other hosts.
  Nanos slack = 0;                 ///< See `Lockstep::slack`.
  bool quiet = false;

  [[nodiscard]] HostIndex host_count() const {
    return hosts.empty() ? 1 : static_cast<HostIndex>(hosts.size());
  }
};

}  // namespace meshtime::lab::processes
