#include "host/os/host_clock.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <fstream>
#include <limits>
#include <string>
#include <utility>

#include "common/base/random.h"
#include "common/base/wide.h"

namespace meshtime {
namespace {

/// Programs are frozen for longer than this around a suspend, even by the raw clock.
constexpr Nanos kQuickestSuspend = kMillisecond;

std::uint64_t boot_id() {
  std::uint64_t id = 0;
  const auto absorb = [&id](const char* path) {
    std::ifstream file(path);
    for (char next = 0; file.get(next);) id = mix(id + static_cast<std::uint8_t>(next));
  };
  absorb("/proc/sys/kernel/random/boot_id");
  if (id != 0) absorb("/proc/self/timens_offsets");
  return id;
}

/// A host with no calendar chip cannot time a suspend, and nor can a PC if it is under a second. Then no
/// clock shows it. One that failed may have stopped the clocks too.
std::uint64_t count_suspends() {
  static const std::array<int, 2> files{open("/sys/power/suspend_stats/success", O_RDONLY | O_CLOEXEC),
                                        open("/sys/power/suspend_stats/fail", O_RDONLY | O_CLOEXEC)};
  std::uint64_t count = 0;
  for (const int file : files) {
    std::array<char, 24> digits{};
    if (file >= 0 && pread(file, digits.data(), digits.size() - 1, 0) > 0)
      count += std::strtoull(digits.data(), nullptr, 10);
  }
  return count;
}

}  // namespace

Interval<Nanos> time_asleep() {
  constexpr int kTries = 8;
  Interval<Nanos> asleep{std::numeric_limits<Nanos>::min(), std::numeric_limits<Nanos>::max()};
  for (int i = 0; i < kTries; ++i) {
    const Nanos before = read_clock(CLOCK_MONOTONIC);
    const Nanos boot = read_clock(CLOCK_BOOTTIME);
    const Nanos after = read_clock(CLOCK_MONOTONIC);
    asleep = {std::max(asleep.earliest, boot - after), std::min(asleep.latest, boot - before)};
  }
  return asleep;
}

Nanos wall_offset() {
  // Coarse clocks move only at a tick, so between ticks their difference is exact.
  for (;;) {
    const Nanos before = read_clock(CLOCK_MONOTONIC_COARSE);
    const Nanos wall = read_clock(CLOCK_REALTIME_COARSE);
    if (read_clock(CLOCK_MONOTONIC_COARSE) == before) return wall - before;
  }
}

Nanos raw_clock_step() {
  constexpr int kSteps = 16;
  Nanos least = std::numeric_limits<Nanos>::max();
  Nanos last = read_clock(CLOCK_MONOTONIC_RAW);
  std::int64_t readings = 0;
  for (int steps = 0; steps < kSteps; ++readings) {
    const Nanos now = read_clock(CLOCK_MONOTONIC_RAW);
    if (now == last) continue;
    least = std::min(least, now - std::exchange(last, now));
    ++steps;
  }
  return readings > 2 * std::int64_t{kSteps} ? least : 0;
}

std::uint64_t host_id(Nanos raw) {
  static std::atomic<std::uint64_t> boot = 0;
  static std::atomic<Nanos> wall_at_boot = 0;
  thread_local struct {
    Nanos read_at;
    std::uint64_t id;
  } last{};
  if (raw < last.read_at || raw - last.read_at >= kQuickestSuspend) {
    // A fork or `setns` can lead into another time namespace, where the wall clock has another offset.
    if (const Nanos wall = wall_offset(); wall != wall_at_boot || boot == 0) {
      boot = boot_id();
      wall_at_boot = wall;
    }
    const std::uint64_t known = boot;
    last = {raw, known == 0 ? 0 : known + count_suspends()};
  }
  return last.id;
}

std::uint64_t unbroken_name(std::uint64_t host, const HostCounter& counter) {
  // It is measured to well under this. At worst, one that is measured astride a step gets a new name.
  const Nanos steps = divide_down(counter.slept + kQuickestSuspend / 2, kQuickestSuspend);
  return host == 0 ? 0 : mix(host) + static_cast<std::uint64_t>(steps);
}

HostCounter HostCounter::start() {
  const Nanos wall = wall_offset();
  const Nanos slept = time_asleep().latest;
  return {.origin = read_clock(CLOCK_MONOTONIC_RAW), .slept = slept, .wall = wall};
}

bool HostCounter::unbroken() const {
  // A tick between these two reads only sends this call the slower way.
  if (read_clock(CLOCK_REALTIME_COARSE) - read_clock(CLOCK_MONOTONIC_COARSE) == wall) return true;
  return time_asleep().earliest <= slept;
}

bool HostCounter::refresh() {
  const Nanos present = wall_offset();
  if (present != wall && time_asleep().earliest > slept) return false;
  wall = present;
  return true;
}

}  // namespace meshtime
