// The host's clocks that outlast a start, by which a device carries what it saved into the next.
#pragma once

#include <cstdint>
#include <optional>

#include "common/base/ids.h"
#include "common/base/time.h"

namespace meshtime {

/// What a start had last published when it was killed, at a reading of this start's counter.
struct LastWord {
  EraId era;
  Counter at;
  Interval<MeshTime> bounds;
  MeshTime time;
};

/// The clock that the calendar is read from.
struct CalendarBase {
  std::uint64_t name = 0;       ///< Saved instants count only under the same name.
  Nanos shift = 0;              ///< The calendar less that clock.
  bool follows_unnamed = true;  ///< Instants that were saved with no name count as they stand.
  Nanos tick = 0;               ///< It counts for nothing while the roster rates calendars as any finer.
  std::optional<LastWord> last_word;  ///< Stands in for instants with no name that do not count.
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
