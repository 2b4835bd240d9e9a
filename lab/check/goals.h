// The quality that a run should reach. Promises must hold; goals say how well the mine served besides.
// Which goals apply follows from the run's events, never from its name.
#pragma once

#include "lab/check/figures.h"

namespace meshtime::check {

struct Goal {
  std::string about;  ///< `whole run`, or an event such as `cut 600-900 s`.
  std::string figure;
  std::string unit;
  double value = kNotKnown;
  double most = kInfinity;
  double least = -kInfinity;

  /// A figure with no limits is only shown.
  [[nodiscard]] bool judged() const { return most < kInfinity || least > -kInfinity; }
  [[nodiscard]] bool missed() const { return value > most || value < least; }
};

using Goals = std::vector<Goal>;

/// Leaves out those that the run gives nothing to measure for.
Goals goals_of(const Index& index, const std::vector<Moment>& timeline, const Figures& figures);

}  // namespace meshtime::check
