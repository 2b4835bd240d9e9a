// What the mine's shape allows in a round: which parts hold a quorum, and whom two sound neighbours reach.
#pragma once

#include <set>

#include "lab/check/index.h"

namespace meshtime::check {

/// Which parts of the mine hold a quorum of running voters in one round.
class Quorums {
 public:
  Quorums(const Index& index, const Round& round);

  /// By the voters of the answer's era. True if the run does not say who they are.
  [[nodiscard]] bool held_by_part_of(const Observation& seen) const;

 private:
  std::map<std::uint32_t, std::set<std::uint32_t>> parts_by_era_;
};

/// By device: whether it is in the largest set of sound fixed devices that grows from two neighbours by
/// adding each device with two neighbours in it. It stays within one part of the mine. All false if that set
/// has no quorum.
std::vector<bool> well_linked(const Index& index, const Round& round);

/// Whether, since the mine was last tight, so many voters have restarted that the rest are no quorum.
bool wide_since_a_blackout(const Index& index, Nanos at);

/// Whether three sound neighbours knew the time before any restart, and never stopped.
bool three_kept_the_time(const Index& index);

/// Whether restarts left neither calendars, nor feeds that the mine's time had been tied to, nor those three.
/// Only a new era is then sure to give the mine a time again.
bool time_was_lost(const Index& index);

}  // namespace meshtime::check
