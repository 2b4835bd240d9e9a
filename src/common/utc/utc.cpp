#include "common/utc/utc.h"

#include <fmt/format.h>

#include <array>
#include <chrono>

namespace meshtime {
namespace {

constexpr std::int64_t kOffsetIn1972 = 10;
constexpr std::int64_t kSecondsInDay = 86'400;

/// The POSIX second that follows each inserted leap second, from the IERS list. The last was in 2016.
constexpr std::array<std::int64_t, 27> kAfterLeap = {
    78796800,  94694400,  126230400, 157766400, 189302400,  220924800,  252460800,  283996800,  315532800,
    362793600, 394329600, 425865600, 489024000, 567993600,  631152000,  662688000,  709948800,  741484800,
    773020800, 820454400, 867715200, 915148800, 1136073600, 1230768000, 1341100800, 1435708800, 1483228800};

struct UtcSecond {
  std::int64_t posix = 0;
  bool leap = false;
};

UtcSecond utc_second(std::int64_t tai_second) {
  std::int64_t posix = tai_second - kOffsetIn1972;
  for (const std::int64_t after : kAfterLeap) {
    if (posix < after) break;
    if (--posix < after) return {posix, true};
  }
  return {posix, false};
}

Nanos within_second(Nanos ns) { return (ns % kSecond + kSecond) % kSecond; }

}  // namespace

Nanos tai_from_posix(Nanos posix_ns) {
  const auto leaps = std::upper_bound(kAfterLeap.begin(), kAfterLeap.end(), divide_down(posix_ns, kSecond)) -
                     kAfterLeap.begin();
  return posix_ns + (kOffsetIn1972 + leaps) * kSecond;
}

Nanos posix_from_tai(Nanos tai_ns) {
  return utc_second(divide_down(tai_ns, kSecond)).posix * kSecond + within_second(tai_ns);
}

Interval<Nanos> posix_bounds(Interval<Nanos> tai_ns) {
  const Interval<Nanos> posix{posix_from_tai(tai_ns.earliest), posix_from_tai(tai_ns.latest)};
  const Nanos repeated = tai_ns.width() - posix.width();
  return {posix.earliest - repeated, posix.latest + repeated};
}

std::string format_utc(Nanos tai_ns) {
  const UtcSecond utc = utc_second(divide_down(tai_ns, kSecond));
  const std::int64_t day = divide_down(utc.posix, kSecondsInDay);
  const std::int64_t second = utc.posix - day * kSecondsInDay;
  const std::chrono::year_month_day date{std::chrono::sys_days{std::chrono::days{day}}};
  return fmt::format("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}.{:09}Z", int{date.year()}, unsigned{date.month()},
                     unsigned{date.day()}, second / 3600, second / 60 % 60, utc.leap ? 60 : second % 60,
                     within_second(tai_ns));
}

}  // namespace meshtime
