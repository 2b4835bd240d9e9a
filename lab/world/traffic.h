// Where all the vehicles are at one instant.
#pragma once

#include <vector>

#include "lab/world/mine.h"

namespace meshtime::lab {

/// Finds those in a reach without looking at the rest, so a question for each vehicle costs no square.
class Traffic {
 public:
  /// The mine must be planned up to `at`.
  Traffic(const Mine& mine, Nanos at);

  [[nodiscard]] Place place_of(DeviceNumber vehicle) const { return places_[vehicle - first_]; }
  /// By number.
  [[nodiscard]] std::vector<DeviceNumber> vehicles_in(const Reach& reach) const;

 private:
  DeviceNumber first_;
  std::vector<Place> places_;
  std::vector<std::pair<std::uint32_t, DeviceNumber>> by_tunnel_;
};

}  // namespace meshtime::lab
