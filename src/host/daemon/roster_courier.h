// Spreads rosters over the gateways' cable. That carries alarms past a fall, and the roster that checks them
// must get there too. The device does not go by it: each side of a fall keeps its own voters and era. No I/O.
#pragma once

#include "device/log/cable.h"
#include "device/roster/spreader.h"

namespace meshtime {

/// It speaks as a device does on the air, with all gateways in touch for neighbours.
class RosterCourier {
 public:
  RosterCourier(RosterPtr roster, std::uint64_t seed, Uptime now) : spreader_(std::move(roster), seed, now) {}

  /// Takes untrusted bulletins, and passes over those of other kinds.
  void take(const Bulletin& bulletin, Uptime now);
  [[nodiscard]] bool is_due(Uptime now) const { return now >= spreader_.next_timer(); }
  /// `held` is the device's. Returns what to send.
  std::vector<Bulletin> run(const Roster& held, const std::vector<DeviceId>& in_touch, Uptime now);
  /// `held`, or the newest that follows from it.
  [[nodiscard]] const RosterPtr& newest(const RosterPtr& held) const;
  /// Other branches that the mine's present key has signed.
  [[nodiscard]] std::vector<RosterPtr> rivals() const;

 private:
  Spreader spreader_;
  std::vector<DeviceId> in_touch_;
};

}  // namespace meshtime
