// Reads the index of a disk's logs, and mends it where it does not agree with their rows.
#pragma once

#include "device/log/context.h"
#include "device/log/store/log_state.h"
#include "device/log/store/owner.h"

namespace meshtime {

using LogIndex = std::map<LogId, LogState>;

struct DiskIndex {
  LogIndex logs;
  std::optional<DiskOwner> owner;
  RowPlace checked_to;     ///< See `Table::scrubbed`.
  bool has_state = false;  ///< The timekeeper's.
  bool whole = true;       ///< No read failed.
  bool readable = false;   ///< Any failure is of one part, as the first read and the last show.
};

/// A log whose row in the index is missing, damaged, out of date or of version 1 or 2 gets a new one. So no
/// fault of the index loses a record.
void read_index(Context& context, std::function<void(DiskIndex)> done);

}  // namespace meshtime
