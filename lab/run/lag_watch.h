// How far one host's devices in lockstep are behind true time.
#pragma once

#include <string>

#include "lab/device/lockstep.h"
#include "lab/run/hosts.h"

namespace meshtime::lab::processes {

class LagWatch {
 public:
  /// The board and the devices must outlive it.
  LagWatch(const Board& board, const Scenario& scenario, std::span<const DeviceNumber> devices)
      : board_(&board), lockstep_(board, scenario), devices_(devices) {}

  /// Call it several times a second.
  void look();

  /// For the line of progress, and for the report. Each is empty unless the lag is, or was, a second or more.
  [[nodiscard]] std::string now_behind() const;
  [[nodiscard]] std::string ever_behind(HostIndex host) const;

 private:
  const Board* board_;
  Lockstep lockstep_;
  std::span<const DeviceNumber> devices_;
  Nanos behind_ = 0;
  Nanos most_behind_ = 0;
  Nanos last_behind_ = 0;
};

}  // namespace meshtime::lab::processes
