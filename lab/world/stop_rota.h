// Whose turn it is in a `stop` event.
#pragma once

#include <vector>

#include "lab/world/scenario.h"

namespace meshtime::lab {

/// A device that takes longer than this to stop loses its power.
inline constexpr Nanos kStopAllowance = 90 * kSecond;

struct StopRota {
  Happening event;
  std::vector<DeviceNumber> devices;  ///< By number.
  std::size_t turn = 0;
  Nanos due = event.from;  ///< When the device whose turn it is gets told.

  [[nodiscard]] Nanos next() const { return turn < devices.size() ? due : kForever; }
  [[nodiscard]] DeviceNumber device() const { return devices.at(turn); }
  [[nodiscard]] bool overdue(Nanos now) const { return now >= due + kStopAllowance; }
  /// The device has stopped. Passes the turn on, and returns its time without power.
  Event stopped(Nanos now) {
    Event outage{{.action = Action::kill, .from = now, .to = now + event.to - event.from, .clean = true}};
    outage.choice.devices = {device()};
    ++turn;
    due = outage.to + event.apart;
    return outage;
  }
};

}  // namespace meshtime::lab
