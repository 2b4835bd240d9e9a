// Reads the logs on a disk with no device running: its own, and its copies of its neighbours'.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/disk.h"
#include "device/record/checkpoint.h"
#include "device/record/entry.h"
#include "device/record/receipt.h"

namespace meshtime {

/// Any ordered map of a device's rows. It may throw std::runtime_error for a range that holds a damaged row.
using DiskView = std::function<std::vector<Row>(const KeyRange&)>;

/// The self-contained record of a stamp, unverified. Absent if the id is malformed or the record is not
/// whole.
std::optional<Bytes> find_record(const DiskView& disk, std::string_view id);

struct LogSpan {
  LogId log;
  Seq first = 0;  ///< The lowest place on this disk,
  Seq end = 0;    ///< and one more than the highest. A holder of copies may lack places between them.
};

/// Every log that has an entry or receipt on the disk, in order. Takes two reads for each.
std::vector<LogSpan> list_logs(const DiskView& disk);

/// Any of these may be empty. Nothing that they are given has been verified.
struct LogVisitor {
  /// Called twice for one place if its issuer forked the log.
  std::function<void(const Entry&)> on_entry;
  std::function<void(const Receipt&)> on_receipt;
  /// A row that cannot be decoded, or an entry whose evidence is missing.
  std::function<void(const LogId&, Seq, const std::string& problem)> on_damage;
};

/// Visits a span in order of place, in constant memory. To resume a walk, or to take it in steps, narrow the
/// span.
void walk_log(const DiskView& disk, const LogSpan& span, const LogVisitor& visitor);

/// Visits the disk's checkpoints: the latest that it has of each log, its own and its neighbours'.
void walk_checkpoints(const DiskView& disk, const std::function<void(const Checkpoint&)>& visit);

/// Visits the id of every stamp whose record is whole on the disk.
void walk_stamp_ids(const DiskView& disk, const std::function<void(const StampId&)>& visit);

}  // namespace meshtime
