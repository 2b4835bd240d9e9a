// Spreads the roster over the gateways' cable. That carries alarms and reports past a fall, and the roster
// that explains them must get there too. No I/O.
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
  /// The updates that the device should be offered, for each branch that it lacks.
  std::vector<Bytes> take_news(const Roster& held, Uptime now);
  /// Other branches that the mine's present key has signed.
  [[nodiscard]] std::vector<RosterPtr> rivals() const;

 private:
  Spreader spreader_;
  std::vector<DeviceId> in_touch_;
  std::vector<Digest> offered_;
  Uptime offer_again_at_;
};

}  // namespace meshtime
