#pragma once

#include "device/roster/roster.h"

namespace meshtime {

/// One flag of a device's entry, as in `&RosterEntry::anchor`. False for a device that the roster lacks.
bool is_listed_as(bool RosterEntry::*flag, DeviceId device, const Roster& roster);

}  // namespace meshtime
