// Best guesses of one clock against another. They steer clocks and draft lines; no bound uses them.
#pragma once

#include <cmath>
#include <optional>

#include "common/base/time.h"

namespace meshtime {

/// A straight line: y at x, gaining `ppb` on x.
struct Trend {
  Nanos x = 0;
  Nanos y = 0;
  double ppb = 0;

  [[nodiscard]] Nanos at(Nanos other_x) const {
    const Nanos step = other_x - x;
    return y + step + std::llround(static_cast<double>(step) * ppb * 1e-9);
  }
  [[nodiscard]] Nanos solve(Nanos other_y) const {
    const Nanos step = other_y - y;
    return x + step - std::llround(static_cast<double>(step) * ppb / (1e9 + ppb));
  }
};

/// The rate of z against x, from z against y and y against x.
constexpr double chain(double outer_ppb, double inner_ppb) {
  return outer_ppb + inner_ppb + outer_ppb * inner_ppb * 1e-9;
}

/// A Kalman filter of offset and rate, fed with the middles of intervals.
class Estimator {
 public:
  void observe(Nanos x, Interval<Nanos> y);
  void clear() { trend_.reset(); }

  [[nodiscard]] const std::optional<Trend>& trend() const { return trend_; }
  /// Roughly one standard deviation of the rate.
  [[nodiscard]] double rate_doubt_ppb() const { return std::sqrt(rate_variance_); }

 private:
  std::optional<Trend> trend_;
  double variance_ = 0;
  double covariance_ = 0;
  double rate_variance_ = 0;
  double usual_half_width_ = 0;
  double usual_miss_ = 0;
  double mean_miss_ = 0;  ///< With its sign.
};

}  // namespace meshtime
