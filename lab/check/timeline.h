// The state of the mine in each round, over its sound devices.
#pragma once

#include <string_view>

#include "lab/check/index.h"

namespace meshtime::check {

/// A row of timeline.csv. NaN stands for a figure that the round does not have.
struct Moment {
  double round = 0;
  double t_s = 0;
  double sound = 0;  ///< Devices that ran and were not faulty.
  double faulty = 0;
  double half_width_p50_us = 0;
  double half_width_p99_us = 0;
  double half_width_max_us = 0;
  double group_half_width_p50_us = 0;
  double group_half_width_p99_us = 0;
  double group_half_width_max_us = 0;
  double true_half_width_p50_us = 0;
  double synchronized = 0;  ///< This and the next four are shares of `sound`.
  double holdover = 0;
  double anchored = 0;
  double tight = 0;
  double group_tight = 0;
  double groups = 0;
  double components = 0;
  double spread_us = 0;  ///< This and the next two are over synchronized devices.
  double offset_us = 0;  ///< The median of mesh time less true time.
  double rate_ppm = 0;   ///< The change of `offset_us` since the last round at least a second before.
  double flagged = 0;    ///< Devices that stand accused.
};

struct MomentColumn {
  std::string_view name;
  double Moment::*field;
};

std::span<const MomentColumn> moment_columns();

/// Everything but `t_s`, `rate_ppm` and `flagged`, which need the rest of the run.
Moment moment_of(const Round& round);
/// One moment for each of the index's rounds.
std::vector<Moment> timeline_of(const Index& index);

}  // namespace meshtime::check
