// The gateways that a device has overheard in a crowd, and may call. Anybody can make these up.
#pragma once

#include <algorithm>
#include <vector>

#include "common/base/deadline.h"
#include "common/base/ids.h"

namespace meshtime {

class Earshot {
 public:
  static constexpr Nanos kRemembered = 3'600 * kSecond;  // A sleeper hears others only in its scans.
  static constexpr Nanos kLeftAlone = 300 * kSecond;

  void hear(DeviceId gateway, Uptime now) {
    auto known = std::ranges::find(heard_, gateway, &Heard::device);
    if (known == heard_.end()) {
      if (heard_.size() == kMost) heard_.erase(std::ranges::min_element(heard_, {}, &Heard::until));
      known = heard_.insert(heard_.end(), {gateway, now});
    }
    if (now >= known->ignored_until) known->until = now + kRemembered;
  }
  /// It cannot be called. It must be heard again, and not soon, as the link may work only one way.
  void give_up(DeviceId gateway, Uptime now) {
    for (Heard& each : heard_) {
      if (each.device == gateway) each = {gateway, now + kLeftAlone, now};
    }
  }
  [[nodiscard]] bool has(DeviceId gateway, Uptime now) const {
    return std::ranges::any_of(heard_,
                               [&](const Heard& each) { return each.device == gateway && now < each.until; });
  }

 private:
  static constexpr std::size_t kMost = 4;

  struct Heard {
    DeviceId device = 0;
    Uptime ignored_until;
    Uptime until;
  };
  std::vector<Heard> heard_;
};

}  // namespace meshtime
