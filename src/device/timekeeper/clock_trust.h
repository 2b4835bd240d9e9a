// Whether a device can believe its own counter.
#pragma once

#include <optional>

#include "device/bounds/windows.h"
#include "device/mac/pace.h"

namespace meshtime {

enum class Trust : std::uint8_t {
  trusted,
  /// No neighbour has seen the counter for so long that it could have broken and mended meanwhile. The device
  /// would then be held to its promises again, on measurements from before the fault.
  unwitnessed,
  /// Neighbours are back, and its measurements are new, but its clock has not yet been held against them.
  unchecked,
  /// It has broken its ratings, and its links must bear it out for a while.
  probation,
};

class ClockTrust {
 public:
  ClockTrust(const MineRules& rules, Counter start);

  [[nodiscard]] Trust at(Counter reading) const;
  /// When the counter began to run as it does now: at the start, or at its last fault.
  [[nodiscard]] Counter since() const { return since_; }

  /// Call with the reading of every call. True if the counter has gone back.
  bool went_back(Counter now);
  /// Call each round. True if it is unwitnessed, so that all measurements must be dropped.
  bool lapsed(Counter now);
  /// Call each round in which some link is fresh, with the start of the oldest. True if the counter could
  /// have jumped unseen before that, so that all measurements must be dropped.
  bool finds_gap(Counter watched_since, Counter now);
  /// It has dropped its measurements, and gives no time until its clock has been held against new ones.
  void on_doubt();
  /// Returns when the probation ends.
  Counter on_fault(Counter now);
  /// Call each round in which fresh news bounds mesh time. True if the clock is further from it than any slew
  /// could have taken it: the counter jumped while no neighbour could see it.
  bool has_jumped(std::optional<MeshTime> time, Interval<MeshTime> time_line, Counter now);

 private:
  bool needs_witness_;
  Pace pace_;
  Counter since_;
  Counter latest_;
  Counter witnessed_;
  std::optional<Counter> probation_ends_;
  bool unchecked_ = false;
  std::optional<Counter> checking_since_;  ///< When mesh time was first bounded again after a lapse.
  bool measuring_ = false;                 ///< It has been witnessed since it last dropped its measurements.
  /// The furthest that the clock can have been from mesh time, and when.
  std::optional<std::pair<Nanos, Counter>> error_;
};

}  // namespace meshtime
