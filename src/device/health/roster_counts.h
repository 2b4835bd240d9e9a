// How many devices a roster has that could keep a record.
#pragma once

#include "device/health/health.h"

namespace meshtime {

struct RosterCounts {
  std::size_t gateways = 0;  ///< It may count no further than three.
  std::size_t fixed = 0;     ///< It may count no further than a fall reaches.
  std::size_t others = 0;    ///< Nor this, of those that could take copies from `self`.

  static RosterCounts of(const Roster& roster, DeviceId self);

  /// One fall could take every fixed device that is in use.
  [[nodiscard]] bool is_small_mine() const { return fixed <= kDevicesInAFall; }
  /// Nothing more can be done for a stamp that one archive has.
  [[nodiscard]] bool has_one_outlet() const { return is_small_mine() && gateways < 2; }
};

}  // namespace meshtime
