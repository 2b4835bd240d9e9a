// Reads a store's files as a restart would find them, and changes nothing, so it suits evidence and read-only
// media.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "host/store/database.h"

namespace meshtime {

/// Takes no lock. Files that need recovery are recovered in a private copy. Not thread-safe.
class StoreReader {
 public:
  enum class Check : std::uint8_t {
    quick,  ///< Finds damage as it reads. A broken index may hide rows unnoticed.
    whole,  ///< Goes through the whole file first.
  };

  /// With none of the store's files there, it reads as empty. Throws BadInput if they cannot be read, or are
  /// of a later version.
  explicit StoreReader(std::filesystem::path file, Check check = Check::quick);
  ~StoreReader();
  StoreReader(const StoreReader&) = delete;
  StoreReader& operator=(const StoreReader&) = delete;

  /// Leaves out rows that fail their checksum, and adds their keys to `damaged`. Throws std::runtime_error.
  std::vector<Row> read(const KeyRange& range, std::vector<Bytes>& damaged);
  /// What has been found wrong with the files so far, and what that may have cost. Empty if nothing has.
  [[nodiscard]] const std::vector<std::string>& damage() const { return damage_; }

 private:
  void open(Check check);
  void copy_files();
  void remove_copy();
  void salvage_after(const DatabaseError& error);
  void note(std::string damage);

  std::filesystem::path file_;
  std::unique_ptr<Database> database_;
  std::filesystem::path copy_;
  bool salvaged_ = false;
  std::vector<std::string> damage_;
};

}  // namespace meshtime
