// The leap second table: between TAI, on which every answer is given, and UTC, which people and hosts use.
#pragma once

#include <optional>
#include <string>

#include "common/base/time.h"

namespace meshtime {

/// The POSIX time until which the table is known to be complete: 28 June 2026. A leap second that is added
/// later makes every later conversion a second out.
inline constexpr Nanos kLeapTableExpiry = 1'782'604'800 * kSecond;

/// TAI for a POSIX time (CLOCK_REALTIME). Before 1972 the offset is taken as 10 s.
Nanos tai_from_posix(Nanos posix_ns);

/// POSIX time for TAI. An inserted leap second repeats 23:59:59, as Linux does.
Nanos posix_from_tai(Nanos tai_ns);

/// Bounds on the POSIX time of any instant in a span of TAI, even one that holds a leap second.
Interval<Nanos> posix_bounds(Interval<Nanos> tai_ns);

/// As in `2027-01-04T22:48:18.123456789Z`. A leap second is shown as second 60.
std::string format_utc(Nanos tai_ns);

}  // namespace meshtime
