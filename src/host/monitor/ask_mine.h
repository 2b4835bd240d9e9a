// What a client asks of a running gateway. All of these throw as `ipc::Connection` does.
#pragma once

#include <filesystem>

#include "host/ipc/connection.h"
#include "host/monitor/mine_view.h"
#include "host/monitor/roll_call.h"

namespace meshtime::monitor {

/// The one in force, which it may not have saved. With `rival`, the other branch that it knows of, or null.
RosterPtr running_roster(ipc::Connection& daemon, Nanos patience, bool rival = false);

/// What a gateway knew at one instant, and the roster that it ran on.
struct Sighting {
  DeviceId gateway = 0;
  MineReport report;
  RosterPtr roster;
  bool roster_changed = false;  ///< Even as it was fetched.

  [[nodiscard]] MineView judge(Nanos within) const;
};

/// Absent unless the device is a gateway. The roster of an `earlier` sighting saves reading it again.
std::optional<Sighting> ask_mine(ipc::Connection& daemon, const std::filesystem::path& folder, Nanos patience,
                                 RosterPtr earlier = nullptr);
ipc::Alarms ask_alarms(ipc::Connection& daemon, Nanos patience);

/// The clock of `call_roll`, which runs on through a suspend.
Nanos roll_clock();
/// Returns once the `RollCall` has finished.
Roll call_roll(ipc::Connection& daemon, const Sighting& seen, std::span<const DeviceId> devices,
               bool in_detail, Nanos patience, std::vector<Panel> panels = {});

}  // namespace meshtime::monitor
