// Fetches the entries of earlier starts that neighbours hold and this disk lacks: each log's head first.
#pragma once

#include <list>

#include "device/lineage/blob_cache.h"
#include "device/lineage/log_store.h"
#include "device/lineage/restore_messages.h"

namespace meshtime {

/// Believes nothing but entries that bear the device's own signature, so a liar can only waste a little time.
class RestoreClient {
 public:
  RestoreClient(Context& context, LogStore& store, BlobCache& cache)
      : context_(context), store_(store), cache_(cache) {}

  void add(DeviceId holder, const Inventory& inventory);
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
    bool head = false;
    int failures = 0;  ///< In a row.
  };

  [[nodiscard]] RangeSet::Range first_gap(const Task& task) const;
  /// The entry's place, if it was whole, sound and asked for.
  std::optional<Seq> restore(const Task& task, const Tag& entry, std::size_t& bytes);
  void note_failure();

  Context& context_;
  LogStore& store_;
  BlobCache& cache_;
  std::list<Task> tasks_;  ///< The first is being worked on.
  std::uint64_t serial_ = 0;
  std::optional<RangeSet::Range> asked_;
  Counter due_;
  std::vector<Blob> last_blobs_;
  std::size_t storing_ = 0;
  std::uint64_t restored_ = 0;
  std::vector<DeviceId> abandoned_;
};

}  // namespace meshtime
