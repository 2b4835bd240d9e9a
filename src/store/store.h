// A device's disk: an ordered map of byte strings in one SQLite file.
#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "base/disk.h"

namespace meshtime {

/// The store's file in a device's folder. Its write-ahead log, with "-wal" added, is part of it.
inline constexpr const char* kStoreFile = "store.db";

/// The one writer of a folder's store. Blocks on the disk. Not thread-safe.
class Store {
 public:
  explicit Store(std::filesystem::path folder);
  ~Store();
  Store(const Store&) = delete;
  Store& operator=(const Store&) = delete;

  /// Runs the requests in order, under one sync where it can. Failures are reported in the results.
  std::vector<DiskResult> apply(std::span<const DiskRequest> requests);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

/// The store of a device that is not running, as a restart would find it. Changes nothing in the folder, so
/// it suits evidence and read-only media. Not thread-safe.
class StoreView {
 public:
  /// Throws BadInput if there is no store, or it cannot be read.
  explicit StoreView(const std::filesystem::path& folder);
  ~StoreView();
  StoreView(const StoreView&) = delete;
  StoreView& operator=(const StoreView&) = delete;

  /// Throws BadInput if the range is damaged. Other ranges may still be read.
  [[nodiscard]] std::vector<Row> read(const KeyRange& range) const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace meshtime
