// The passing of time, for devices in lockstep.
#pragma once

#include <thread>
#include <vector>

#include "lab/device/lockstep.h"

namespace meshtime::lab::processes {

/// A host that stands still for this long, on its own clock, was paused. Its devices find that time has
/// passed.
inline constexpr Nanos kHostPause = 2 * kSecond;

/// While it lives, threads of its own wake each device whose step has fallen due. A device's own timer could
/// not know whether its neighbours are ready. Without it the devices go on, but late.
class Ticker {
 public:
  /// The board's clock must be set. The board and the devices must outlive it.
  Ticker(const Board& board, const Scenario& scenario, std::span<const DeviceNumber> devices);

 private:
  std::vector<std::jthread> threads_;
};

}  // namespace meshtime::lab::processes
