// Whether one fall could bury all of some devices.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "lab/world/mine.h"

namespace meshtime::lab {

/// Devices are beyond one fall if the shortest way along the tunnels between some two of them, both ends
/// included, is one of more than `check::kFallDevices` devices. The mine must outlive the gauge.
class FallGauge {
 public:
  explicit FallGauge(const Mine& mine);

  bool beyond(std::span<const DeviceNumber> devices, Nanos at) { return !shortfall_m(devices, at); }
  /// The first instant in [from, to) at which they are. Vehicles are looked at once a second at most.
  std::optional<Nanos> first_beyond(std::span<const DeviceNumber> devices, Nanos from, Nanos to);

 private:
  /// By how much the two that are furthest apart fall short. Absent if they do not.
  std::optional<double> shortfall_m(std::span<const DeviceNumber> devices, Nanos at);

  const Mine* mine_;
  double fall_m_;
  std::vector<Reach> reaches_;  ///< Kept for fixed devices, once they are asked about.
};

}  // namespace meshtime::lab
