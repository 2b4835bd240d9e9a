// The process from which a host's device processes are forked.
#pragma once

#include <filesystem>
#include <optional>

namespace meshtime::lab::processes {

/// Serves the conductor on `kNurseryFd` until that closes, and then returns nothing. In each new process,
/// which is the conductor's child with its own group and log, it returns the device's folder.
///
/// Processes that are forked have their code at the same addresses. So what the processor has learnt of one's
/// branches serves the next, and each wake-up costs less. There must be no other thread.
std::optional<std::filesystem::path> fork_devices();

}  // namespace meshtime::lab::processes
