// A device on a real Linux host.
#pragma once

#include "host/linux/config.h"

namespace meshtime {

/// Checks the configuration against the key and roster in its folder. Throws BadInput.
void check_device(const Config& config);
/// What the host is seen to lack of what the roster and the bound assume. None of it stops the daemon.
std::vector<std::string> doubts_about_host(const Config& config);

/// Serves until SIGINT or SIGTERM. After the host has been suspended, it starts again as a new boot.
void run_on_host(const Config& config);

}  // namespace meshtime
