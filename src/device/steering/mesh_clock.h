// The mesh clock: set once, and from then on only slewed.
#pragma once

#include <deque>
#include <limits>
#include <optional>

#include "common/base/outlook.h"
#include "common/base/ratings.h"
#include "device/bounds/windows.h"
#include "device/steering/estimator.h"

namespace meshtime {

/// How far above its slowest rated speed a counter is proven to run, and how far below its fastest.
struct Headroom {
  std::int64_t above_ppb = 0;
  std::int64_t below_ppb = 0;
};

/// A turn comes this long after it is decided, so that readers of the last outlook never see a rate that is
/// no longer in force.
inline constexpr Nanos kTurnDelay = 20 * kMillisecond;

/// Rates against the counter.
struct RateRange {
  double least_ppb = -std::numeric_limits<double>::infinity();
  double most_ppb = std::numeric_limits<double>::infinity();
};

class MeshClock {
 public:
  explicit MeshClock(const Ratings& ratings);

  [[nodiscard]] bool is_set() const { return !segments_.empty(); }
  void set(Counter now, MeshTime time, double ppb);
  /// For later turns. A counter that is not at the end of its rating leaves that much more to slew by.
  void allow(Headroom headroom) { headroom_ = headroom; }
  /// Turns the clock towards `target`, as fast as the slew limit and `safe` let it. Neither this nor
  /// `keep_to` does anything while a turn is yet to come.
  void steer(Counter now, Counter meet_at, MeshTime target, RateRange safe = {});
  /// Turns it only if its rate is not safe.
  void keep_to(RateRange safe, Counter now);
  /// For a driver that publishes outlooks. A turn that is later than `published`, and too near `now` to be
  /// published first, is put off. Returns the last turn.
  Counter defer_turn(Counter published, Counter now);
  /// For a counter that has broken its ratings, which is as good as a restart: what it showed was never
  /// justified.
  void unset() { segments_.clear(); }

  /// Absent before the clock was set, or more than `kHistory` ago.
  [[nodiscard]] std::optional<MeshTime> at(Counter counter) const;
  [[nodiscard]] double rate_ppb() const;
  /// Fills in the clock's rays from the outlook's base.
  void describe(Outlook& outlook) const;

 private:
  struct Segment {
    Counter start;
    Ray ray;
  };
  [[nodiscard]] std::int64_t gain_for(double ppb) const;
  void turn_to(std::int64_t gain, Counter now);

  std::int64_t limit_ppb_;
  std::int64_t needed_ppb_;  ///< To keep up with any mean of sound oscillators.
  Headroom headroom_;
  std::deque<Segment> segments_;
};

}  // namespace meshtime
