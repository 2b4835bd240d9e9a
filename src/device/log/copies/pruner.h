// Frees the disk space of entries that an archive has. Nothing else erases a record.
#pragma once

#include <list>
#include <set>

#include "device/log/copies/archive_watch.h"
#include "device/log/keys/key_book.h"

namespace meshtime {

/// It erases only on a collector's signature, or on what the archives say in answer to a question that it has
/// just put. Nothing that is kept on the disk can make it erase, and each word allows it only for a while.
class Pruner {
 public:
  static constexpr std::size_t kMaxQueued = 1024;
  /// From the question that an archive has answered, or from when a collector last spoke.
  static constexpr Nanos kWordLasts = 60 * kSecond;

  Pruner(Context& context, LogStore& store, Archives& archives, ArchiveWatch& watch, KeyBook& keys)
      : context_(context), store_(store), archives_(archives), watch_(watch), keys_(keys) {}

  /// Takes a collector's verified acknowledgement, and erases its entries now. False
  /// if too much is waiting to be erased.
  bool free_collected(const Acknowledgement& acknowledgement);
  /// The same for one that an issuer has passed on, but for those `spared`. Unless it is false, `done` is
  /// called later. The collector did not read this disk, which may have the only evidence of a fork, so only
  /// the entries that its last one links to are erased.
  bool free_copies(const Acknowledgement& acknowledgement, const RangeSet& spared,
                   std::function<void()> done);
  /// A collector is still here, and waits for what it has freed.
  void on_collector();
  /// The disk has stalled, so what others have said may be void by now. They are asked, or tell, again.
  void on_stall();
  /// If the disk is full or a limit is near, asks the archives about the oldest entries, and erases those
  /// that two of them have.
  void free_if_needed();
  [[nodiscard]] bool is_freeing(const LogId& log, Seq seq) const;
  [[nodiscard]] bool has_lately_made_room() const { return context_.now < made_room_until_; }
  /// Why the last erase failed, once.
  std::string take_error() { return std::exchange(error_, {}); }

 private:
  struct Job {
    LogId log;
    RangeSet places;
    Uptime until;                ///< Nothing is erased from then on.
    std::function<void()> done;  ///< Only of one that was passed on.
    bool is_collectors = false;  ///< It has the collector's own word.
    Seq from = 0;
  };

  /// Of a log that needs room.
  struct Turn {
    Seq from = 0;
    Uptime not_before;
    int failures = 0;   ///< In a row.
    RangeSet disputed;  ///< An archive had other entries among these, and has been sent them.
  };

  /// An archive may have more of an own log than this disk. Those must still come back, for their retry keys.
  [[nodiscard]] RangeSet freeable(const LogId& log) const;
  [[nodiscard]] bool needs_room(const LogId& log) const;
  void survey(const LogId& log, RangeSet::Range span);
  /// The archives that have proven the very entries that are `here`. An issuer may have signed two for one
  /// place, and then these are the only evidence of that: the other archives are owed them.
  std::vector<Copy> with_the_same(const LogId& log, const EntrySignatures& here, const RangeSet& compared,
                                  const Archives::Result& result);
  void on_survey(const LogId& log, const RangeSet& asked, const Archives::Result& result,
                 const RangeSet& proven, Uptime until);
  void follow_links(const Acknowledgement& acknowledgement, const RangeSet& spared, Seq end,
                    const Digest& hash, std::function<void()> done);
  void add(Job job);
  void find_block();
  void read_block(Seq first);
  void erase_block(Seq first, std::uint64_t last_put, DiskResult& block);
  /// The index is saved in the same step, so that no power cut makes entries seem lost, unless the disk is
  /// too full.
  void erase(const std::vector<Bytes>& keys, const RangeSet& places, std::uint64_t bytes, bool with_index);
  /// Whether an empty log stays in the index. It then takes the place of any earlier one of its issuer's.
  bool keep_only_row(const LogId& log);
  void end();

  Context& context_;
  LogStore& store_;
  Archives& archives_;
  ArchiveWatch& watch_;
  KeyBook& keys_;
  std::map<LogId, Turn> turns_;
  std::map<LogId, Uptime> following_;  ///< Their links, and until when.
  bool surveying_ = false;
  std::list<Job> queue_;  ///< The first is being worked on.
  Uptime look_at_;
  Uptime made_room_until_;
  std::string error_;
};

}  // namespace meshtime
