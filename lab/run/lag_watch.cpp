#include "lab/run/lag_watch.h"

#include <fmt/core.h>

namespace meshtime::lab::processes {

void LagWatch::look() {
  const Nanos now = board_->now();
  behind_ = lockstep_.behind(devices_, now);
  most_behind_ = std::max(most_behind_, behind_);
  last_share_ += ((board_->pace().is_last ? 1 : 0) - last_share_) / 100;
  if (behind_ >= kSecond) last_behind_ = now;
}

std::string LagWatch::now_behind() const {
  if (behind_ < kSecond) return {};
  const std::string blame =
      fmt::format(", and another host is slower {:.0f}% of the time", 100 * (1 - last_share_));
  return fmt::format("; the devices are {} s behind{}", behind_ / kSecond, last_share_ < 1 ? blame : "");
}

std::string LagWatch::ever_behind(HostIndex host) const {
  if (last_behind_ == 0) return {};
  return fmt::format("until {} s the devices of host {} were up to {} s behind, and clients waited for them",
                     last_behind_ / kSecond, host, most_behind_ / kSecond);
}

}  // namespace meshtime::lab::processes
