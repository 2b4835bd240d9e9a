// A device's disk: an ordered map of byte strings in one SQLite file.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "common/base/disk.h"

namespace meshtime {

/// The store's file in a device's folder. Its write-ahead log, with "-wal" added, is part of it.
inline constexpr const char* kStoreFile = "store.db";

/// The one writer of a folder's store. Blocks on the disk. Not thread-safe.
class Store {
 public:
  /// Told, in words, of any damage that is found and what was done about it.
  using DamageReport = std::function<void(const std::string&)>;

  /// Touches the disk first in `apply`.
  Store(std::filesystem::path folder, DamageReport report);
  ~Store();
  Store(const Store&) = delete;
  Store& operator=(const Store&) = delete;

  /// Runs the requests in order, under one sync where it can. Failures are reported in the results.
  /// A damaged row reads as absent. A damaged file is set aside, and its sound rows are carried over.
  std::vector<DiskResult> apply(std::span<const DiskRequest> requests);
  /// Folds a long write-ahead log into the file. Call it after handing results on, so that none waits for it.
  void tidy();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

/// The store of a device that is not running, as a restart would find it. Changes nothing in the folder, so
/// it suits evidence and read-only media. Not thread-safe.
class StoreView {
 public:
  /// Throws BadInput if there is no store, it cannot be read, or its daemon is running.
  explicit StoreView(const std::filesystem::path& folder);
  ~StoreView();
  StoreView(const StoreView&) = delete;
  StoreView& operator=(const StoreView&) = delete;

  /// Leaves out rows that fail their checksum, and adds their keys to `damaged`. Throws BadInput if the
  /// file's structure is broken within the range; other ranges, and `salvage`, may still work.
  [[nodiscard]] std::vector<Row> read(const KeyRange& range, std::vector<Bytes>* damaged = nullptr) const;
  /// Visits every sound row that can be reached, in no order, stepping over any damage.
  void salvage(const std::function<void(Row)>& visit) const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace meshtime
