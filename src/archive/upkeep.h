// Closes open files, merges small segments and mends damaged ones. Each step writes a new segment that names
// the files it replaces, so at no instant does the folder lack an item that could be read.
#pragma once

#include "archive/store.h"

namespace meshtime::archive {

/// None of it holds up `Store::add`. Calls throw std::runtime_error, and may be cut short anywhere.
class Upkeep {
 public:
  struct Options {
    /// Replaced files stay this long, for whoever is copying the folder and has listed it already.
    std::chrono::seconds grace{0};
    /// In its place, for files that were written since the store was opened, while they take over a tenth of
    /// the room that the segments do.
    std::chrono::seconds bulk_grace = grace;
    /// Segments that were closed further apart are not merged, so that they can be retired in good time.
    std::chrono::seconds longest_span = std::chrono::days(30);
    /// Each item is then merged once and not twice, at the price of more files for a question to look in.
    bool spares_disk = false;
    /// Called often. It may throw, to stop the work.
    std::function<void()> step = [] {};
  };

  /// The store must outlive it.
  Upkeep(Store& store, Options options) : store_(store), options_(std::move(options)) {}

  /// Makes a segment of each file that takes no more commits. With no `patience`, it leaves that to any other
  /// program or thread that is at it.
  void close(std::chrono::milliseconds patience = {});
  /// Rebuilds whatever is known to be damaged, gone or doubled. Damaged files are kept in `damaged`, beside
  /// the folder. Throws `Busy`.
  void mend();
  [[nodiscard]] static bool needs_mending(const Snapshot& now);
  /// Reads a segment afresh from the disk, and mends it if need be.
  void scrub(const Segment& segment);
  /// Reads again those segments that were read longest ago, as many as lets a month's calls cover them all.
  /// Returns when the least recent was now read or closed, in POSIX seconds. `mend` then knows of any rot.
  std::int64_t reread_in_turn(const Segments& segments);
  /// Merges until few segments are left, and removes the files that have been replaced.
  void merge();
  /// For the last to add, unless it has no `bulk_grace`: nobody else would remove those files.
  void leave();
  /// The archive as it is now. What it has of these places is synced, and is read from the disk and not from
  /// memory. See archive/proof.h.
  SnapshotPtr from_disk(const Places& places);
  /// Nobody else merges or mends while the result lives. Throws `Busy`.
  [[nodiscard]] Descriptor lock_segments() const;

 private:
  void close(const Snapshot::Open& open);
  void rebuild(const Snapshot& now, const Segments& parts, bool mending, const std::function<void()>& step);
  /// A step for long work, which closes files meanwhile. Every reader keeps those in memory.
  [[nodiscard]] std::function<void()> closing_step();
  void set_aside(const std::filesystem::path& file) const;
  /// Two that have some of the same counts.
  void unite(const Snapshot& now, Segments both);
  /// Whatever only this segment has arrives again.
  void move_out(const std::shared_ptr<const Segment>& segment);
  /// A segment with no list may have been copied in, from another archive's shelf.
  void take_unlisted(const std::filesystem::path& file);
  /// A file that a mended segment replaces may have been put back sound.
  void take_back(const Snapshot& now, const Segment& mended);
  /// No file goes until the segment in its place has been read back from the disk.
  bool may_replace(const Snapshot& now, const Segment& heir);
  void remove_replaced(bool at_once);
  [[nodiscard]] Segments next_merge(const Snapshot& now, std::size_t count, std::int64_t closed_by) const;

  Store& store_;
  Options options_;
};

}  // namespace meshtime::archive
