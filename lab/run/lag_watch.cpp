#include "lab/run/lag_watch.h"

#include <fmt/core.h>

namespace meshtime::lab::processes {

void LagWatch::look() {
  const Nanos now = board_->now();
  behind_ = lockstep_.behind(devices_, now);
  most_behind_ = std::max(most_behind_, behind_);
  if (behind_ >= kSecond) last_behind_ = now;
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
