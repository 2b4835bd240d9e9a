// What a newer list of leap seconds, such as the host's, says of the built-in table.
#pragma once

#include <optional>
#include <string_view>

#include "common/utc/utc.h"

namespace meshtime {

/// Both are POSIX times.
struct LeapTableLimits {
  Nanos expires = kLeapTableExpiry;
  std::optional<Nanos> wrong_from;  ///< A leap second that the table lacks.
};

/// Takes the IERS format, as in tzdata's leap-seconds.list. Lines that it cannot read are ignored.
LeapTableLimits check_leap_table(std::string_view list);

}  // namespace meshtime
