// Runs one device: its state machine, its disk, its client socket and its shared page.
#pragma once

#include <filesystem>

#include "host/daemon/platform.h"

namespace meshtime {

/// Runs the device whose key and roster are in `folder`, under a fresh boot, until SIGINT, SIGTERM or
/// `Port::stop`. Timekeeping runs on the calling thread and the disk on one other. It logs through spdlog's
/// default logger. Throws BadInput if the folder is not a device's, or another daemon holds it.
void serve(const std::filesystem::path& folder, Platform& platform);

}  // namespace meshtime
