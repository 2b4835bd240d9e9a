// The daemon's log, on standard error.
#pragma once

namespace meshtime {

/// Lines carry their priority for systemd's journal, and the time anywhere else.
void start_log();

}  // namespace meshtime
