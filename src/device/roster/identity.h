// Who a device is in this start, and what it runs on.
#pragma once

#include <functional>

#include "common/base/host_clocks.h"
#include "device/roster/roster.h"

namespace meshtime {

struct Identity {
  DeviceId device = 0;
  BootId boot = 0;  ///< Fresh random bits at every start.
  KeyPair key;
  RosterPtr roster;
  bool on_battery = false;  ///< Its receiver sleeps when it can. On mains it is always on.
  /// When the signatures, checks and key agreements asked so far will be done. It changes only with new work.
  /// Null where they finish within the call.
  std::function<Counter()> work_done_at;
  HostClocks clocks;
  bool is_new = false;  ///< Its key is known never to have been run with, so an empty disk has lost nothing.
};

}  // namespace meshtime
