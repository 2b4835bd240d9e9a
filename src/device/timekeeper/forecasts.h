// The forecasts that a device has given, and how it keeps them.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "device/evidence/grounds.h"
#include "device/timekeeper/report.h"

namespace meshtime {

/// A forecast is what today's grounds will come to if nothing more is heard. Later grounds are nearly always
/// better. Where they are not, the device goes back to those from which it forecast.
class Forecasts {
 public:
  explicit Forecasts(const Ratings& ratings) : ratings_(ratings) {}

  /// `answer` gives the device's answer at a later reading, on `grounds`.
  std::vector<Forecast> give(const Grounds& grounds, const std::function<Answer(Counter)>& answer,
                             Counter now);
  /// The grounds to use through `span`: `renewed`, unless that would break a forecast.
  Grounds keep(Grounds renewed, Interval<Counter> span);
  void clear() { given_.clear(); }

 private:
  struct Given {
    Grounds grounds;
    Counter last;  ///< When it was last given. The figures are the first, which are the least.
    std::vector<Forecast> figures;
  };
  [[nodiscard]] Forecast widest(const Grounds& grounds, Interval<Counter> span) const;

  Ratings ratings_;
  std::deque<Given> given_;  ///< At most one for each round of the last minute.
  bool renewed_ = true;
};

}  // namespace meshtime
