// Frees the disk space of entries that an archive has acknowledged, a block at a time. Nothing else erases a
// record.
#pragma once

#include <list>

#include "device/lineage/log_store.h"

namespace meshtime {

class Pruner {
 public:
  static constexpr std::size_t kMaxQueued = 1024;

  Pruner(Context& context, LogStore& store) : context_(context), store_(store) {}

  /// Throws NotProven unless a collector in the roster signed it, and BadInput if too many are waiting.
  void acknowledge(const Acknowledgement& acknowledgement);

 private:
  void begin();
  void find_block(Seq from);
  void free_block(Seq first);
  void erase_block(Seq first, DiskResult& block);
  void sweep_retries(Bytes from);
  void end();
  /// The place before which this acknowledgement frees every block that it covers whole.
  [[nodiscard]] Seq limit() const;

  Context& context_;
  LogStore& store_;
  std::list<Acknowledgement> queue_;  ///< The first is being worked on.
  RangeSet freed_;                    ///< By the first.
};

}  // namespace meshtime
