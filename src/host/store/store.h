// A device's disk: an ordered map of byte strings in an SQLite file.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "host/os/descriptor.h"
#include "host/store/newest_row.h"
#include "host/store/reader.h"
#include "host/store/recovery.h"

namespace meshtime {

/// The store's file in a device's folder. Its journal is part of it.
inline constexpr const char* kStoreFile = "store.db";

/// The one writer of a folder's store. Blocks on the disk. Not thread-safe.
class Store {
 public:
  /// Touches the disk first in `apply`.
  Store(const std::filesystem::path& folder, DamageReport report);
  ~Store();
  Store(const Store&) = delete;
  Store& operator=(const Store&) = delete;

  /// Runs the requests in order, in one commit where it can. Failures are reported in the results.
  /// A damaged row is left out. A damaged file is set aside, and its sound rows are carried over. The
  /// results tell of both, so that neither passes for a row that was never written.
  /// Each start tells of a loss again, until a request says that it is noted.
  /// A full disk still takes erases, and new values for rows that are there.
  std::vector<DiskResult> apply(std::span<const DiskRequest> requests);
  /// Rewrites a file that has a flipped bit or an old format, or that btrfs copies on writing. Call it after
  /// handing results on, so that none waits for it.
  void tidy();

 private:
  std::string attempt(const std::function<void()>& work);
  void transact(std::span<const DiskRequest> requests, std::vector<DiskResult>& results);
  void report_loss(const std::string& what);
  void note_loss();
  void try_to_salvage(const std::string& damage);
  void open(bool writing);
  void check_once();
  void hold(int access);
  [[nodiscard]] bool has_gone() const;
  /// Notices that another program has written into the file.
  void check_untouched();
  /// Appends a result if the request can do without the rows of a bad page.
  bool read_round_damage(const DiskRequest& request, std::vector<DiskResult>& results);
  void bring_back();
  void rewrite();
  bool adds_rows(const DiskRequest& request);

  std::filesystem::path file_;
  std::string folder_;  ///< Its identity.
  DamageReport report_;
  NewestRow newest_;
  Descriptor held_;  ///< The file. To close it would drop SQLite's lock, so it outlives the connection.
  std::unique_ptr<Database> database_;
  std::uint32_t losses_ = 0;
  /// The room that the disk lacked when a salvage last failed. Absent if none has, since one succeeded.
  std::optional<std::uint64_t> lacked_;
  std::uint64_t unused_ = 0;  ///< The bytes in free pages, which only a damaged or old file keeps.
  bool met_damage_ = false;   ///< The last attempt failed on damage that could not be salvaged.
  /// The keys that a failed commit added. Until that is settled a power cut may undo it, so no read sees
  /// them.
  std::vector<Bytes> unsettled_;
  std::optional<std::pair<time_t, long>> modified_;  ///< As the last transaction left the file.
  std::chrono::steady_clock::time_point cached_since_ = std::chrono::steady_clock::now();
  bool read_only_ = false;
  bool checked_ = false;
  bool may_rewrite_ = true;  ///< Until the disk has had no room for a second copy.
};

/// The store of a device that is not running. See `StoreReader`.
class StoreView {
 public:
  /// Throws BadInput if there is no store, it cannot be read, or its daemon is running.
  explicit StoreView(const std::filesystem::path& folder);

  /// Leaves out rows that fail their checksum, and adds their keys to `damaged`.
  [[nodiscard]] std::vector<Row> read(const KeyRange& range, std::vector<Bytes>* damaged = nullptr) const;
  [[nodiscard]] const std::vector<std::string>& damage() const { return reader_.damage(); }

 private:
  Descriptor lock_;
  mutable StoreReader reader_;
};

}  // namespace meshtime
