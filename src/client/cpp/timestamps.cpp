#include "client/cpp/timestamps.h"

#include <algorithm>

#include "client/cpp/carry.h"
#include "common/base/error.h"
#include "device/bounds/windows.h"

namespace meshtime::client {
namespace {

// No process outlasts a boot of its host, so only a suspend breaks the raw clock.
std::uint64_t run_of(const Timestamps::Start& start) { return unbroken_name(1, {.slept = start.slept}); }

}  // namespace

Nanos WallSteps::place(Nanos timestamp, HostTime now, Nanos offset) {
  // A clock that is set back gives the same readings twice, for as long as the first could still be dated.
  if (offset != offset_) since_ = std::max(since_, now) + std::clamp<Nanos>(offset_ - offset, 0, kHistory);
  offset_ = offset;
  if (timestamp - offset < since_.ns) {
    throw std::runtime_error(
        "that timestamp of CLOCK_REALTIME may be from before the clock was last set, or before this client "
        "was opened. The monotonic clocks have no such limit");
  }
  return timestamp - offset;
}

Interval<RawTime> Timestamps::on_raw_clock(clockid_t clock, Nanos timestamp) {
  if (clock == CLOCK_MONOTONIC_RAW) return {{timestamp}, {timestamp}};
  Interval<Nanos> monotonic{timestamp, timestamp};
  if (clock == CLOCK_REALTIME) {
    const Nanos offset = wall_offset();
    monotonic.earliest = monotonic.latest = wall_.place(timestamp, host_now(), offset);
  } else if (clock == CLOCK_BOOTTIME) {
    const Interval<Nanos> asleep = time_asleep();
    monotonic = {timestamp - asleep.latest, timestamp - asleep.earliest};
  } else if (clock != CLOCK_MONOTONIC) {
    throw BadInput(
        "the clock must be CLOCK_MONOTONIC_RAW, CLOCK_MONOTONIC, CLOCK_BOOTTIME or CLOCK_REALTIME");
  }
  const ClockPair pair = read_pair(CLOCK_MONOTONIC);
  if (!steered_) {
    steered_.emplace(pair, kKernelSlewPpb);
  } else if (!steered_->add(pair, false)) {
    throw std::runtime_error("the host's clock has been slewed faster than Linux allows");
  }
  return steered_->locate(monotonic.earliest).hull(steered_->locate(monotonic.latest));
}

void Timestamps::note(Start start) {
  constexpr std::size_t kMostNoted = 16;
  const std::lock_guard lock(mutex_);
  if (std::ranges::find(noted_, start.boot, &Start::boot) != noted_.end()) return;
  if (noted_.size() == kMostNoted) noted_.pop_front();
  noted_.push_back(start);
}

CounterBase Timestamps::base_of(BootId boot) {
  const std::lock_guard lock(mutex_);
  const auto start = std::ranges::find(noted_, boot, &Start::boot);
  if (start == noted_.end()) return {};
  return {run_of(*start), start->origin};
}

Span Timestamps::place(clockid_t clock, Nanos timestamp, Nanos error, Start present) {
  if (error < 0 || error > 60 * kSecond) throw BadInput("a timestamp's error must be from 0 to 60 s");
  if (timestamp < 0 || timestamp > Nanos{1} << 62U)
    throw BadInput("no clock of this host gave that timestamp");
  note(present);
  const std::lock_guard lock(mutex_);
  if (present.origin > latest_.origin) {
    earlier_ = latest_;
    earlier_seen_ = latest_seen_;
  }
  // A new era has a new boot and the same origin.
  if (present.origin >= latest_.origin || latest_.boot == 0) {
    latest_ = present;
    latest_seen_ = raw_now();
  }
  Interval<RawTime> raw = on_raw_clock(clock, timestamp).widened(error + drift(error, kAnyCounterPpb));
  raw.latest = std::min(raw.latest, raw_now());
  if (raw.width() < 0) throw BadInput("that timestamp is in the future: is it of another clock?");
  const Start& start = raw.earliest.ns >= present.origin ? present : earlier_;
  if (start.boot == 0 || raw.earliest.ns < start.origin)
    throw std::runtime_error("that timestamp is from before the daemon started, or is of another clock");
  if (clock == CLOCK_BOOTTIME && time_asleep().earliest > start.slept)
    throw std::runtime_error("that timestamp of CLOCK_BOOTTIME is from before the host was last suspended");
  if (run_of(start) != run_of(present) && raw.latest > earlier_seen_) {
    throw std::runtime_error(
        "that timestamp is from before the daemon started, and may be from before or after the host was "
        "suspended");
  }
  return {{{raw.earliest.ns - start.origin}, {raw.latest.ns - start.origin}}, start.boot};
}

}  // namespace meshtime::client
