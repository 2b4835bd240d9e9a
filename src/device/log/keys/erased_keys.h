// What a holder keeps of the copies that it erases: their retry keys, for an issuer that loses its disk.
#pragma once

#include "device/log/store/log_store.h"
#include "device/log/store/retry_keys.h"

namespace meshtime {

/// The retry keys of a run of places in one block, as one row.
struct KeyRun {
  LogId log;
  RangeSet::Range places;
  Nanos date = 0;  ///< Of its last stamp that has a time, or else of its erasure. The oldest go first.
  std::vector<KeyedStamp> keys;
};

/// Rows lie in the order of their logs, then of their last places, and then of their lengths.
Bytes key_run_key(const LogId& log, Seq last, Seq length);
/// Takes untrusted bytes.
std::optional<KeyRun> decode_key_run(const Row& row);

class ErasedKeys {
 public:
  /// Enough for the keys that an issuer keeps itself.
  static constexpr std::uint64_t kMostBytesOfOne = 2 << 20;
  /// Of all issuers. They take no more than a sixteenth of the most room that the store has had, or a quarter
  /// of what it has now.
  static constexpr std::uint64_t kMostBytes = 16 << 20;
  /// A shorter row counts as this long, which bounds their number.
  static constexpr std::uint64_t kLeastRowBytes = 512;

  ErasedKeys(Context& context, const LogStore& store, std::function<Nanos()> date)
      : context_(context), store_(store), date_(std::move(date)) {}

  /// The rows to keep, if these places of a block with these rows are erased.
  [[nodiscard]] std::vector<Row> rows_for(const LogId& log, const RangeSet& places,
                                          const std::vector<Row>& entries,
                                          const std::vector<Row>& blobs) const;
  /// Follows the erase. If that could not take them along, it has made room for them.
  void keep(std::vector<Row> rows, bool written);
  /// Something else may have taken the disk.
  void give_way_if_full(bool declining_copies);

 private:
  [[nodiscard]] std::uint64_t most_bytes() const;
  /// Erases the oldest rows of the issuers that have most.
  void sweep();

  Context& context_;
  const LogStore& store_;
  std::function<Nanos()> date_;
  std::uint64_t added_ = kMostBytes;  ///< Since the last sweep, of which earlier starts may have owed one.
  std::uint64_t kept_ = 0;            ///< At most, as far as this start knows.
  Uptime look_at_;
  bool sweeping_ = false;
};

}  // namespace meshtime
