// A bearing that is rounded outward to a grid, so that it takes few bits on the air. Its format in a record
// is unchanged.
#pragma once

#include "device/bounds/windows.h"
#include "device/evidence/part.h"

namespace meshtime {

inline constexpr unsigned kCoarsestGrain = 12;
/// A baseline only gives a rate, and is much longer than the span over which that is used.
inline constexpr unsigned kBaselineIsCoarserBy = 5;

inline bool operator==(const Sample& one, const Sample& other) {
  return one.x == other.x && one.y == other.y;
}

/// Bounds are multiples of `y`, at a multiple of `x`, over which no ruler can drift by more than `y`.
struct Grid {
  Grid(unsigned grain, const Roster& roster);

  [[nodiscard]] Sample round(const Sample& exact) const;

  std::int64_t slope_ppb;
  Nanos y;
  Nanos x;
};

/// The half-widths that only explain a bearing keep five binary digits. This counts those below one.
std::int64_t rank_of_span(Nanos span);
/// The rank must be that of a half-width that a bearing may have.
Nanos span_of_rank(std::int64_t rank);

/// The part, on a grid that costs an interval of this width a fifth of a percent. Any part but a bearing is
/// returned as it is.
SharedBytes lean_part(const SharedBytes& part, Nanos width, const Roster& roster);
/// The coarsest grid that its rulers lie on, if any.
std::optional<unsigned> grain_of(const Bearing& bearing, const Roster& roster);

}  // namespace meshtime
