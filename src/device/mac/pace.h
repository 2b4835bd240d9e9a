// How fast the protocol runs in a mine. Every device works this out alike from the roster.
#pragma once

#include <cstdint>

#include "device/wire/beacon.h"

namespace meshtime {

struct Pace {
  static constexpr std::int64_t kAlertCells = 4;  ///< Divides `cell_gap`.
  static constexpr std::int64_t kEncores = 3;     ///< In a round. See `Encores`.

  explicit Pace(const MineRules& rules);

  /// How long a device's links must bear its clock out, after a fault in it.
  [[nodiscard]] Nanos probation() const { return 2 * silence; }
  /// For how long a vehicle whose turns are thinned out is awaited and served, unheard. That is five of them.
  [[nodiscard]] Nanos thinned_patience() const { return 16 * period; }
  /// The same after its greeting, which it does not repeat until then.
  [[nodiscard]] Nanos thinned_greeting() const { return 13 * period; }

  Nanos slot = 0;  ///< Room for one beacon.
  std::int64_t slots = 0;
  Nanos period = 0;  ///< Between a device's beacons.
  Nanos cell_gap =
      0;             ///< Between the instants at which a device listens for messages. It divides the period.
  Nanos notice = 0;  ///< From handing a frame to the radio until it leaves, at the least.
  /// A timed frame that is dropped goes again, up to this many times in all and this far apart.
  std::int64_t attempts = 1;
  Nanos attempt_gap = 0;
  /// From a turn to its first encore, and on to each next one. 0 on a radio that has no air to spare for
  /// them.
  Nanos encore_gap = 0;
  Nanos lateness = 0;     ///< How long a frame that was queued is waited for.
  Nanos retuning = 0;     ///< Between listening for a frame to begin on one channel, and on another.
  Nanos answer_time = 0;  ///< From the arrival of a piece until its answer has arrived too.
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
