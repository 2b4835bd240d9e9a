// The host's clocks that outlast a start, by which a device carries what it saved into the next.
#pragma once

#include <cstdint>
#include <vector>

#include "common/base/time.h"

namespace meshtime {

/// A host that says how far its calendar lags has seen that tick within this.
inline constexpr Nanos kEdgeLasts = 6 * kSecond;

/// Another clock, against which an earlier start may have saved its instants.
struct CalendarAlias {
  std::uint64_t name = 0;
  Nanos shift = 0;  ///< The calendar less what that clock would read, had it run on.
};

/// The clock that the calendar is read from.
struct CalendarBase {
  std::uint64_t name = 0;       ///< Saved instants count only under the same name.
  Nanos shift = 0;              ///< The calendar less that clock.
  bool follows_unnamed = true;  ///< Instants that were saved with no name count as they stand.
  Nanos tick = 0;               ///< It counts for nothing while the roster rates calendars as any finer.
  std::vector<CalendarAlias> aliases;
  bool doubted = false;      ///< It may not have run on since the last start.
  bool one_crystal = false;  ///< It and the counter count the cycles of the same one.
};

/// The clock that the counter is read from, if it runs on while the device is stopped.
struct CounterBase {
  std::uint64_t name = 0;  ///< It changes whenever that clock stops or starts afresh. 0 if there is none.
  Nanos origin = 0;        ///< That clock less the counter.
};

struct HostClocks {
  CalendarBase calendar;
  CounterBase counter;
};

}  // namespace meshtime
