// Between TAI, on which every answer is given, and UTC, which people and hosts use, by `leap_list`.
#pragma once

#include <string>

#include "common/base/time.h"

namespace meshtime {

/// False past the end of the list. The conversions then assume no further leap second, so they may be whole
/// seconds out, and their result must not be called UTC.
bool utc_is_known(Nanos tai_ns);
/// Says that the list has expired, or when it will, and what to do about it.
std::string leap_list_advice();

/// TAI for a POSIX time (CLOCK_REALTIME). Before 1972 the offset is taken as 10 s.
Nanos tai_from_posix(Nanos posix_ns);

/// POSIX time for TAI. An inserted leap second repeats 23:59:59, as Linux does.
Nanos posix_from_tai(Nanos tai_ns);

/// Bounds on the POSIX time of any instant in a span of TAI, even one that holds a leap second.
Interval<Nanos> posix_bounds(Interval<Nanos> tai_ns);

/// As in `2027-01-04T22:48:18.123456789Z`. A leap second is shown as second 60. The `Z` is left off
/// unless `utc_is_known`.
std::string format_utc(Nanos tai_ns);

}  // namespace meshtime
