// What a logbook says apart from its rows: the run, its events, and when the host was up.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "lab/run/logbook.h"

namespace meshtime::lab::processes {

/// One start of a host's conductor.
struct Shift {
  Nanos from = 0;
  Nanos to = 0;  ///< The last instant that it logged.
  entry::Tally tally;
};

/// A span in which a device's process was gone for a cause outside the scenario.
struct Outage {
  entry::Lost lost;
  Nanos to = kForever;
};

struct Gap {
  Nanos from = 0;
  Nanos to = kForever;
};

struct History {
  std::filesystem::path folder;
  std::size_t sound_bytes = 0;
  std::optional<entry::Opened> opened;  ///< The latest. Absent if the mine never started.
  std::vector<Shift> shifts;
  std::vector<Cue> decided;
  std::vector<Cue> shared;
  std::vector<Outage> outages;
  std::vector<Gap> pauses;
  std::vector<Gap> lapses;
  std::vector<Gap> behind;  ///< In order, and apart.
  Nanos slowest_sync = 0;   ///< Zero unless the disk was slow.
  Nanos latest_frames = 0;  ///< The most that frames were handed over late, on average between two tallies.
  std::vector<std::pair<HostIndex, Gap>> silences;  ///< Of other hosts.
  std::optional<entry::Closed> closed;              ///< Of the last shift.

  [[nodiscard]] bool was_behind(Nanos at) const;
  /// Why the host, and not its devices, may be to blame for a late stamp. Empty if it kept up throughout.
  [[nodiscard]] std::string why_untimed() const;

  /// A folder with no logbook has an empty history. Throws BadInput.
  static History read(const std::filesystem::path& folder);
};

}  // namespace meshtime::lab::processes
