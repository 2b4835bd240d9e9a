// Fetches entries that this disk has lost from the neighbours that hold them: each log's head first.
#pragma once

#include <list>

#include "device/lineage/batch.h"
#include "device/lineage/holder_table.h"
#include "device/lineage/log_store.h"
#include "device/lineage/restore_messages.h"
#include "device/lineage/transfer_sender.h"

namespace meshtime {

/// Believes nothing but entries that bear their issuer's signature, so a liar can only waste a little time.
class RestoreClient {
 public:
  RestoreClient(Context& context, LogStore& store, HolderTable& holders, TransferSender& transfers)
      : context_(context), store_(store), holders_(holders), transfers_(transfers) {}

  /// Fetches whatever of the device's earlier logs this holder has and this disk lacks.
  void add(DeviceId holder, const Inventory& inventory);
  /// Asks the neighbours in turn for the damaged entries of any log.
  void repair(const LogId& log);
  void on_supply(const SignedItem& letter);
  void on_timer();
  [[nodiscard]] Counter next_timer() const {
    return tasks_.empty() || storing_ > 0 ? Counter::never() : due_;
  }

  /// Whether a neighbour has claimed a later head than the disk has, and is still being asked for it.
  [[nodiscard]] bool lacks_a_head() const;
  [[nodiscard]] bool busy() const { return !tasks_.empty(); }
  [[nodiscard]] std::uint64_t restored() const { return restored_; }
  /// The holders that have stopped answering since the last call, and may be asked afresh.
  std::vector<DeviceId> take_abandoned() { return std::exchange(abandoned_, {}); }

 private:
  struct Task {
    DeviceId holder = 0;
    LogId log;
    RangeSet::Range span;  ///< Still to go through.
    enum Kind : std::uint8_t { head, rest, damaged } kind = rest;
    int failures = 0;  ///< In a row.
  };

  [[nodiscard]] RangeSet::Range first_gap(const Task& task) const;
  /// False unless the entry is whole, sound and asked for.
  bool restore(const Task& task, ReceivedEntry received, RangeSet::Range& asked);
  void note_failure();

  Context& context_;
  LogStore& store_;
  HolderTable& holders_;
  TransferSender& transfers_;
  std::list<Task> tasks_;  ///< The first is being worked on.
  std::uint64_t serial_ = 0;
  std::optional<RangeSet::Range> asked_;
  Counter due_;
  std::size_t storing_ = 0;
  std::uint64_t restored_ = 0;
  std::vector<DeviceId> abandoned_;
};

}  // namespace meshtime
