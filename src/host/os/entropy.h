// Random bits from the kernel.
#pragma once

#include <sys/random.h>

#include <cerrno>
#include <cstdint>

#include "host/os/descriptor.h"

namespace meshtime {

/// Waits, early in a host's boot, until the kernel has entropy.
inline std::uint64_t random_word() {
  std::uint64_t word = 0;
  while (getrandom(&word, sizeof word, 0) != sizeof word) {
    if (errno != EINTR) throw_errno("cannot get random bytes");
  }
  return word;
}

}  // namespace meshtime
