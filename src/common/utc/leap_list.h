// The list of leap seconds, which alone connects TAI with UTC.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "common/base/time.h"

namespace meshtime {

struct LeapList {
  /// From this POSIX second on, TAI is ahead by `offset_s`.
  struct Step {
    std::int64_t posix_s = 0;
    std::int64_t offset_s = 0;
    friend bool operator==(const Step&, const Step&) = default;
  };

  std::vector<Step> steps;  ///< In order, from 1972.
  Nanos expires = 0;        ///< The POSIX time from which it may lack a leap second.
};

const LeapList& built_in_leap_list();

/// Takes the IERS format, as in tzdata's leap-seconds.list. Absent if the text is cut short or damaged,
/// contradicts the built-in list, or is no newer.
std::optional<LeapList> parse_newer_leap_list(std::string_view text);

/// The newest of the built-in list, tzdata's, and the file that MESHTIME_LEAP_LIST names. A change to a file
/// is seen within a second.
const LeapList& leap_list();

/// From now on a thread of its own reads the files, so that no caller waits for a disk that has stalled.
void read_leap_lists_in_background();

}  // namespace meshtime
