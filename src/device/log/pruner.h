// Frees the disk space of entries that an archive has. Nothing else erases a record.
#pragma once

#include <list>

#include "device/log/uploader.h"

namespace meshtime {

/// It erases only on a collector's signature, or on what the archives say in answer to a question that it has
/// just put. Nothing that is kept on the disk can make it erase.
class Pruner {
 public:
  static constexpr std::size_t kMaxQueued = 1024;
  /// Holders may keep an entry for longer, so the retry keys of so many erased ones stay.
  static constexpr Seq kKeysOutlast = 65'536;

  Pruner(Context& context, LogStore& store, Archives& archives, Uploader& uploader)
      : context_(context), store_(store), archives_(archives), uploader_(uploader) {}

  /// Takes a collector's verified acknowledgement, and erases its entries now. False if too much is waiting
  /// to be erased. Otherwise `done`, if given, is called later.
  bool free(const Acknowledgement& acknowledgement, std::function<void()> done);
  /// If the disk is full or a limit is near, asks the archives about the oldest entries, and erases those
  /// that two of them have.
  void free_if_needed();
  [[nodiscard]] bool is_freeing(const LogId& log, Seq seq) const;
  /// Why the last erase failed, once.
  std::string take_error() { return std::exchange(error_, {}); }

 private:
  struct Job {
    LogId log;
    RangeSet places;
    std::function<void()> done;
    Seq from = 0;
    bool freed = false;
  };

  /// Of a log that needs room.
  struct Turn {
    Seq from = 0;
    Uptime not_before;
    int failures = 0;  ///< In a row.
  };

  [[nodiscard]] bool needs_room(const LogId& log) const;
  void on_survey(const LogId& log, const RangeSet& asked, const Archives::Result& result);
  void add(Job job);
  void find_block();
  void read_block(Seq first);
  void erase_block(Seq first, std::uint64_t order, DiskResult& block);
  /// The erased entries whose retry keys are old enough to go too.
  [[nodiscard]] std::map<LogId, RangeSet> forgettable() const;
  void sweep_retries(Bytes from, const std::map<LogId, RangeSet>& old);
  void end();

  Context& context_;
  LogStore& store_;
  Archives& archives_;
  Uploader& uploader_;
  std::map<LogId, Turn> turns_;
  bool surveying_ = false;
  std::list<Job> queue_;  ///< The first is being worked on.
  Uptime look_at_;
  std::string error_;
};

}  // namespace meshtime
