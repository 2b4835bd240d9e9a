// What a voter saves in place of each vote: bounds on all that it will grant until it saves others.
#pragma once

#include <optional>

#include "device/bounds/footing.h"

namespace meshtime {

/// A disk that fails does not stop the votes that keep within it. So after a restart, the voter must assume
/// that it voted up to the last moment, or to its end.
struct Undertaking {
  /// How long votes go on with no write. A blackout's margin grows for as long, and then closes.
  static constexpr Nanos kLasts = 600 * kSecond;

  /// Every granted time, less true time, is within `offset`, widened by `spread_ppb` from `at` on.
  struct AgainstTruth {
    Interval<Nanos> offset;
    TrueTime at;
    std::int64_t spread_ppb = 0;
  };

  GroupId group = 0;
  bool settled = false;     ///< No pledge to another group still mattered.
  bool unanchored = false;  ///< No anchor is admitted under any of them.
  /// Every granted time is within `bounds` at `at`, moving on at `ppb` and widened by `spread_ppb`. The
  /// instant is absent if no calendar has carried it into this start.
  std::optional<Counter> at;
  Interval<MeshTime> bounds;
  std::int64_t ppb = 0;
  std::int64_t spread_ppb = 0;
  std::optional<AgainstTruth> truth;
  /// Mesh time is no later than this when the last lease ends. Absent if the voter had no bounds on it.
  std::optional<MeshTime> over_by;
  /// A narrower spread that holds too, with a chip's straying counted in. See `ChipCourse`.
  std::optional<std::int64_t> narrow_ppb;

  /// With room for a course like this one to go on for minutes. `tracking` says that it follows live feeds.
  static Undertaking around(const Band& course, const Bearing* truth, bool tracking, const Ratings& ratings);

  [[nodiscard]] std::optional<Band> by_counter(Interval<Counter> span) const;
  /// For a span that begins `now`, or an instant before.
  [[nodiscard]] std::optional<Band> by_truth(Interval<Counter> span, const Bearing* true_time,
                                             Counter now) const;
  [[nodiscard]] bool covers(const Band& course, const Bearing* true_time) const;
};

}  // namespace meshtime
