// Invariants that a device can outlive. `ensure`, in error.h, is for those that no program can.
#pragma once

#include <cstdint>

namespace meshtime {

struct BrokenInvariants {
  std::uint32_t count = 0;
  const char* last = "";
};

/// From now on the process counts broken invariants, and carries on. Only a real device's driver calls this.
void outlive_broken_invariants();
BrokenInvariants broken_invariants();
void on_broken_invariant(const char* what);

/// Aborts a simulation or a test unless it holds. On a real device it returns `holds`, so that the caller can
/// take the safe way. `what` must be a literal.
inline bool invariant(bool holds, const char* what) {
  if (!holds) [[unlikely]]
    on_broken_invariant(what);
  return holds;
}

}  // namespace meshtime
