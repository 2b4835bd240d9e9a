// The state of a device's log, for an operator.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/ids.h"
#include "common/base/time.h"

namespace meshtime {

struct LogReport {
  std::uint64_t entries = 0;          ///< Entries of stamps signed since this start.
  std::uint64_t short_of_copies = 0;  ///< Own entries that fewer than two neighbours have signed for.
  std::uint64_t copy_bytes = 0;       ///< Held for neighbours.
  std::uint64_t restored = 0;         ///< Own entries fetched back from neighbours since this start.
  bool head_confirmed = false;        ///< Neighbours have been asked for the head of the log.
  bool restoring = false;
  std::string disk_error;  ///< Why the disk is not sound: it is full, failing, stalled or unreadable.
  std::uint64_t own_bytes = 0;
  std::uint64_t short_of_far_copy = 0;    ///< Own entries that are waiting to be copied far away.
  std::uint64_t issued_short = 0;         ///< Stamps issued with fewer than three copies since this start.
  std::uint64_t in_doubt = 0;             ///< Stamps whose clients were told that they are in doubt.
  std::vector<DeviceId> full_neighbours;  ///< In reach, and had no room when they were last asked.
  std::uint64_t declined = 0;             ///< Others' entries turned away for lack of room.
  bool declining = false;                 ///< One was in the last minute.
  std::uint64_t scrub_passes = 0;         ///< Times that the whole disk has been read since this start.
  std::uint64_t damaged = 0;              ///< Entries found damaged or missing, and not yet repaired.
  std::uint64_t repaired = 0;
  std::uint64_t overdue_copies = 0;  ///< Own entries that have been short of copies for two minutes.
  std::uint64_t exposed = 0;         ///< Own entries of stamps that are not known to be beyond a fall,
  Nanos exposed_for = 0;             ///< and the age of the oldest.
  /// If it were cut off, how soon it would begin to refuse stamps or copies, at the last hour's rates.
  std::optional<Nanos> room_lasts;
  std::optional<Nanos> drains_in;  ///< A long backlog of its own, if that shrinks.
};

}  // namespace meshtime
