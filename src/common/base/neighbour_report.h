// What a device knows of one neighbour.
#pragma once

#include <optional>

#include "common/base/answer.h"
#include "common/base/verdict.h"

namespace meshtime {

struct NeighbourReport {
  DeviceId device = 0;
  BootId boot = 0;
  Verdict verdict = Verdict::unconfirmed;
  Nanos silent_for = 0;
  double heard_share = 0;                ///< Of its recent beacons, those that arrived here.
  double echoed_share = 0;               ///< Of this device's recent beacons, those that it received.
  std::optional<Nanos> link_half_width;  ///< The bound on its counter, from here.
  std::optional<Nanos> offset;           ///< Its estimate of group time, less this device's.
  std::optional<double> drift_ppm;       ///< Its oscillator's rate, less this device's.
  bool aloof = false;                    ///< For health: it is in a crowd, where its silence shows nothing.
};

}  // namespace meshtime
