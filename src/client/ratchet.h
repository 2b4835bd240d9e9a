// Keeps the times that one client hands out from running backward.
#pragma once

#include <atomic>
#include <limits>

#include "base/answer.h"

namespace meshtime::client {

/// A reader may follow an outlook for a moment after the daemon has slowed its clock, and so be a few
/// nanoseconds ahead of the next one. Lock-free, and safe to share between threads.
class alignas(64) Ratchet {
 public:
  /// Read this before the counter. Read afterwards, it could hold a time from a later instant.
  [[nodiscard]] MeshTime floor() const { return {latest_.load()}; }

  /// Lifts the answer's time to `floor`, or withdraws it if its interval ends before that.
  void apply(Answer& answer, MeshTime floor) {
    if (!answer.time || !answer.interval) return;
    if (floor > answer.interval->latest) {
      answer = {.reason = Reason::confirming_floor,
                .counter = answer.counter,
                .boot = answer.boot,
                .true_interval = answer.true_interval};
      return;
    }
    const MeshTime time = std::max(*answer.time, floor);
    answer.time = time;
    Nanos seen = floor.ns;
    while (seen < time.ns && !latest_.compare_exchange_weak(seen, time.ns)) {
    }
  }

 private:
  std::atomic<Nanos> latest_ = std::numeric_limits<Nanos>::min();
};

}  // namespace meshtime::client
