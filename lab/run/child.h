// The system calls that start a device process and look at it.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>

#include "common/base/time.h"
#include "host/os/descriptor.h"

namespace meshtime::lab::processes {

/// Starts device processes as children of this one, by way of a copy of this program: see `fork_devices`.
class Nursery {
 public:
  /// The descriptors must be above `kNurseryFd`. Throws std::system_error.
  Nursery(int board_fd, int news_fd, std::size_t longest_folder);
  ~Nursery();
  Nursery(const Nursery&) = delete;
  Nursery& operator=(const Nursery&) = delete;

  /// Absent if the nursery has been killed. Throws std::system_error.
  std::optional<pid_t> spawn(const std::filesystem::path& folder);

 private:
  Descriptor line_;
  pid_t process_ = 0;
};

/// A copy that no inherited descriptor can replace.
Descriptor above_inherited(int fd);

/// User and system time of all its threads.
Nanos cpu_time(pid_t process);
/// Resident or swapped pages that no other process shares.
std::uint64_t private_memory(pid_t process);

}  // namespace meshtime::lab::processes
