#include "lab/run/lag_watch.h"

#include <fmt/core.h>

namespace meshtime::lab::processes {
namespace {

// Spans of host time.
constexpr Nanos kLookAlone = 100 * kMillisecond;
constexpr Nanos kLookAmongHosts = 5 * kMillisecond;
/// The devices of one host run no further than this ahead of those of a host that is behind.
constexpr Nanos kHostsApart = 25 * kMillisecond;

}  // namespace

void LagWatch::look(Peers* peers) {
  const Nanos apart = board_->true_span(kHostsApart);
  if (peers != nullptr) board_->pace().held_to = peers->slowest() + apart;
  if (host_now() < next_look_) return;
  next_look_ = host_now() + (peers != nullptr && lockstep_.in_force() ? kLookAmongHosts : kLookAlone);
  const Nanos now = board_->now();
  behind_ = lockstep_.behind(devices_, now);
  most_behind_ = std::max(most_behind_, behind_);
  if (behind_ >= kSecond) last_behind_ = now;
  const bool late = behind_ > apart;
  if (peers != nullptr && (std::exchange(told_behind_, late) || late))
    peers->tell_behind(late ? now - behind_ : kForever);
}

std::string LagWatch::now_behind() const {
  return behind_ < kSecond ? "" : fmt::format("; the devices are {} s behind", behind_ / kSecond);
}

std::string LagWatch::ever_behind(HostIndex host) const {
  if (last_behind_ == 0) return {};
  return fmt::format("until {} s the devices of host {} were up to {} s behind, and clients waited for them",
                     last_behind_ / kSecond, host, most_behind_ / kSecond);
}

}  // namespace meshtime::lab::processes
