// What kind of run it is, and the limits that follow from that.
#pragma once

#include "lab/check/goals.h"

namespace meshtime::check {

struct Standard {
  Standard(const Index& index, const Figures& figures);

  bool reachable = true;    ///< The links allow 200 us.
  bool field = false;       ///< Batteries or small frames.
  bool working = false;     ///< A field radio with several channels.
  bool slow = false;        ///< Less than one time frame a second.
  bool undisturbed = true;  ///< By anything but tolerated faults.
  bool everyday = true;     ///< By anything.
  bool slews = false;       ///< An anchor returns, and while it is slewed to only the group interval is owed.

  // These are owed on an everyday run.

  Limit half_width_us;
  /// Where the links are too few or too uneven for that: the half-width over their physical limit.
  std::optional<Limit> over_the_limit;
  Limit holdover_percent{0};
  Limit wait_ms{35, 20};
  Limit burst_wait_ms{400, 200};
  Limit current_ma{1.2, 0.7};
  Limit current_p99_ma{3, 1.5};
  Limit cpu_percent{0.45, 0.25};  ///< Of the median process.

 private:
  void set_working_limits(const Index& index);
};

}  // namespace meshtime::check
