#include "lab/run/lag_watch.h"

#include <fmt/core.h>

#include <algorithm>

namespace meshtime::lab::processes {

void LagWatch::look() {
  const Nanos now = board_->now();
  behind_ = lockstep_.behind(devices_, now);
  most_behind_ = std::max(most_behind_, behind_);
  if (behind_ < kSecond) return;
  last_behind_ = now;
  spell_ = {spell_ ? spell_->from : now - behind_, now};
  const DeviceNumber last =
      std::ranges::min(devices_, {}, [&](DeviceNumber each) { return lockstep_.limit_by(each, now, now); });
  // It may itself be held back by a device of another host.
  const Nanos reached = lockstep_.limit_by(last, now, now);
  if (lockstep_.reachable(last, reached, now) < reached) return;
  ++blame_[last].looks;
  blame_[last].awaiting += board_->promise(last).held_until > now ? 1 : 0;
}

std::string LagWatch::now_behind() {
  const std::map<DeviceNumber, Blame> blame = std::exchange(blame_, {});
  if (behind_ < kSecond) return {};
  std::string text = fmt::format("; the devices are {} s behind", behind_ / kSecond);
  if (blame.empty()) return text;
  Blame all;
  for (const auto& [device, each] : blame) all = {all.looks + each.looks, all.awaiting + each.awaiting};
  const auto worst = std::ranges::max_element(blame, {}, [](const auto& each) { return each.second.looks; });
  return text + fmt::format(", held up here {} times ({} by the network; {} by device {})", all.looks,
                            all.awaiting, worst->second.looks, worst->first);
}

std::string LagWatch::ever_behind(HostIndex host) const {
  if (last_behind_ == 0) return {};
  return fmt::format("until {} s the devices of host {} were up to {} s behind, and clients waited for them",
                     last_behind_ / kSecond, host, most_behind_ / kSecond);
}

}  // namespace meshtime::lab::processes
