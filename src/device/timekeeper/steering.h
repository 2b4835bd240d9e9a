// The mesh clock, the floor under it, and this oscillator's say in the ensemble.
#pragma once

#include <optional>

#include "device/groups/recovery/origin.h"
#include "device/steering/floor.h"
#include "device/steering/mesh_clock.h"
#include "device/steering/rate_ensemble.h"
#include "device/timekeeper/forecasts.h"

namespace meshtime {

class Steering {
 public:
  explicit Steering(const MineRules& rules) : rules_(rules), clock_(rules.ratings), floor_(rules) {}

  /// What must hold before the clock is first set.
  struct FirstTime {
    Nanos waited = 0;  ///< Since the device could last have given a time.
    std::optional<MeshTime> ceiling;
    Nanos pause_allowed = 0;  ///< As in `Saved`.
  };

  void restore(std::int64_t lead_s, const std::optional<Recall>& recall);
  /// Call each round. Sets the clock if it may, and otherwise steers it. Returns what it steered by.
  std::optional<Trend> steer(const Situation& situation, const std::optional<MineWide>& mine,
                             const Forecasts& forecasts, const LeadCaps& caps, const FirstTime& first);
  /// Call each round. `steady` says that the survey knows its rates.
  void take_part(const Situation& situation, bool steady, Nanos elapsed);
  /// Coming from another course, it enters the ensemble as a newcomer, and leaves the mean where it is.
  void on_new_course() { ensemble_.enrol_afresh(); }
  void on_clock_fault();
  /// Something new has been assured, and the device may be held up before its next round.
  void keep_to(const Forecasts& forecasts, Counter now) {
    if (clock_.is_set()) clock_.keep_to(forecasts.safe_rates(clock_, now), now);
  }
  Counter defer_turn(Counter published, Counter now) { return clock_.defer_turn(published, now); }

  [[nodiscard]] const MeshClock& clock() const { return clock_; }
  [[nodiscard]] const Floor& floor() const { return floor_; }
  [[nodiscard]] const RateEnsemble& ensemble() const { return ensemble_; }
  /// The last good measure of mesh time's rate against the counter.
  [[nodiscard]] std::optional<double> natural_ppb() const { return natural_ppb_; }
  /// What the next start should resume with.
  [[nodiscard]] std::optional<std::int64_t> prediction_ppb() const {
    return saved_prediction_ ? saved_prediction_ : ensemble_.prediction_ppb();
  }
  /// As in `Situation`.
  [[nodiscard]] std::optional<double> astray_ppb() const { return astray_ppb_; }

 private:
  [[nodiscard]] std::optional<double> find_astray(const GroupView& view, const Situation& situation,
                                                  bool was_astray) const;

  MineRules rules_;
  MeshClock clock_;
  Floor floor_;
  RateEnsemble ensemble_;
  std::optional<double> natural_ppb_;
  std::optional<Counter> guessed_at_;  ///< When it last followed a group whose rate was only a first measure.
  std::optional<std::int64_t> saved_prediction_;  ///< Until it follows a group that has had a lease.
  bool young_ = false;  ///< Its last start ended before it had a prediction, or true time.
  std::optional<double> astray_ppb_;
  std::optional<Counter> bounded_since_;  ///< When it first had bounds on mesh time.
};

}  // namespace meshtime
