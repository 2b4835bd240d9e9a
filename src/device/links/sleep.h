// When a device on a battery has its receiver on: for its neighbours' beacons, for the shared windows, and
// now and then for a whole round, to find devices that keep another time.
#pragma once

#include <vector>

#include "device/links/windows.h"

namespace meshtime {

using ListeningPlan = std::vector<Interval<Counter>>;

class Sleep {
 public:
  Sleep(const MineRules& rules, Counter now, std::uint64_t seed);

  /// Call once a round. A device is `placed` once it has a depth in a group.
  void review(const Contacts& contacts, const Windows& windows, bool placed, Counter now);
  /// Its own time has jumped, so its neighbours' may too.
  void unsettle(Counter now) { unsettled_ = now; }
  /// True if that is longer than was planned.
  bool stay_awake(Counter until);
  /// The same for the log, which may also cut its own wish short. True if the plan changes.
  bool listen_for_records(Counter until, Counter now);
  /// What it tells its neighbours. It stays awake for a few rounds after it first says so.
  [[nodiscard]] bool sleeps() const { return sleeps_; }

  /// Ends with a window that never closes, in case no plan follows in time.
  [[nodiscard]] ListeningPlan plan(const Contacts& contacts, const Windows& windows, const RoundClock& clock,
                                   Counter speaks_at, Counter now) const;

 private:
  void scan_within(std::int64_t rounds, Counter now);

  Pace pace_;
  Random random_;
  bool sleeps_ = false;
  Counter awake_until_;
  Counter unsettled_;
  Counter calm_at_;
  Counter records_until_;
  Counter calls_likely_until_;
  Counter scanned_;
  double scan_share_ = 1;            ///< Scatters the gaps between scans, so that neighbours take turns.
  std::size_t most_neighbours_ = 0;  ///< Falls by one a day.
  Counter most_seen_;
};

}  // namespace meshtime
