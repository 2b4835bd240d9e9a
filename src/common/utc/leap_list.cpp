#include "common/utc/leap_list.h"

#include <sstream>

namespace meshtime {

LeapTableLimits check_leap_table(std::string_view list) {
  constexpr std::int64_t kSecondsFrom1900To1970 = 2'208'988'800;
  constexpr std::int64_t kLastSecond = 9'000'000'000;
  LeapTableLimits limits;
  Nanos expires = 0;
  bool any_leap = false;
  std::istringstream lines{std::string(list)};
  for (std::string line; std::getline(lines, line);) {
    const bool expiry = line.starts_with("#@");
    std::istringstream words(line.substr(expiry ? 2 : 0));
    std::int64_t since_1900 = 0;
    if (!(words >> since_1900) || since_1900 < kSecondsFrom1900To1970 || since_1900 > kLastSecond) continue;
    const Nanos posix = (since_1900 - kSecondsFrom1900To1970) * kSecond;
    if (expiry) expires = posix;
    if (std::int64_t offset_s = 0; !expiry && words >> offset_s) {
      any_leap = true;
      if (!limits.wrong_from && (tai_from_posix(posix) - posix) / kSecond != offset_s)
        limits.wrong_from = posix;
    }
  }
  if (any_leap) limits.expires = std::max(limits.expires, expires);
  return limits;
}

}  // namespace meshtime
