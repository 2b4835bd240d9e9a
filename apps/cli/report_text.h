// A device's report in words, where `wait` and `status` say the same thing.
#pragma once

#include <string>

#include "device/timekeeper/report.h"
#include "host/monitor/terms.h"

namespace meshtime::cli {

using monitor::list_terms;
using monitor::Term;

/// True while the mesh clock owes enough to spoil a delay that is measured on it.
bool is_slewing(const KeeperReport& report);
std::string describe_slew(const KeeperReport& report);

}  // namespace meshtime::cli
