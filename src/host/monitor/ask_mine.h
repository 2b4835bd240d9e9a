// Asks a running gateway about the mine, and judges the answer by the roster that it runs on.
#pragma once

#include <filesystem>

#include "host/ipc/connection.h"
#include "host/monitor/mine_view.h"

namespace meshtime::monitor {

/// The one in force, which it may not have saved. Throws as `ipc::Connection` does.
/// With `rival`, the other branch that it knows of, or null.
RosterPtr running_roster(ipc::Connection& daemon, Nanos patience, bool rival = false);

/// Absent unless the device is a gateway. Throws as `ipc::Connection` does.
std::optional<MineView> ask_mine(const std::filesystem::path& folder, Nanos within, Nanos patience);

}  // namespace meshtime::monitor
