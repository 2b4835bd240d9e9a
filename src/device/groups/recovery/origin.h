// The time that a device would found a group on. It is never one device's word.
#pragma once

#include <optional>

#include "device/groups/situation.h"

namespace meshtime {

/// A device that gives a time saves its recall at each multiple of this.
inline constexpr Nanos kRecallGap = 30 * kSecond;
/// A disk that takes longer than this over it is an old one.
inline constexpr Nanos kLongestWrite = 15 * kSecond;

/// What a device last knew of mesh time, for after a blackout.
struct Recall {
  /// Where it stood in its group.
  struct Place {
    std::int64_t distance = kUnknownDistance;
    std::int64_t slot = 0;
    std::int64_t neighbours = 0;  ///< `AirState::most_neighbours`.
  };

  /// Its guess, if that is still good to a few milliseconds.
  [[nodiscard]] std::optional<Trend> fine_course(Counter now) const;

  std::optional<Counter> at;  ///< Absent if no calendar has carried it into this start.
  Interval<MeshTime> bounds;
  MeshTime guess;
  std::int64_t ppb = 0;
  std::optional<Nanos> past_truth;            ///< How far the guess was ahead of true time.
  GroupId group = 0;                          ///< The leased group that it followed, or 0.
  std::optional<std::int64_t> predicted_ppb;  ///< Its say in the ensemble, once that is fixed.
  Seam seam{};
  std::optional<Place> place;
};

/// What a device has to go by besides groups and feeds.
struct Memory {
  Counter started;  ///< Or when its counter was last found broken.
  /// The calendar when the counter read 0, unless that has broken.
  std::optional<CalendarTime> calendar_zero;
  std::optional<Recall> recall;             ///< In this era.
  std::optional<double> natural_ppb;        ///< The last good measure of mesh time's rate.
  std::optional<Interval<TrueTime>> truth;  ///< Its bounds now, though they be too rough to steer by.
  Nanos ceiling_doubt =
      0;  ///< How far an earlier release's disk may have put the ceiling past its last time.
};

/// Fills in `opinion` and `origin`. The situation must have its groups, its truth and its ceiling.
void choose_origin(Situation& situation, const Memory& memory);
/// The rate of each oscillator in reach, this one among them, against this one.
std::vector<double> rates_in_reach(const Neighbourhood& neighbourhood, Counter now);
/// Their mean.
double local_rate_ppb(const Neighbourhood& neighbourhood, Counter now);
/// Mesh time is an average of oscillators, or true time. Any other rate was measured over bad links.
bool plausible_rate(double ppb, const Ratings& ratings);

}  // namespace meshtime
