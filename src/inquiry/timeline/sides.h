// An accident in a few figures: the parts that the mine was in, and how good each one's rows are.
#pragma once

#include "inquiry/timeline/timeline.h"

namespace meshtime::inquiry {

inline constexpr Nanos kTight = 200 * kMicrosecond;

/// The parts between which no device logged a link, in the two rounds of a span in which most were parted.
/// They only describe: no bound or order rests on them.
struct Parts {
  std::vector<std::vector<DeviceId>> devices;  ///< The largest first.
  Nanos at = 0;                                ///< The first of those rounds.
};
/// Looks at every round from the first of the rows' times to the last, but for those that are hours from any.
Parts parts_during(const std::set<Nanos>& times, const Archive& archive, const TrailSource& trails);

struct SideTally {
  std::vector<DeviceId> devices;
  std::uint64_t events = 0;
  std::uint64_t in_doubt = 0;
  /// On a clock that all sides share: mesh time or hindsight time. A row in doubt is never tight or ordered.
  std::uint64_t tight = 0;
  std::uint64_t tight_in_mesh_time = 0;
  std::uint64_t tight_in_group = 0;
  std::uint64_t no_interval = 0;   ///< On either shared clock.
  std::uint64_t ordered = 0;       ///< Against the row before, of any side.
  std::vector<Nanos> half_widths;  ///< On the narrower of those, in order.
  std::uint64_t entries = 0;       ///< That hold those events.
  std::uint64_t lost_entries = 0;  ///< Known to have existed, and perhaps of the span.
  std::uint64_t open_tails = 0;
};

/// One for each part, and a last for the devices in none that have rows or lack some.
std::vector<SideTally> tally_sides(const Parts& parts, std::span<const TimelineRow> rows,
                                   const std::vector<Finding>& missing);

}  // namespace meshtime::inquiry
