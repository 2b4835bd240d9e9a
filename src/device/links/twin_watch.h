// Tells two units that run under one key from one that has restarted.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "common/base/ids.h"

namespace meshtime {

/// Two starts run at once if each has echoed a beacon that was sent after the other was heard. No delay or
/// replay can make that so.
class TwinWatch {
 public:
  /// Takes an authentic beacon. `echoed` and `latest` are sequences of this device's own. True if it
  /// completes a proof.
  bool hear(BootId boot, std::uint64_t echoed, std::uint64_t latest) {
    auto& [last, other] = starts_;
    if (last.boot != boot) std::swap(last, other);
    if (last.boot != boot) last = {boot, latest};
    last.echoed = std::max(last.echoed, echoed);
    if (last.echoed <= other.heard_at || other.echoed <= last.heard_at) return false;
    last.heard_at = other.heard_at = latest;
    return true;
  }

 private:
  struct Start {
    BootId boot = 0;
    std::uint64_t heard_at = UINT64_MAX;  ///< This device's latest beacon when it was first heard, or proven.
    std::uint64_t echoed = 0;
  };

  std::array<Start, 2> starts_;  ///< The one heard last comes first.
};

}  // namespace meshtime
