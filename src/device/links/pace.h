// How fast the protocol runs in a mine. Every device works this out alike from the roster.
#pragma once

#include <cstdint>

#include "device/wire/beacon.h"

namespace meshtime {

struct Pace {
  explicit Pace(const MineRules& rules);

  /// How long a device's links must bear its clock out, after a fault in it.
  [[nodiscard]] Nanos probation() const { return 2 * silence; }

  Nanos slot = 0;  ///< Room for one beacon.
  std::int64_t slots = 0;
  Nanos period = 0;      ///< Between a device's beacons.
  Nanos window_gap = 0;  ///< Between the windows in which sleeping devices listen. It divides the period.
  Nanos lateness = 0;    ///< How long a beacon is waited for.
  Nanos linger = 0;      ///< How long the next frame of a train is waited for. One may be lost.
  /// By how many turns a claim is older than it need be. Where shocks are small, frames on both sides of the
  /// instant take out more jitter than the age adds.
  std::int64_t claim_lag = 0;
  BeaconFormat format;
  bool cramped = false;  ///< A frame has no room for lines beside two groups' claims.
  bool slow = false;  ///< Rounds are more than a second apart, so nothing should wait a round that need not.
  /// A slot has room for a second beacon, which is passed on if both fit in this many bytes. Else 0.
  std::size_t envelope_bytes = 0;
  Nanos silence = 0;  ///< A neighbour, datum or feed that is quiet for this long is taken to be gone.
};

}  // namespace meshtime
