// What the timekeeper keeps on disk. Counters start afresh at each start, so it is kept against the calendar.
#pragma once

#include <optional>

#include "device/groups/voter.h"
#include "device/steering/estimator.h"
#include "device/timekeeper/floor.h"

namespace meshtime {

struct Saved {
  bool history = false;  ///< The mine has had a time.
  std::int64_t lead_s = kUsualLeadSeconds;
  std::optional<Trend> recall;  ///< Mesh time against the counter, to found a group from after a blackout.
  std::optional<Pledge> pledge;
};

/// `counter_zero` is the calendar's reading when this start's counter read 0.
Bytes encode_saved(const Saved& saved, CalendarTime counter_zero);
/// Bytes that cannot be read count as a disk that has lost all but the fact that there was a time.
Saved decode_saved(ByteView bytes, CalendarTime counter_zero);

}  // namespace meshtime
