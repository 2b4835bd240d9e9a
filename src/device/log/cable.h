// What a gateway asks of its archive: to take some records, and to say what it then has.
#pragma once

#include <map>
#include <vector>

#include "common/base/disk.h"
#include "device/log/store/range_set.h"
#include "device/net/cable_message.h"
#include "device/record/disk_reader.h"
#include "device/record/layout.h"

namespace meshtime {

/// What a disk or an archive has of one log.
struct LogHolding {
  LogId log;
  RangeSet held;          ///< Whole and durable.
  RangeSet thin;          ///< Those of an archive's entries of stamps that fewer than two receipts date.
  std::vector<Row> rows;  ///< Only in answer to `ArchiveBatch::fetch`.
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

/// Works out a `LogHolding` from an archive's entries and receipts, given in any order.
class ArchiveTally {
 public:
  void add_entry(Seq seq) { held_.add({seq, seq + 1}); }
  /// One that does not date its entry may stand in for a first one that its holder still has.
  void add_receipt(const Receipt& receipt) {
    const Seq seq = receipt.seq;
    const DeviceId holder = receipt.holder;
    if (!receipt.reading.age && receipt.version > 1) return;
    if (witnessed_.contains(seq) || first_witness_.try_emplace(seq, holder).first->second == holder) return;
    first_witness_.erase(seq);
    witnessed_.add({seq, seq + 1});
  }
  /// For an archive that keeps every row, and checks none.
  LogHolding add(const ArchiveBatch& batch) {
    for (const Row& row : batch.rows) {
      const auto place = parse_place(row.key);
      if (place && place->kind == RowPlace::Kind::entry) add_entry(place->seq);
      if (const auto receipt =
              place && place->kind == RowPlace::Kind::receipt ? decode_receipt(row.value) : std::nullopt)
        add_receipt(*receipt);
    }
    return holding(batch.log);
  }
  /// Returns what was known of the span.
  RangeSet forget(RangeSet::Range span) {
    RangeSet had = held_ & RangeSet(span.first, span.end);
    held_.remove(span);
    witnessed_.remove(span);
    first_witness_.erase(first_witness_.lower_bound(span.first), first_witness_.lower_bound(span.end));
    return had;
  }
  [[nodiscard]] LogHolding holding(const LogId& log) const {
    return {log, held_, log.stream == Stream::stamps ? held_ - witnessed_ : RangeSet()};
  }

 private:
  RangeSet held_;
  RangeSet witnessed_;
  std::map<Seq, DeviceId> first_witness_;
};

}  // namespace meshtime
