// When each part of a device will have finished its cryptography, and so may be heard from.
#pragma once

#include <array>
#include <functional>
#include <utility>

#include "common/base/time.h"

namespace meshtime {

enum class DevicePart : std::uint8_t { timekeeper, log, membership };

class PendingWork {
 public:
  /// Takes `Identity::work_done_at`. Every part waits for what was asked before.
  explicit PendingWork(std::function<Counter()> done_at) : done_at_(std::move(done_at)) {
    if (done_at_) latest_ = done_at_();
    parts_.fill(latest_);
  }

  /// Call it after each call into `part`: any new work is that part's.
  void note(DevicePart part) {
    if (!done_at_) return;
    const Counter done = done_at_();
    if (std::exchange(latest_, done) != done) parts_.at(static_cast<std::size_t>(part)) = done;
  }

  /// For `OutgoingFrame::not_before`.
  [[nodiscard]] Counter done_at(DevicePart part) const { return parts_.at(static_cast<std::size_t>(part)); }

  /// Forgets what is done, so that a counter that jumps back holds no frame.
  void expire(Counter now) {
    for (Counter& done : parts_) done = done <= now ? Counter{} : done;
  }

 private:
  std::function<Counter()> done_at_;
  Counter latest_;
  std::array<Counter, 3> parts_;
};

}  // namespace meshtime
