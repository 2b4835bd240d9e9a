// A choice of stamps by time and device.
#pragma once

#include <vector>

#include "common/base/answer.h"
#include "device/bounds/windows.h"
#include "device/record/entry.h"
#include "inquiry/findings.h"
#include "inquiry/order.h"

namespace meshtime::inquiry {

/// A stamp may be about a reading that was captured this long before, so a log is only roughly in order.
inline constexpr Nanos kDisorder = kHistory + 10 * kSecond;

struct Selection {
  /// A stamp is in if any of its interval, or of its bounds on true time, is. One with no time at all is in
  /// only if this is absent.
  std::optional<Interval<MeshTime>> during;
  std::vector<DeviceId> devices;  ///< By the numbers that they have now. Empty for all.
  std::vector<DeviceId> former;   ///< `FormerNumbers` of those.

  [[nodiscard]] bool has_issuer(DeviceId device) const;
  /// Whether the logs under that number may hold its stamps.
  [[nodiscard]] bool has(DeviceId number) const;
  [[nodiscard]] bool has(const Answer& answer) const;
  /// The same, or its estimate reaches into the span.
  [[nodiscard]] bool has(const Timing& timing) const;
  /// Whether it takes in all that `other` does.
  [[nodiscard]] bool covers(const Selection& other) const;
  /// Whether a loss or a blind spot could hide one of its stamps, or a flag against one.
  [[nodiscard]] bool may_miss(const Finding& finding) const;
};

/// It matters whichever devices are selected, as a journal may hold a flag against any.
bool bears_on_all_devices(const Finding& finding);
/// The time in which a loss or a blind spot may hide a stamp.
Interval<MeshTime> hidden_by(const Finding& finding);

/// From the earliest to the latest instant by which a stamp can be selected.
std::optional<Interval<MeshTime>> reach_of(const Answer& answer);
/// The hull of that for those of an entry's stamps and trails that are `is_dated`.
std::optional<Interval<MeshTime>> dated_span(const Entry& entry, bool astray);

}  // namespace meshtime::inquiry
