// Who was near whom, by the links that the authority has signed. A neighbourhood is a fixed device with those
// that it has links to, and holds at most one liar.
#pragma once

#include "device/roster/roster.h"

namespace meshtime {

/// The survey in one version of a roster. Both rosters must outlive it.
class Neighbourhoods {
 public:
  /// `newest` tells whose keys have been stolen since.
  Neighbourhoods(const Roster& then, const Roster& newest) : then_(then), newest_(newest) {}

  [[nodiscard]] bool is_surveyed(DeviceId device) const { return !then_.links(device).empty(); }
  /// Whether they are two devices that cannot both have lied.
  [[nodiscard]] bool one_is_sound(DeviceId first, DeviceId second) const;
  /// Whether that goes for any two of them.
  template <class Devices>
  [[nodiscard]] bool one_is_sound(const Devices& devices) const {
    for (const DeviceId first : devices) {
      for (const DeviceId second : devices) {
        if (first < second && one_is_sound(first, second)) return true;
      }
    }
    return false;
  }
  /// Whether both are surveyed, and no neighbourhood holds them both.
  [[nodiscard]] bool are_apart(DeviceId first, DeviceId second) const;

 private:
  [[nodiscard]] bool are_together(DeviceId first, DeviceId second) const;

  const Roster& then_;
  const Roster& newest_;
};

}  // namespace meshtime
