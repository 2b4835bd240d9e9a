#include "common/utc/utc.h"

#include <fmt/format.h>

#include <chrono>

#include "common/utc/leap_list.h"

namespace meshtime {
namespace {

constexpr std::int64_t kOffsetIn1972 = 10;
constexpr std::int64_t kSecondsInDay = 86'400;

struct UtcSecond {
  std::int64_t posix = 0;
  bool leap = false;
};

UtcSecond utc_second(std::int64_t tai_second) {
  std::int64_t offset_s = kOffsetIn1972;
  for (const LeapList::Step& step : leap_list().steps) {
    if (tai_second - step.offset_s >= step.posix_s) {
      offset_s = step.offset_s;
    } else if (tai_second - offset_s == step.posix_s) {
      return {step.posix_s - 1, true};
    }
  }
  return {tai_second - offset_s, false};
}

Nanos within_second(Nanos ns) { return (ns % kSecond + kSecond) % kSecond; }

}  // namespace

bool utc_is_known(Nanos tai_ns) {
  const LeapList& list = leap_list();
  return tai_ns < list.expires + list.steps.back().offset_s * kSecond;
}

std::string leap_list_advice() {
  return fmt::format("UTC is not known from {}, where this host's list of leap seconds ends. Update tzdata",
                     format_utc(tai_from_posix(leap_list().expires)).substr(0, 10));
}

Nanos tai_from_posix(Nanos posix_ns) {
  std::int64_t offset_s = kOffsetIn1972;
  for (const LeapList::Step& step : leap_list().steps) {
    if (posix_ns >= step.posix_s * kSecond) offset_s = step.offset_s;
  }
  return posix_ns + offset_s * kSecond;
}

Nanos posix_from_tai(Nanos tai_ns) {
  return utc_second(divide_down(tai_ns, kSecond)).posix * kSecond + within_second(tai_ns);
}

Interval<Nanos> posix_bounds(Interval<Nanos> tai_ns) {
  const Interval<Nanos> posix{posix_from_tai(tai_ns.earliest), posix_from_tai(tai_ns.latest)};
  const Nanos repeated = std::max<Nanos>(tai_ns.width() - posix.width(), 0);
  return {posix.earliest - repeated, posix.latest + repeated};
}

std::string format_utc(Nanos tai_ns) {
  const UtcSecond utc = utc_second(divide_down(tai_ns, kSecond));
  const std::int64_t day = divide_down(utc.posix, kSecondsInDay);
  const std::int64_t second = utc.posix - day * kSecondsInDay;
  const std::chrono::year_month_day date{std::chrono::sys_days{std::chrono::days{day}}};
  return fmt::format("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}.{:09}{}", int{date.year()}, unsigned{date.month()},
                     unsigned{date.day()}, second / 3600, second / 60 % 60, utc.leap ? 60 : second % 60,
                     within_second(tai_ns), utc_is_known(tai_ns) ? "Z" : "");
}

}  // namespace meshtime
