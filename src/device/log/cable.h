// What a gateway asks of its archive: to take some records, and to say what it then has.
#pragma once

#include <vector>

#include "common/base/disk.h"
#include "device/log/store/packed_entry.h"
#include "device/log/store/thinness.h"
#include "device/net/cable_message.h"
#include "device/record/disk_reader.h"
#include "device/record/layout.h"

namespace meshtime {

/// What a disk or an archive has of one log.
struct LogHolding {
  LogId log;
  RangeSet held;                   ///< Whole and durable.
  Thinness thin;                   ///< Of an archive's entries of stamps.
  std::vector<Row> rows;           ///< Only in answer to `ArchiveBatch::fetch`.
  EntrySignatures signatures;      ///< Only of `ArchiveBatch::recheck`.
  RangeSet retired;                ///< Those of `held` that an archive has given up, as others hold them.
  bool retired_confirmed = false;  ///< Those others have lately shown so, and devices may erase them.
};

struct ArchiveBatch {
  std::uint64_t token = 0;
  LogId log;
  /// Entries, their evidence and receipts, and a checkpoint, laid out as on a device's disk. There may be
  /// none. The archive must take only those that are soundly signed.
  std::vector<Row> rows;
  /// These may be erased on the answer, so they must be read from the archive itself, and not from memory.
  RangeSet::Range recheck;

  // With either of these it brings no rows, and the archive is read for another gateway.
  /// The answer is about the next log that the archive may have. If there is none, it is about this one.
  bool next = false;
  RangeSet::Range fetch;  ///< The answer is that of `fetch_from`.

  [[nodiscard]] bool is_for_another() const { return next || fetch.first < fetch.end; }
};

/// The rows of as many of the first places of `batch.fetch` as suit one message. It passes over those that
/// cannot be read, or fit in none. Not in the firmware.
LogHolding fetch_from(const DiskView& archive, const ArchiveBatch& batch, const Scheme& scheme);

}  // namespace meshtime
