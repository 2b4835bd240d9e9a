// The host's clocks, and how its raw monotonic clock becomes a device's counter.
#pragma once

#include <cstdint>
#include <ctime>
#include <optional>

#include "common/base/time.h"

namespace meshtime {

/// CLOCK_MONOTONIC. It schedules wake-ups and timeouts, and never enters a bound.
using HostTime = Instant<struct HostScale>;

constexpr Nanos to_nanos(const timespec& time) { return time.tv_sec * kSecond + time.tv_nsec; }

inline Nanos read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return to_nanos(time);
}

inline HostTime host_now() { return {read_clock(CLOCK_MONOTONIC)}; }

/// CLOCK_REALTIME less CLOCK_MONOTONIC, exactly. Slewing leaves it alone; a step or a suspend changes it.
Nanos wall_offset();

/// How long the host has been suspended in all, as [least, most].
Interval<Nanos> time_asleep();

/// The raw clock's step, if it is so coarse that most readings repeat the last; otherwise 0.
Nanos raw_clock_step();

/// Names this run of the kernel, up to its next suspend, and this process's time namespace: equal ids mean
/// that the monotonic clocks are the same, and have not stopped. Zero if it cannot be told. `raw` is a
/// reading of CLOCK_MONOTONIC_RAW that was just taken.
std::uint64_t host_id(Nanos raw = read_clock(CLOCK_MONOTONIC_RAW));

/// A counter that is CLOCK_MONOTONIC_RAW less an origin. Plain data, shared with readers of the page.
struct HostCounter {
  Nanos origin = 0;
  Nanos slept = 0;  ///< An upper bound on CLOCK_BOOTTIME less CLOCK_MONOTONIC, at the origin.
  Nanos wall = 0;   ///< A value of `wall_offset` under which the host is known not to have slept since.

  /// A counter that reads zero now.
  static HostCounter start();

  [[nodiscard]] Counter now() const { return {read_clock(CLOCK_MONOTONIC_RAW) - origin}; }
  /// False once the host has timed a suspend, which stops the raw clock. Call it after `now`.
  [[nodiscard]] bool unbroken() const;
  /// The same, and it brings `wall` up to date, which keeps `unbroken` quick after the host's clock is set.
  bool refresh();
};

/// `host` is from `host_id`. The kernel does not count every sleep, such as a hibernation, so the name also
/// covers how long it has slept.
std::uint64_t unbroken_name(std::uint64_t host, const HostCounter& counter);

}  // namespace meshtime
