#include "device/health/roster_counts.h"

namespace meshtime {

RosterCounts RosterCounts::of(const Roster& roster, DeviceId self) {
  RosterCounts found;
  for (DeviceId device = 0; found.gateways < 3 || found.fixed <= kDevicesInAFall; ++device) {
    const std::optional<RosterEntry> entry = roster.entry(device);
    if (!entry) break;
    found.gateways += entry->gateway && !entry->revoked ? 1U : 0U;
    found.others += device != self && !entry->revoked && !entry->collector ? 1U : 0U;
    found.fixed += entry->revoked || entry->vehicle || entry->parked ? 0U : 1U;
  }
  return found;
}

}  // namespace meshtime
