// Leaves a pause after the first frame of a train, in which sleeping neighbours turn their receivers on
// again.
#pragma once

#include <vector>

#include "device/node/outgoing_frame.h"
#include "device/roster/roster.h"

namespace meshtime {

/// A sleeper's receiver goes off as the frame that it caught ends, before the device can learn that more
/// follow.
class TrainPause {
 public:
  static constexpr Nanos kWakeUp = 300 * kMicrosecond;

  explicit TrainPause(const Ratings& ratings) : ratings_(ratings) {}

  /// Takes a train from `from` on in `out`, and holds back all but its first frame.
  void hold(std::vector<OutgoingFrame>& out, std::size_t from, Counter now) {
    if (out.size() < from + 2) return;
    due_ = std::min(due_, now + ratings_.floor(out[from].bytes.size()) + kWakeUp);
    const auto rest = out.begin() + static_cast<std::ptrdiff_t>(from + 1);
    held_.insert(held_.end(), std::make_move_iterator(rest), std::make_move_iterator(out.end()));
    out.erase(rest, out.end());
  }

  void poll(Counter now, std::vector<OutgoingFrame>& out) {
    // A counter that has jumped back must not strand them.
    if (held_.empty() || (now < due_ && due_ - now < kSecond)) return;
    out.insert(out.end(), std::make_move_iterator(held_.begin()), std::make_move_iterator(held_.end()));
    held_.clear();
    due_ = Counter::never();
  }

  [[nodiscard]] Counter next_timer() const { return due_; }

 private:
  Ratings ratings_;
  std::vector<OutgoingFrame> held_;
  Counter due_ = Counter::never();
};

}  // namespace meshtime
