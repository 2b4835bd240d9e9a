// When a device really speaks. Its slot in the sweep, and its group's time, change often while groups form.
// Neighbours that listen only where they expect it lose it at a move, so it moves once they have come to
// rest.
#pragma once

#include "device/mac/pace.h"
#include "device/steering/estimator.h"

namespace meshtime {

class TurnKeeper {
 public:
  TurnKeeper(const Pace& pace, Trend clock, std::int64_t slot)
      : period_(pace.period),
        slot_length_(pace.slot),
        clock_(clock),
        course_(clock),
        slot_(slot),
        wanted_(slot) {}

  /// Its next turn moves to this clock, which it keeps to until it has a group.
  void resume(const Trend& course) { recalled_ = course; }
  /// Moves at once.
  void jump(const std::optional<Trend>& course, std::int64_t slot);
  /// Call once a turn in its place, where moves are dear.
  void approach(const std::optional<Trend>& course, std::int64_t slot, Counter now);

  /// For `BeaconTiming::moves_by`.
  [[nodiscard]] std::optional<Nanos> moves_by(Counter now) const;
  /// By which it counts its rounds. At rest it is group time, so neighbours keep in step.
  [[nodiscard]] const Trend& clock() const { return clock_; }
  [[nodiscard]] std::int64_t slot() const { return slot_; }

 private:
  Nanos period_;
  Nanos slot_length_;
  Trend clock_;
  Trend course_;
  std::optional<Trend> recalled_;
  bool resumed_ = false;
  std::int64_t slot_;
  std::int64_t wanted_;
  int slot_rested_ = 0;  ///< Turns since each last changed.
  int course_rested_ = 0;
};

}  // namespace meshtime
