// Who hears each frame, with the fixed links worked out once.
#pragma once

#include <span>
#include <vector>

#include "lab/world/mine.h"

namespace meshtime::lab {

/// Changes only between epochs. The mine must outlive it.
class Airwaves {
 public:
  explicit Airwaves(const Mine& mine);

  /// Gets ready for an epoch in which no cut starts or ends. True if `contacts` may have changed.
  bool prepare(Nanos from, Nanos until);
  /// Call it when the mine has been given other cuts.
  void forget_cuts() { fixed_until_ = 0; }

  /// As `Mine::signals_from`. The result may live in `scratch`.
  [[nodiscard]] std::span<const Link> links_from(DeviceNumber device, Nanos at,
                                                 std::vector<Link>& scratch) const;
  /// For each device, all that its frames may reach at some instant of the epoch, and a few more.
  /// A vehicle's first is the nearest fixed device.
  [[nodiscard]] const std::vector<std::vector<DeviceNumber>>& contacts() const { return contacts_; }

 private:
  void meet_vehicles(Nanos from, Nanos until);

  const Mine& mine_;
  Nanos fixed_until_ = 0;
  Nanos met_until_ = 0;
  std::vector<Reach> reaches_;  ///< Of the fixed devices.
  std::vector<std::vector<Link>> fixed_links_;
  std::vector<std::vector<DeviceNumber>> contacts_;  ///< Fixed devices, then vehicles.
};

}  // namespace meshtime::lab
