// What a device can tell an operator about its timekeeping.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/base/answer.h"
#include "common/base/neighbour_report.h"

namespace meshtime {

/// Half-widths that the device will keep within for some time, even if no frame arrives again. That of the
/// group holds while it stays in the group. Neither survives a fault in its own clock.
struct Forecast {
  Nanos after = 0;
  std::optional<Nanos> half_width;
  std::optional<Nanos> group_half_width;
};

struct KeeperReport {
  Answer answer;
  std::optional<BoundTerms> terms;
  std::vector<DeviceId> datum;  ///< The members of the group's datum.
  std::optional<double> depth;  ///< Roughly the hops to the datum, by second-best paths.
  std::size_t support = 0;      ///< Voters known to back the group.
  std::uint32_t seating = 0;
  std::uint32_t seats_heard = 0;               ///< Those voters, one bit for each seat.
  std::optional<std::int64_t> votes_to_spare;  ///< How many more can be lost. Negative without a quorum.
  std::optional<Nanos> lease_left;
  std::optional<Nanos> reason_lasts;  ///< About how long the answer's reason will, if that is known.
  double line_slew_ppm = 0;           ///< How fast the whole group is being slewed to true time.
  double rate_ppm = 0;                ///< The mesh clock's rate against the counter.
  Nanos slew_left = 0;                ///< The correction that the mesh clock still owes.
  bool voter = false;
  bool lone_feed = false;  ///< Its own feed is live, but no second one in reach agrees with it.
  bool too_thin = false;   ///< Too few fixed neighbours to keep a tight bound beside one silent liar.
  Nanos beacon_period = 0;
  std::vector<NeighbourReport> neighbours;
  std::vector<Forecast> forecast;
  /// When a neighbour last contradicted its clock with no other there to bear it out. Either could be broken,
  /// so it fell silent, once its forecasts had run out.
  std::optional<Counter> clock_disputed_at;
  bool unsurveyed = false;    ///< As `Neighbourhood::lacks_a_survey`.
  bool roster_lost = false;   ///< It has been in a later era or seating than its roster's.
  bool time_unsaved = false;  ///< Neither its own disk nor one nearby can save the time.
  bool feed_shared = false;   ///< Two feeds in reach, its own included, name one source.
};

}  // namespace meshtime
