#include "client/cpp/sleep.h"

#include <thread>

#include "common/base/error.h"
#include "host/os/host_clock.h"

namespace meshtime::client {
namespace {

/// More than the kernel's timer slack and a usual wake-up.
constexpr Nanos kSpin = 200 * kMicrosecond;
/// A lost bound is noticed within this.
constexpr Nanos kLongestNap = 100 * kMillisecond;
constexpr Nanos kYear = kSecond * 86'400 * 366;

}  // namespace

std::optional<Interval<MeshTime>> Dial::bounds(const Answer& answer) const {
  if (!group) return answer.interval;
  return *group == answer.group || *group == answer.group.high ? answer.group_interval : std::nullopt;
}

MeshTime Dial::read(const Answer& answer) const {
  if (const auto interval = bounds(answer)) return group ? interval->middle() : answer.time.value();
  if (group && answer.reason != Reason::daemon_silent)
    throw std::runtime_error("the device is not in that group");
  throw std::runtime_error("unsynchronized: " + std::string(describe(answer.reason)));
}

std::optional<Answer> sleep_until(const TimeSource& now, const Dial& dial, MeshTime target, Nanos timeout) {
  const HostTime deadline = host_now() + timeout;
  Answer answer = now();
  for (const EraId era = answer.era;; answer = now()) {
    const MeshTime time = dial.read(answer);
    if (answer.era != era) throw std::runtime_error(kNewEra);
    if (time >= target) return answer;
    const Nanos left = std::min(target, time + kYear) - time;
    if (left <= kSpin) continue;
    const Nanos patience = deadline - host_now();
    if (patience <= 0) return std::nullopt;
    // The clock that times the nap may be slewed to run slow by almost a quarter.
    const Nanos nap = std::min({(left - kSpin / 2) / 4 * 3, kLongestNap, patience});
    std::this_thread::sleep_for(std::chrono::nanoseconds(nap));
  }
}

MeshTime Ticks::after(MeshTime time) const {
  if (period < kMicrosecond || period > kYear) throw BadInput("the period must be from 1 us to a year");
  const Nanos offset = phase % period;
  return {(divide_down(time.ns - offset, period) + 1) * period + offset};
}

}  // namespace meshtime::client
