// Chooses the minutes around each split that get a clock of their own.
#pragma once

#include <vector>

#include "common/base/time.h"

namespace meshtime::inquiry {

struct SplitSpan {
  Interval<MeshTime> knots;
  /// The part of that in which stamps go by this clock. No other span's overlaps it, as a stamp has only one.
  Interval<MeshTime> served;
  MeshTime whole_until;  ///< Its first split came no sooner.
};

/// Splits share a span if one list of knots can hold them. Otherwise the one that parted more devices has all
/// its time, and the other what is left of its own. For `outages`, see `write_hindsight`.
std::vector<SplitSpan> spans_around(std::vector<Interval<MeshTime>> outages);

}  // namespace meshtime::inquiry
