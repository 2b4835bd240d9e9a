// How far one host's devices in lockstep are behind true time.
#pragma once

#include "lab/device/lockstep.h"
#include "lab/run/peers.h"

namespace meshtime::lab::processes {

/// It also holds this host's devices back while another host's are behind. Otherwise the links between the
/// two would break, and an overloaded host would pass for a partition.
class LagWatch {
 public:
  /// The board and the devices must outlive it.
  LagWatch(const Board& board, const Scenario& scenario, std::span<const DeviceNumber> devices)
      : board_(&board), lockstep_(board, scenario), devices_(devices) {}

  /// Call it at `next_look`, and after messages from other hosts. `peers` is null on one machine.
  void look(Peers* peers);
  [[nodiscard]] HostTime next_look() const { return next_look_; }

  /// For the line of progress, and for the report. Each is empty unless the lag is, or was, a second or more.
  [[nodiscard]] std::string now_behind() const;
  [[nodiscard]] std::string ever_behind(HostIndex host) const;

 private:
  const Board* board_;
  Lockstep lockstep_;
  std::span<const DeviceNumber> devices_;
  HostTime next_look_;
  Nanos behind_ = 0;
  Nanos most_behind_ = 0;
  Nanos last_behind_ = 0;
  bool told_behind_ = false;
};

}  // namespace meshtime::lab::processes
