#include "device/roster/roles.h"

namespace meshtime {

bool is_listed_as(bool RosterEntry::*flag, DeviceId device, const Roster& roster) {
  const auto entry = roster.entry(device);
  return entry && (*entry).*flag;
}

}  // namespace meshtime
