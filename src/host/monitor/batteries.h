// Which cells to change next.
#pragma once

#include "host/monitor/mine_view.h"

namespace meshtime::monitor {

inline constexpr std::size_t kCellsListed = 10;

bool is_low(const Battery& battery);
/// `mains`, `battery` or `unknown`.
std::string_view supply_name(const Battery& battery);
/// As in `37%, 8 months`, `mains` or `unknown`.
std::string battery_text(const Battery& battery);

/// The first `kCellsListed` to run out. They point into the view. Cells drain at different rates, so the
/// emptiest need not be first. One whose gauge gives no time is taken to drain like the mine's middle cell.
std::vector<const DeviceView*> change_next(const MineView& mine);
/// How many levels are known, in a sentence.
std::string batteries_summary(const MineView& mine);

}  // namespace meshtime::monitor
