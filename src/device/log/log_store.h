// The logs on this device's disk, its own and its copies, with an index of them in memory.
#pragma once

#include <functional>
#include <map>

#include "device/log/context.h"
#include "device/log/log_state.h"

namespace meshtime {

class LogStore {
 public:
  static constexpr std::size_t kMaxLogs = 4096;
  static constexpr std::size_t kMaxLogsPerIssuer = 256;

  /// `seq` is the first place in the span that has a row, or the span's end. With no `stored` there, it is
  /// damaged.
  using Loaded = std::function<void(Seq seq, std::optional<StoredEntry> stored)>;

  LogStore(Context& context, CopyLimits limits) : context_(context), limits_(limits) {}

  /// Reads the index. No copy may be taken and no stamp logged until `loaded`.
  void open(std::function<void()> done);
  [[nodiscard]] bool loaded() const { return loaded_; }

  /// Stores an entry with whichever of its blobs the block lacks, and with `more`, all or nothing. The
  /// device's own entries are written again until they stay. A `fork` goes beside the entry already in its
  /// place.
  void put(const PackedEntry& entry, bool fork, std::vector<Row> more, DiskQueue::Done done);
  void load(const LogId& log, RangeSet::Range span, Check check, Loaded done);
  /// Keeps a verified checkpoint, if it is the largest so far of a log that is here.
  void keep(const Checkpoint& checkpoint);
  /// Of these places, those that should be here are not whole. True if there are any.
  bool mark_damaged(const LogId& log, RangeSet::Range places);
  /// An archive has these entries.
  void mark_archived(const LogId& log, RangeSet::Range places);

  /// Whether a copy of this entry is within the limits.
  [[nodiscard]] bool has_room(const PackedEntry& entry) const;
  /// Whether a limit that this log counts against is nearly reached.
  [[nodiscard]] bool is_nearly_full(const LogId& log) const;
  [[nodiscard]] std::uint64_t own_bytes() const { return usage_of(context_.self()).bytes; }
  [[nodiscard]] std::uint64_t copy_bytes() const;
  [[nodiscard]] std::uint64_t repaired() const { return repaired_; }
  [[nodiscard]] const CopyLimits& limits() const { return limits_; }

  [[nodiscard]] const std::map<LogId, LogState>& logs() const { return logs_; }
  [[nodiscard]] const LogState* find(const LogId& log) const;
  /// The logs of one device, most recently written first.
  [[nodiscard]] std::vector<std::pair<LogId, const LogState*>> logs_of(DeviceId device,
                                                                       Stream stream = Stream::stamps) const;
  /// Changes a log's state, if it is here, and saves that when convenient.
  void update(const LogId& log, const std::function<void(LogState&)>& change);
  /// Drops a log from the index, and returns the keys to erase.
  std::vector<Bytes> forget(const LogId& log);
  /// Some of a log's blobs are gone, so the next entry must bring all of its own.
  void forget_blobs(const LogId& log) { recent_.erase(log); }

 private:
  struct Usage {
    std::uint64_t bytes = 0;
    std::size_t logs = 0;
  };
  /// The blobs that a log's latest block is known to hold.
  struct Recent {
    Seq block = 0;
    std::vector<Tag> tags;
  };

  [[nodiscard]] Usage usage_of(DeviceId device) const;
  void note_stored(const PackedEntry& entry);
  void load_blobs(Row row, std::vector<Receipt> receipts, const RowPlace& place, Check check, Loaded done);

  Context& context_;
  CopyLimits limits_;
  bool loaded_ = false;
  bool owner_saved_ = false;
  std::uint64_t last_order_ = 0;
  std::uint64_t repaired_ = 0;
  std::map<LogId, LogState> logs_;
  std::map<LogId, Recent> recent_;
};

/// Rows that `put` can store with an entry.
std::vector<Row> receipt_rows(const std::vector<Receipt>& receipts);

}  // namespace meshtime
