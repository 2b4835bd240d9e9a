// The world as it really went in a run, rebuilt from the histories of its hosts.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "lab/check/rows.h"
#include "lab/run/partitions.h"
#include "lab/world/director.h"

namespace meshtime::lab::processes {

/// A host that was down, and a process that was stopped from outside, count as `kill` events, and a host
/// that stood still as a `pause`.
class Replay {
 public:
  /// The histories have all been opened. The mine must outlive it.
  Replay(Mine& mine, std::span<const History> hosts, Nanos end);

  [[nodiscard]] const Director& director() const { return director_; }
  /// In order of their starts, with the devices that each chose.
  [[nodiscard]] const std::vector<Event>& events() const { return events_; }
  [[nodiscard]] const std::vector<Partition>& partitions() const { return partitions_; }
  /// It as a `cut` with no place, whose devices are those that may have lost a link.
  [[nodiscard]] check::Event describe(const Partition& partition) const;
  [[nodiscard]] check::Observation observe(const entry::Seen& seen) const;
  /// The sum over devices of the seconds for which they ran in a span.
  [[nodiscard]] double device_seconds(Nanos from, Nanos to) const;

 private:
  struct Era {
    std::vector<std::uint32_t> components;
    std::size_t running = 0;
  };

  void add_cues(std::span<const History> hosts, Nanos end);
  void add_outages(std::span<const History> hosts, Nanos end);
  void add_outage(Nanos from, Nanos to, std::vector<DeviceNumber> devices);
  void find_eras(Nanos end);

  Mine* mine_;
  Director director_;
  std::vector<Event> events_;
  std::vector<Partition> partitions_;
  std::vector<HostIndex> homes_;
  std::map<Nanos, Era> eras_;  ///< By start.
};

}  // namespace meshtime::lab::processes
