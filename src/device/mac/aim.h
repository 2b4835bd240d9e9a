// Finds the next moment at which a neighbour listens.
#pragma once

#include "device/mac/report.h"
#include "device/mac/schedule.h"

namespace meshtime {

/// After this many frames in a row with no answer, what is known of a neighbour is in doubt.
constexpr int kFailuresToDoubt = 6;

/// When a frame can go.
struct Chance {
  Uptime at = Uptime::never();
  std::uint8_t channel = 0;
  Waiting waits_for = Waiting::nothing;
};

class Aim {
 public:
  Aim(const MacContext& context, const NeighbourTable& table, const Schedule& schedule)
      : context_(context), table_(table), schedule_(schedule) {}

  /// The time between the neighbour's cells.
  [[nodiscard]] Nanos cell_gap(const Station& station, Uptime at) const;
  /// How much sooner than its cell a frame must leave.
  [[nodiscard]] Nanos guess_delay(const Station& station) const;
  /// The neighbour's first cell that leaves both devices free of beacons for `length`. This device may try
  /// only one in each `window`, drawn by lot.
  [[nodiscard]] Chance next_cell(const Station& station, Uptime from, Nanos length, double window) const;
  /// The same for a receiver that always listens.
  [[nodiscard]] Chance next_moment(Uptime from, Nanos length, double window, bool minds_beacons) const;
  /// This device's own next cell for all.
  [[nodiscard]] Chance next_cell_for_all(Uptime from, Nanos length, bool has_body) const;

 private:
  /// How far into its cell the next call starts.
  [[nodiscard]] Nanos place_in_cell(const Station& station) const;
  /// The first moment from `from` on that lies in a step which this device has drawn.
  [[nodiscard]] Uptime next_drawn(Uptime from, Nanos step, double one_in) const;

  const MacContext& context_;
  const NeighbourTable& table_;
  const Schedule& schedule_;
};

}  // namespace meshtime
