// The quality that a run should reach. Promises must hold; goals say how well the mine served besides.
// Which goals apply follows from the run's radio and events, never from its name.
#pragma once

#include <cmath>

#include "lab/check/figures.h"

namespace meshtime::check {

/// With neither end, a figure is only shown.
struct Limit {
  double most = kInfinity;
  double aim = kNotKnown;  ///< A harder limit that is hoped for, and whose miss fails nothing.
  double least = -kInfinity;
};

struct Goal {
  std::string about;  ///< `whole run`, or an event such as `cut 600-900 s`.
  std::string figure;
  std::string unit;
  double value = kNotKnown;
  Limit limit;
  std::string remark;  ///< Such as why there is no value.

  [[nodiscard]] bool judged() const { return limit.most < kInfinity || limit.least > -kInfinity; }
  [[nodiscard]] bool missed() const { return value > limit.most || value < limit.least; }
  /// It applies, but the run gives nothing to measure it by.
  [[nodiscard]] bool open() const { return judged() && std::isnan(value); }
};

using Goals = std::vector<Goal>;

/// Of an event that is repeated many times, only the worst of each figure is kept.
Goals goals_of(const Index& index, const std::vector<Moment>& timeline, const Figures& figures);

/// What became of 200 us over the whole run: `met`, `missed`, or `not owed` with the reason.
std::string tightness_of(const Index& index, const Figures& figures);

}  // namespace meshtime::check
