// What an archive has of each log, as a gateway tells it to the mine.
#pragma once

#include "archive/volume.h"
#include "device/log/archive_tally.h"

namespace meshtime::archive {

/// It goes by the segments' lists, and reads only what is new, so an answer costs little at any age. Not
/// thread-safe.
class Holdings {
 public:
  /// Moves on to a later snapshot, and returns where anything has arrived. Absent if the archive has done
  /// more than grow, so that earlier answers may no longer hold.
  std::optional<Places> follow(SnapshotPtr now);
  /// The places in `reread` are read afresh, and come with their signatures.
  LogHolding holding(const LogId& log, RangeSet::Range reread = {});
  [[nodiscard]] std::size_t logs_remembered() const { return logs_.size(); }

 private:
  SnapshotPtr snapshot_;
  Cursor cursor_;
  std::string edition_;
  /// Only those of which it has an entry, as anybody may name a log. Here `held` is apart from `retired`.
  std::map<LogId, LogHolding> logs_;
};

}  // namespace meshtime::archive
