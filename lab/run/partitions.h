// When the real network parted hosts that were both running.
#pragma once

#include <span>
#include <vector>

#include "lab/run/history.h"

namespace meshtime::lab::processes {

/// Pairs of hosts that lost touch at about one time, and were in touch again at about one time.
struct Partition {
  Nanos from = 0;
  Nanos to = 0;
  std::vector<std::pair<HostIndex, HostIndex>> pairs;  ///< Sorted, and each with the lower number first.

  [[nodiscard]] bool parts(HostIndex a, HostIndex b) const;
};

/// A silence counts only while nothing else explains it: neither host was down, paused or too busy. One that
/// goes one way parts both, as a link needs both directions. The histories have all been opened.
std::vector<Partition> find_partitions(std::span<const History> hosts, Nanos end);

/// The sum of its lapses while it was up and not paused.
Nanos time_too_busy(const History& host);

}  // namespace meshtime::lab::processes
