// Places timestamps of the host's clocks on a device's counter.
#pragma once

#include <deque>
#include <mutex>

#include "common/base/host_clocks.h"
#include "common/base/ids.h"
#include "host/os/clock_history.h"
#include "host/os/host_clock.h"

namespace meshtime::client {

/// An instant that is known only to lie between two readings of one start's counter.
struct Span {
  Interval<Counter> readings;
  BootId boot = 0;
  CounterBase base{};  ///< Where known, it lets spans of two starts be compared.
};

/// Which timestamps of the wall clock can be placed, given its steps. No I/O.
class WallSteps {
 public:
  /// `offset` is as `wall_offset` gives it.
  WallSteps(HostTime now, Nanos offset) : offset_(offset), since_(now) {}

  /// On CLOCK_MONOTONIC. Throws std::runtime_error for one that may be from before a step, or before this was
  /// made.
  Nanos place(Nanos timestamp, HostTime now, Nanos offset);

 private:
  Nanos offset_;
  HostTime since_;
};

/// Safe to share between threads.
class Timestamps {
 public:
  /// A daemon's counter is the raw clock less `origin`.
  struct Start {
    BootId boot = 0;
    Nanos origin = 0;
    Nanos slept = 0;  ///< See `HostCounter`.
  };

  /// For an instant that is past, and within `error` of when `clock` read `timestamp`. Throws BadInput, or
  /// std::runtime_error if it cannot be placed.
  Span place(clockid_t clock, Nanos timestamp, Nanos error, Start present);
  /// Remembers where a start's counter lies on the raw clock, as `place` does too.
  void note(Start start);
  /// Its `name` is 0 unless that is one of the last starts that were noted.
  CounterBase base_of(BootId boot);

 private:
  Interval<RawTime> on_raw_clock(clockid_t clock, Nanos timestamp);

  std::mutex mutex_;
  WallSteps wall_{host_now(), wall_offset()};
  std::optional<ClockHistory> steered_;  ///< Of CLOCK_MONOTONIC. Made late, as a sandbox may forbid adjtimex.
  Start latest_;
  Start earlier_;
  RawTime latest_seen_;  ///< When each was last known to run.
  RawTime earlier_seen_;
  std::deque<Start> noted_;
};

}  // namespace meshtime::client
