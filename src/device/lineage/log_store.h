// The logs on this device's disk, its own and its copies, with an index of them in memory.
#pragma once

#include <functional>
#include <map>

#include "device/lineage/context.h"
#include "device/lineage/range_set.h"
#include "device/record/layout.h"

namespace meshtime {

/// The span of a log in which one neighbour has signed for entries.
struct HeldSpan {
  DeviceId holder = 0;
  BootId boot = 0;  ///< The holder's start in which it was last known to have them.
  RangeSet::Range span;
};

inline constexpr std::size_t kMaxHeldSpans = 16;

/// What is known of one log of stamps without reading it.
struct LogState {
  std::uint64_t order = 0;  ///< Greater for logs written to later.
  Seq end = 0;              ///< One more than the highest place stored.
  std::uint64_t bytes = 0;
  Seq checkpoint = 0;    ///< The size of the checkpoint that is kept.
  Seq end_at_start = 0;  ///< What `end` was when this device started.

  // The rest are kept for the device's own logs.
  Digest head{};     ///< The hash of entry `end` - 1.
  Seq linked = 0;    ///< The size that a later log has said it follows.
  Seq archived = 0;  ///< An archive has every entry before this.
  RangeSet have;     ///< On this disk, or in an archive.
  RangeSet copied;   ///< Owed no more copies.
  std::vector<HeldSpan> held_spans;
};

/// An entry as read back and verified.
struct StoredEntry : OpenedEntry {
  std::vector<Receipt> receipts;
};

class LogStore {
 public:
  static constexpr std::size_t kMaxLogs = 4096;
  static constexpr std::size_t kMaxLogsPerIssuer = 256;

  /// `seq` is the first place in the span that has a row, or the span's end. With no `stored` there, it is
  /// damaged.
  using Loaded = std::function<void(Seq seq, std::optional<StoredEntry> stored)>;

  LogStore(Context& context, CopyLimits limits) : context_(context), limits_(limits) {}

  /// Reads the index. Nothing else may be called until `loaded`.
  void open(std::function<void()> done);
  [[nodiscard]] bool loaded() const { return loaded_; }

  /// Stores an entry with whichever of its blobs the block lacks, and with `more`, all or nothing. The
  /// device's own entries are written again until they stay. A `fork` goes beside the entry already in its
  /// place.
  void put(const PackedEntry& parcel, bool fork, std::vector<Row> more, DiskQueue::Done done);
  void load(const LogId& log, RangeSet::Range span, Loaded done);
  /// Keeps a verified checkpoint, if it is the largest so far of a log that is here.
  void keep(const Checkpoint& checkpoint);

  /// Whether a copy of this size from this log is within the limits.
  [[nodiscard]] bool has_room(const LogId& log, std::size_t bytes) const;
  [[nodiscard]] std::uint64_t copy_bytes() const;

  [[nodiscard]] const LogState* find(const LogId& log) const;
  /// The logs of one device, most recently written first.
  [[nodiscard]] std::vector<std::pair<LogId, const LogState*>> logs_of(DeviceId device) const;
  /// Changes a log's state, if it is here, and saves that when convenient.
  void update(const LogId& log, const std::function<void(LogState&)>& change);
  /// Drops a log from the index, and returns the keys to erase.
  std::vector<Bytes> forget(const LogId& log);

  /// While a log's rows are being erased, no entry may be put in a block that is going.
  void set_freeing(std::optional<LogId> log);
  [[nodiscard]] bool is_freeing(const LogId& log) const { return freeing_ == log; }

 private:
  void note_stored(const PackedEntry& parcel);
  void load_blobs(Row row, std::vector<Receipt> receipts, Seq seq, Loaded done);

  /// The blobs that a log's latest block is known to hold.
  struct Recent {
    Seq block = 0;
    std::vector<Tag> tags;
  };

  Context& context_;
  CopyLimits limits_;
  bool loaded_ = false;
  std::uint64_t last_order_ = 0;
  std::map<LogId, LogState> logs_;
  std::map<LogId, Recent> recent_;
  std::optional<LogId> freeing_;
};

}  // namespace meshtime
