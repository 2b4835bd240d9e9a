// What the timekeeper keeps on disk. Counters start afresh at each start, so it is kept against the host's
// clocks.
#pragma once

#include <optional>

#include "common/base/host_clocks.h"
#include "device/groups/lease/tie.h"
#include "device/groups/lease/undertaking.h"
#include "device/groups/recovery/origin.h"
#include "device/timekeeper/chip_course.h"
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
  std::uint32_t seating = 0;      ///< It has voted in no later one.
  bool recall_is_brisk = false;   ///< It was renewed every half minute. Earlier releases took ten.
  bool recall_in_doubt = false;   ///< The counter was found broken after it, so it may be far ahead.
  bool rebooted_since = false;    ///< A start that no counter led to has followed it, and gave no time.
  bool ceiling_is_rough = false;  ///< It came of a recall that was not brisk.
  /// It is decoded with its `zero` less the `calendar_zero` that it was encoded with.
  std::optional<ChipCourse> chip;

  // The rest is not stored.

  bool outdated = false;          ///< Written by an earlier release.
  bool of_version_1 = false;      ///< Written for a roster that could not rate its calendars.
  bool ceiling_is_older = false;  ///< It may be from before the last era.
  /// The last era's time was no later at this start, however old the disk. Only a counter that ran on shows
  /// it.
  std::optional<MeshTime> last_era_reached;
  /// How far the reading of the calendar that they were saved against lagged then.
  std::optional<Nanos> calendar_lag;
  Nanos chips_differ = 0;  ///< How far the host's chips may put them from where that calendar has.
  /// What the chip has gained since on a counter that ran on. Unless the instants came by the chip, that may
  /// have been a pause.
  std::optional<CalendarLeap> leap;
  /// So much of the recall's width is for a pause that may never have been. No time was given up there.
  Nanos pause_allowed = 0;
  bool calendar_failed = false;  ///< It will never be known to have run since.
  bool by_counter = false;       ///< Its instants came on a counter that ran on, and on no calendar.
};

/// `calendar_zero` is the calendar's reading when this start's counter read 0, if it may be relied on. It is
/// behind by up to `lag`, or else a tick. `unrated_zero` is the same of one that can only show a pause.
Bytes encode_saved(const Saved& saved, std::optional<CalendarTime> calendar_zero,
                   const HostClocks& clocks = {}, std::optional<Nanos> lag = {},
                   std::optional<CalendarTime> unrated_zero = {});
/// Instants come back on the counter that read 0 at `calendar_zero`: by a counter that ran on, or else by
/// the calendar, taken at its word. Bytes that cannot be read count as a disk that has lost all but the fact
/// that there was a time.
Saved decode_saved(ByteView bytes, CalendarTime calendar_zero, EraId era, const HostClocks& clocks = {});

}  // namespace meshtime
