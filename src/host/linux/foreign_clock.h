// Watches the wall clock or a network card's, so that timestamps on it can be placed on the raw clock.
#pragma once

#include "host/os/clock_history.h"
#include "host/os/descriptor.h"

namespace meshtime {

class ForeignClock {
 public:
  /// CLOCK_REALTIME. The kernel reports each step of it.
  explicit ForeignClock(std::int64_t slew_ppb);
  /// A network card's clock, /dev/ptpN, which nothing else may steer.
  explicit ForeignClock(Descriptor card);

  /// Reads both clocks now.
  const ClockPair& sample();
  [[nodiscard]] const ClockHistory& history() const { return history_; }

 private:
  bool stepped();

  Descriptor descriptor_;  ///< The card's clock, or a timer that a step of the wall clock cancels.
  clockid_t clock_;
  Nanos wall_offset_ = 0;
  ClockHistory history_;
};

}  // namespace meshtime
