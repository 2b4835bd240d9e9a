// What an archive has of each log, as a gateway tells it to the mine.
#pragma once

#include "archive/volume.h"
#include "device/log/archive_tally.h"

namespace meshtime::archive {

/// It goes by the segments' lists, and reads only the entries that still want receipts, so the first answer
/// costs little at any age. Not thread-safe.
class Holdings {
 public:
  /// Moves on to a later snapshot, and returns where anything has arrived. Absent if the archive has done
  /// more than grow, so that earlier answers may no longer hold.
  std::optional<Places> follow(SnapshotPtr now);
  /// The places in `reread` are read afresh, and come with their signatures.
  LogHolding holding(const LogId& log, RangeSet::Range reread = {});
  [[nodiscard]] std::size_t logs_remembered() const { return logs_.size(); }

 private:
  struct Known {
    RangeSet settled;
    RangeSet retired;
    ArchiveTally rest;
  };

  SnapshotPtr snapshot_;
  Cursor cursor_;
  std::string edition_;
  std::map<LogId, Known> logs_;  ///< Only those of which it has an entry, as anybody may name a log.
};

}  // namespace meshtime::archive
