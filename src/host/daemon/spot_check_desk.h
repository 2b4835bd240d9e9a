// Connects a gateway's spot checks to its device.
#pragma once

#include "device/node/device.h"
#include "host/monitor/spot_checks.h"
#include "host/os/entropy.h"

namespace meshtime {

class SpotCheckDesk {
 public:
  /// Call on each of the device's timers, before its output is taken.
  void run(Device& device, Counter now) {
    if (checks_.should_look(now.ns) && !device.gateways_in_touch().empty()) {
      if (const auto report = device.mine_report(now))
        checks_.look(*report, device.roster(), device.number(), now.ns);
    }
    checks_.run([&](std::span<const Errand> errands) { return device.ask(client_, errands, now); }, now.ns);
  }
  void apply(MineReport& report) const { checks_.set_aside_hearsay(report); }

 private:
  monitor::SpotChecks checks_{random_word};
  std::uint64_t client_ = random_word();
};

}  // namespace meshtime
