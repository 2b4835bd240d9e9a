// When a device's records had a way to get beyond a fall.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>

#include "lab/check/rows.h"
#include "lab/describe/fall_gauge.h"

namespace meshtime::lab {

/// A device has a way out while it works, and working fixed devices join it to a gateway that has its cable,
/// or reach further than one fall. The mine and the outcome must outlive this.
class WaysOut {
 public:
  WaysOut(const Mine& mine, const check::Outcome& outcome);

  /// The first instant from `from` on at which the device had a way that lasted for `check::kClearAfter`.
  std::optional<Nanos> first(DeviceNumber device, Nanos from);
  /// Whether the mine has any, while nothing is amiss.
  bool exist();

 private:
  struct Spell {
    Nanos from = 0;
    Nanos to = kForever;
  };
  using Spells = std::vector<std::vector<Spell>>;  ///< By device.

  void add(Spells& spells, DeviceNumber device, Nanos from_ns, std::optional<Nanos> to_ns);
  static bool within(const Spells& spells, DeviceNumber device, Nanos at);
  bool open(DeviceNumber device, Nanos at);
  bool search(DeviceNumber device, Nanos at);

  const Mine* mine_;
  FallGauge gauge_;
  Nanos end_;
  Spells useless_;
  Spells unplugged_;
  std::set<Nanos> changes_{kForever};
  std::map<std::pair<DeviceNumber, Nanos>, bool> known_;  ///< For fixed devices, by the next change.
};

}  // namespace meshtime::lab
