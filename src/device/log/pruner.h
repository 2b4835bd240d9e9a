// Frees the disk space of entries that an archive has. Nothing else erases a record.
#pragma once

#include <list>

#include "device/log/log_store.h"

namespace meshtime {

class Pruner {
 public:
  static constexpr std::size_t kMaxQueued = 1024;

  Pruner(Context& context, LogStore& store) : context_(context), store_(store) {}

  /// Erases these archived entries now. False if too much is waiting to be erased.
  bool free(const LogId& log, RangeSet::Range places);
  /// Starts on the oldest archived entries, if the disk is full or a limit is near.
  void free_if_needed();
  [[nodiscard]] bool is_freeing(const LogId& log, Seq seq) const;
  /// Why the last erase failed, once.
  std::string take_error() { return std::exchange(error_, {}); }

 private:
  struct Job {
    LogId log;
    RangeSet places;
    bool while_needed = false;  ///< It stops once there is room.
    Seq from = 0;
    RangeSet freed;
  };

  [[nodiscard]] bool needs_room(const LogId& log) const;
  void find_block();
  void read_block(Seq first);
  void erase_block(Seq first, std::uint64_t order, DiskResult& block);
  void sweep_retries(Bytes from);
  void end();

  Context& context_;
  LogStore& store_;
  std::list<Job> queue_;  ///< The first is being worked on.
  Counter look_at_;
  std::string error_;
};

}  // namespace meshtime
