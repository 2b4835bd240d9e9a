// Turns one device's beacons into bytes, leaving out what their receivers can work out from earlier ones.
#pragma once

#include <span>

#include "device/wire/beacon.h"

namespace meshtime {

class BeaconWriter {
 public:
  /// A beacon is written in full for a neighbour that has opened none of this many.
  static constexpr std::uint64_t kRemembered = 24;

  explicit BeaconWriter(const BeaconFormat& format) : format_(format) {}

  /// Drops echoes from the end of `beacon` until it fits one frame. If fewer than three would be left, it
  /// keeps them all and takes several frames.
  Bytes seal(Beacon& beacon, const Scheme& scheme);

 private:
  /// The beacons that the receivers of these echoes may be holding. Empty if one may hold none.
  [[nodiscard]] std::span<const Reference> held_for(std::span<const Echo> echoes) const;

  BeaconFormat format_;
  std::vector<Reference> written_;  ///< Oldest first.
};

}  // namespace meshtime
