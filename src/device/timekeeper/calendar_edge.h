// Where the calendar's ticks fall on the counter. A calendar of whole seconds then times a blackout to a
// millisecond.
#pragma once

#include <optional>

#include "common/base/ratings.h"
#include "common/base/time.h"

namespace meshtime {

class CalendarEdge {
 public:
  /// Each `zero` is a reading of the calendar less the counter's.
  CalendarEdge(const Ratings& ratings, Nanos tick, CalendarTime zero, Counter now);

  /// A reading that is rounded down to the tick.
  void read(CalendarTime zero, Counter now);
  /// One that is at most `lag` behind, from a host that finds the edge itself.
  void take(CalendarTime zero, Nanos lag, Counter now);
  /// The next reading owes nothing to earlier ones, as the counter may have broken since.
  void start_afresh(Counter now);
  /// Call on each timer. It stops asking a host that gives no readings.
  void on_timer(Counter now) { next_ = next_ <= now ? Counter::never() : next_; }

  /// What the calendar would read, were it not rounded, less the counter: as of the last reading,
  [[nodiscard]] Interval<CalendarTime> zero() const { return zero_; }
  /// and now.
  [[nodiscard]] Interval<CalendarTime> zero(Counter now) const {
    return zero_.widened(drift(now - read_at_, parting_ppb_));
  }
  /// How far outside `zero` later ones will be, if the two clocks keep step.
  [[nodiscard]] Nanos scatter() const;
  [[nodiscard]] Counter read_at() const { return read_at_; }
  /// When it wants a reading.
  [[nodiscard]] Counter next_reading() const { return next_; }
  /// Whether the next tick will narrow it much.
  [[nodiscard]] bool searching() const;

 private:
  void aim(CalendarTime zero, Counter now);

  Nanos tick_;
  std::int64_t parting_ppb_;
  Interval<CalendarTime> zero_;
  CalendarTime last_;  ///< The last reading.
  Counter read_at_;
  std::optional<Counter> found_;  ///< When a tick last came between two readings that were close together.
  Counter next_ = Counter::never();
};

}  // namespace meshtime
