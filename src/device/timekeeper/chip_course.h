// How a calendar with a crystal of its own runs against the counter, and what a blackout then leaves of an
// undertaking. journal/time/blackouts-on-two-crystals.md has the argument.
#pragma once

#include <optional>

#include "device/groups/lease/undertaking.h"

namespace meshtime {

/// A chip that is trimmed makes up for its crystal in steps, of up to 256 cycles.
inline constexpr Nanos kTrimStep = 8 * kMillisecond;

/// The latest end of a pledge that is made by `now`, under a narrow undertaking that was made then. Once that
/// is stale, pledges are a round shorter.
Counter last_pledge_ends(Counter made, Counter now, const MineRules& rules);

/// The chip less the counter is within `zero` at `at`, and gains `ppb` from then on. That is no assumption:
/// a voter checks it before each vote, and writes another when the chip leaves it.
struct ChipCourse {
  std::optional<Counter> at;  ///< Absent once this start can no longer check it.
  Interval<CalendarTime> zero;
  std::int64_t ppb = 0;
  std::uint32_t edition = 0;  ///< Of the host's note of its other chips. It is not stored.

  /// What the chip gains by that reading.
  [[nodiscard]] Nanos gain_by(Counter reading) const {
    return scale_down(reading - at.value_or(reading), ppb, kSecond);
  }
  /// The undertaking as it stands against the chip, and so against a counter that takes over from that.
  /// Instants have been placed `early` by so much, and the chip may be `misread` by so much.
  [[nodiscard]] Undertaking carry(Undertaking undertaking, Nanos early, Nanos misread, Counter now,
                                  const MineRules& rules) const;
};

/// Measures the chip's gain. A wrong measure costs only writes and width.
class ChipRate {
 public:
  explicit ChipRate(const Ratings& ratings) : most_ppb_(2 * ratings.offset_ppb) {}

  void note(Interval<CalendarTime> zero, Counter now);
  [[nodiscard]] std::int64_t ppb() const;

 private:
  std::int64_t most_ppb_;
  std::optional<Interval<CalendarTime>> last_;
  Counter last_at_;
  Nanos gained_ = 0;
  Nanos span_ = 0;
};

}  // namespace meshtime
