// The folder in which an archive keeps its items: one open file, and the segments that were closed before it.
// journal/archive/segments.md has the reasons.
#pragma once

#include "archive/snapshot.h"
#include "device/record/disk_reader.h"

namespace meshtime::archive {

inline constexpr const char* kAddingLock = "adding.lock";

/// Of a kind of file that only ever grows in number, as retired segments and seals do. It is a small share of
/// the limit, as an outlet opens the archive for each of its mirrors.
std::size_t most_kept_open();

/// For a loss of which no list tells.
inline RangeSet any_journal() { return {0, kMaxDevices}; }

/// Any number of programs may read a folder and add to it at once. It checks no signature. Safe from any
/// thread. Calls throw std::runtime_error, and may be cut short anywhere at no cost.
class Store {
 public:
  struct Options {
    OnDamage on_damage = OnDamage::salvage;
    /// Calls that write throw `Busy` after waiting this long for another program.
    std::chrono::milliseconds patience = std::chrono::minutes(1);
    /// Every reader keeps the open file in memory.
    std::uint64_t open_bytes = 8 << 20;
    /// Told of each loss, before the signs of it are mended away, and of the devices whose journals it may
    /// have cost.
    std::function<void(const std::string&, const RangeSet&)> on_loss = [](const auto&, const auto&) {};
    /// Called before it begins an open file, which version 0.5 would take for a damaged one. It may throw.
    std::function<void()> before_new_file = [] {};
    std::chrono::milliseconds between_tries_to_lock = kBetweenTriesToLock;
  };

  /// Makes an empty one, unless the folder exists.
  static void create(const std::filesystem::path& folder);
  /// With no such folder, it reads as empty.
  Store(std::filesystem::path folder, Options options);

  /// As it is now. It takes no lock, writes nothing, and reads only what has changed since the last.
  SnapshotPtr snapshot();
  /// Adds, in one commit, those that it lacks, and returns them. On return they are durable, as is all that
  /// `after` holds.
  Items add(Items items, SnapshotPtr* after = nullptr);
  /// Adds them though it has them, as their segment is about to be retired. It works on a full disk.
  void repeat(Items items);
  /// Adds those that it has only in these segments, which are about to lose them.
  void move_out(Items items, const Segments& from);

  /// Begins a new open file, unless the present one is empty. `Upkeep` then closes the old.
  void turn_over();
  /// Something else shows that it has lost its end. Followers will meet a loss there.
  void give_up_end();
  /// Reads again from the disk what open files have of some places, or all that they have. False if any has
  /// rotted or is torn: that file then takes no more, and closing it saves it from memory.
  bool reread_open(const Places* places = nullptr);

  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
  [[nodiscard]] const Options& options() const { return options_; }
  /// In POSIX nanoseconds.
  [[nodiscard]] std::int64_t opened_ns() const { return opened_.count(); }

 private:
  /// Keeps out other threads, and then other programs.
  struct Alone {
    std::unique_lock<std::mutex> threads;
    Descriptor programs;
  };

  Alone lock();
  SnapshotPtr refresh(bool alone);
  Snapshot read(const std::set<std::string>& names, bool alone);
  Snapshot read_finished(const std::set<std::string>& names, bool alone);
  void read_segments(const std::set<std::string>& names, Snapshot& now);
  /// The caller is alone. All that it holds is durable, whoever put it there.
  SnapshotPtr durable();
  /// The same, and its newest file takes commits.
  SnapshotPtr writable();
  /// After `writable`.
  void append(const Items& items, bool repeats);
  SnapshotPtr begin_file(const Snapshot& now, bool is_cut = false, bool for_retiring = false);

  std::filesystem::path folder_;
  Options options_;
  std::chrono::nanoseconds opened_ = std::chrono::system_clock::now().time_since_epoch();
  std::mutex mutex_;
  SnapshotPtr last_ = std::make_shared<const Snapshot>();
  SnapshotPtr settled_ = last_;  ///< The last that was read while no file came or went.
  bool has_new_names_ = false;
  std::set<std::string> names_;  ///< Empty, or the files from which the segments of `last_` were read,
  std::chrono::steady_clock::time_point looked_;  ///< and when.
};

}  // namespace meshtime::archive
