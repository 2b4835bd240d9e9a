// What the timekeeper keeps on disk. Counters start afresh at each start, so it is kept against the host's
// clocks.
#pragma once

#include <optional>

#include "common/base/host_clocks.h"
#include "device/groups/lease/tie.h"
#include "device/groups/lease/undertaking.h"
#include "device/groups/recovery/origin.h"
#include "device/wire/news.h"

namespace meshtime {

struct Saved {
  EraId era;
  bool history = false;  ///< The era has had a time.
  std::int64_t lead_s = kUsualLeadSeconds;
  std::optional<Recall> recall;
  std::optional<Undertaking> undertaking;
  std::optional<MeshTime> ceiling;  ///< No time that the device gave in an earlier era was later.
  std::optional<Tie> tie;
  bool recall_is_brisk = false;   ///< It was renewed every half minute. Earlier releases took ten.
  bool recall_in_doubt = false;   ///< The counter was found broken after it, so it may be far ahead.
  bool rebooted_since = false;    ///< A start that no counter led to has followed it, and gave no time.
  bool ceiling_is_rough = false;  ///< It came of a recall that was not brisk.

  // The rest is not stored.

  bool outdated = false;          ///< Written by an earlier release.
  bool of_version_1 = false;      ///< Written for a roster that could not rate its calendars.
  bool ceiling_is_older = false;  ///< It may be from before the last era.
  /// If they came on the very calendar that they were saved against: how far its reading lagged then.
  std::optional<Nanos> calendar_lag;
  bool by_counter = false;  ///< Its instants came on a counter that ran on, and on no calendar.
};

/// Such a state has instants against a calendar whatever its rating, and was watched only under `battery`.
bool is_of_version_2(ByteView bytes);
/// `calendar_zero` is the calendar's reading when this start's counter read 0, if it may be relied on. It is
/// behind by up to `lag`, or else a tick.
Bytes encode_saved(const Saved& saved, std::optional<CalendarTime> calendar_zero,
                   const HostClocks& clocks = {}, std::optional<Nanos> lag = {});
/// Instants come back on the counter that read 0 at `calendar_zero`: by a counter that ran on, or else by
/// the calendar, taken at its word. Bytes that cannot be read count as a disk that has lost all but the fact
/// that there was a time.
Saved decode_saved(ByteView bytes, CalendarTime calendar_zero, EraId era, const HostClocks& clocks = {});

}  // namespace meshtime
