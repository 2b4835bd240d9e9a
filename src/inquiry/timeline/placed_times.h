// The time that each row of a timeline prints, and how far those may be from UTC.
#pragma once

#include "inquiry/timeline/timeline.h"

namespace meshtime::inquiry {

/// Gives each row the middle of its `rough_interval`, moved within that as far as it must be so that no row
/// which is proven later has an earlier time. verifier/placed_times.py must find the same.
void place_times(std::span<TimelineRow> rows, Edition edition);

/// Whether version 0.7 gave hindsight time as the row's time.
bool prints_hindsight(const Timing& timing);

/// Of the rows whose time is not called UTC, though their events have bounds on true time.
struct UtcDoubt {
  std::size_t rows = 0;
  Interval<Nanos> offset;  ///< For each of them, true time less its time is within this.
};
std::optional<UtcDoubt> utc_doubt(std::span<const TimelineRow> rows);

}  // namespace meshtime::inquiry
