// A device's disk: an ordered map of byte strings in an SQLite file, with a commit log in front of it.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "host/os/descriptor.h"
#include "host/store/reader.h"

namespace meshtime {

/// The store's file in a device's folder. Those with "-log" and "-wal" added are part of it.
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
  /// A full disk still takes erases, and new values for rows that are there.
  std::vector<DiskResult> apply(std::span<const DiskRequest> requests);
  /// Folds a long commit log into the file. Call it after handing results on, so that none waits for it.
  void tidy();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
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
