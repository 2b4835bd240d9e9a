// Where the mine's links have broken together, as in a fall.
#pragma once

#include "host/monitor/mine_view.h"

namespace meshtime::monitor {

/// For each such place, the devices beside it that still report. Those beyond may be silent, or may report to
/// a gateway of their own. One dead device, or one link that has faded, is no fall.
std::vector<std::vector<DeviceId>> find_falls(const MineView& mine);

/// The last device before a fall that still reports, and the first beyond it.
using Edge = std::array<DeviceId, 2>;
std::vector<Edge> edges_of_falls(const MineView& mine);

}  // namespace meshtime::monitor
