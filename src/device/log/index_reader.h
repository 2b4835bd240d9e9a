// Reads the index of a disk's logs, and mends it where it does not agree with their rows.
#pragma once

#include "device/log/context.h"
#include "device/log/log_state.h"

namespace meshtime {

using LogIndex = std::map<LogId, LogState>;

/// A log whose row in the index is missing, damaged, out of date or of an earlier version gets a new one. So
/// no fault of the index loses a record, or lets a retry key be used twice.
void read_index(Context& context, std::size_t most_logs, std::function<void(LogIndex)> done);

}  // namespace meshtime
