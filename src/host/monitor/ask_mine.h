// Asks a running gateway about the mine, and judges the answer by the roster that it runs on.
#pragma once

#include <filesystem>

#include "host/monitor/mine_view.h"

namespace meshtime::monitor {

/// Absent unless the device is a gateway. Throws as `ipc::Connection` does.
std::optional<MineView> ask_mine(const std::filesystem::path& folder, Nanos within, Nanos patience);

}  // namespace meshtime::monitor
