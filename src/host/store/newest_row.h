// A small file beside a store that names a row which the store must hold. A store that was deleted, put back
// from a backup, or cheated of its last commit looks sound from inside; this shows it.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "host/os/descriptor.h"
#include "host/store/database.h"

namespace meshtime {

inline constexpr const char* kNewestRowFile = "newest-row";

/// What the store has lost, in words, or empty. `database` is null if there is no store.
std::string missing_newest_row(const std::filesystem::path& store, Database* database);

/// It is seldom synced, so after a power cut it may name an earlier row.
class NewestRow {
 public:
  explicit NewestRow(const std::filesystem::path& store) : file_(store.parent_path() / kNewestRowFile) {}

  /// Call it once the row is durable. A failure only leaves an earlier row named.
  void name(const Bytes& key);
  /// Call it before an erase is committed. True if it then names no row. Throws std::system_error.
  [[nodiscard]] bool release(const Bytes& key);
  /// From now on it shows a loss to every start, whatever is written, until `forget_loss`.
  void show_loss();
  void forget_loss();
  [[nodiscard]] bool shows_loss() const { return shows_loss_; }

 private:
  /// Not synced. The result is closed if it fails.
  Descriptor write(const Bytes& key);
  /// False, with `errno`, if it fails.
  bool clear();

  std::filesystem::path file_;
  /// In hexadecimal, every key that it may hold after a power cut. Absent until this program has synced it.
  std::optional<std::set<std::string>> named_;
  bool shows_loss_ = false;
};

}  // namespace meshtime
