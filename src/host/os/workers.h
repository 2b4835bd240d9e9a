// Runs independent jobs on several threads.
#pragma once

#include <cstddef>
#include <functional>

namespace meshtime {

/// The cores that this process may use.
std::size_t usable_cores();

/// Calls `job` once for each number below `count`, starting them in order. If one throws, no more are
/// started, and the exception is rethrown here.
void run_jobs(std::size_t threads, std::size_t count, const std::function<void(std::size_t)>& job);

}  // namespace meshtime
