#include "host/linux/foreign_clock.h"

#include <spdlog/spdlog.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <cerrno>
#include <limits>

#include "host/os/host_clock.h"

namespace meshtime {
namespace {

constexpr std::int64_t kCardSlewPpb = 500 * kPpm;

Descriptor step_alarm() {
  Descriptor timer(timerfd_create(CLOCK_REALTIME, TFD_NONBLOCK | TFD_CLOEXEC));
  const itimerspec never{.it_value = {.tv_sec = std::numeric_limits<time_t>::max()}};
  if (!timer ||
      timerfd_settime(timer.get(), TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET, &never, nullptr) != 0) {
    throw_errno("cannot watch the host's clock");
  }
  return timer;
}

/// The kernel's FD_TO_CLOCKID.
clockid_t clock_of(const Descriptor& card) {
  return static_cast<clockid_t>(~static_cast<unsigned>(card.get()) << 3U | 3U);
}

}  // namespace

ForeignClock::ForeignClock(std::int64_t slew_ppb)
    : descriptor_(step_alarm()),
      clock_(CLOCK_REALTIME),
      wall_offset_(wall_offset()),
      history_(read_pair(clock_), slew_ppb) {
  if (!history_.last().declared_ppb)
    spdlog::warn(
        "adjtimex may not be read here, or PPS steers the clock, so bounds will be several times wider");
}

ForeignClock::ForeignClock(Descriptor card)
    : descriptor_(std::move(card)),
      clock_(clock_of(descriptor_)),
      history_(read_pair(clock_), kCardSlewPpb) {}

const ClockPair& ForeignClock::sample() {
  const ClockPair pair = read_pair(clock_);
  const bool was_steady = history_.steady_since(pair.raw.earliest);
  if (!history_.add(pair, stepped()) && was_steady) {
    spdlog::warn("{}, so its timestamps go unused for a minute, and bounds will be wider",
                 clock_ == CLOCK_REALTIME ? "the host's clock is being slewed by more than host_slew_ppm"
                                          : "something is steering the network card's clock");
  }
  return history_.last();
}

bool ForeignClock::stepped() {
  if (clock_ != CLOCK_REALTIME) return false;
  // The offset shows a step at once, and the timer shows one that has been undone since.
  const Nanos offset = wall_offset();
  std::uint64_t expirations = 0;
  const bool cancelled = read(descriptor_.get(), &expirations, sizeof expirations) < 0 && errno == ECANCELED;
  return std::exchange(wall_offset_, offset) != offset || cancelled;
}

}  // namespace meshtime
