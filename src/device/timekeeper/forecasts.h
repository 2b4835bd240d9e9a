// The forecasts that a device has given, and how it keeps them.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "device/evidence/grounds.h"
#include "device/links/pace.h"
#include "device/steering/mesh_clock.h"
#include "device/timekeeper/report.h"

namespace meshtime {

/// A forecast is what today's grounds will come to if nothing more is heard. Later grounds are nearly always
/// better. Where they are not, the device goes back to those from which it forecast.
class Forecasts {
 public:
  explicit Forecasts(const MineRules& rules)
      : ratings_(rules.ratings), longest_round_(Pace(rules).period * 3 / 2) {}

  /// `answer` gives the device's answer at a later reading, on `grounds`.
  std::vector<Forecast> give(const Grounds& grounds, const MeshClock& clock,
                             const std::function<Answer(Counter)>& answer, Counter now);
  /// The grounds to use for a round: `renewed`, unless that would break a forecast.
  Grounds keep(const Grounds& renewed, const MeshClock& clock, Counter now);
  void clear() { given_.clear(); }

 private:
  struct Given {
    Grounds grounds;
    Counter last;  ///< When it was last given. The figures are the first, which are the least.
    std::vector<Forecast> figures;

    [[nodiscard]] const Forecast& figure(Counter now) const;
  };
  [[nodiscard]] Forecast widest(const Grounds& grounds, const MeshClock& clock, Counter now,
                                Interval<Counter> span) const;
  /// How many forecasts of the mine-wide interval those widths would break, and how many of the group's.
  [[nodiscard]] std::pair<int, int> broken_by(const Forecast& widths, GroupId group, Counter now) const;

  Ratings ratings_;
  Nanos longest_round_;
  std::deque<Given> given_;  ///< At most one for each round of the last minute.
  bool renewed_ = true;
};

}  // namespace meshtime
