// The system calls that start a device process and look at it.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>

#include "common/base/time.h"

namespace meshtime::lab::processes {

/// Runs this program's `device` command on a folder, in a process group of its own, with its output in the
/// folder's log. The two descriptors, which must be above `kNewsFd`, are all that it inherits. Throws
/// std::system_error.
pid_t spawn_device(const std::filesystem::path& folder, int board_fd, int news_fd);

/// User and system time of all its threads.
Nanos cpu_time(pid_t process);
/// Resident or swapped pages that no other process shares.
std::uint64_t private_memory(pid_t process);

}  // namespace meshtime::lab::processes
