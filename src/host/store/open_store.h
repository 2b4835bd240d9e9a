// A store's files while they are open for writing: commits go to the commit log, and are folded into the
// database many at a time. Space for the folding is set aside first, so a full disk can always be freed.
#pragma once

#include <functional>
#include <optional>
#include <span>

#include "host/store/commit_log.h"

namespace meshtime {

/// A write was refused, and nothing has changed.
struct DiskFull : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Calls throw std::runtime_error. After any but DiskFull, the object must be dropped.
class OpenStore {
 public:
  /// `on_damage` hears of damage to the commit log while the damaged file is still in place.
  OpenStore(std::filesystem::path file, const std::function<void(const std::string&)>& on_damage);

  /// Makes room for the requests, which are then staged one by one and committed together.
  void prepare(std::span<const DiskRequest> requests);
  void stage(const DiskRequest& request);
  /// Sees what is staged.
  std::vector<Row> read(const KeyRange& range, std::vector<Bytes>& damaged);
  void commit();

  /// Folds the log if it is long.
  void tidy();
  /// Leaves the database whole by itself.
  void close();

 private:
  void start_log();
  void fold();
  /// Tries again in steps that fit the reserve, if the disk has no room for the whole.
  void write_changes();
  void shrink();
  void keep_reserve();
  bool find_room(std::uint64_t bytes);
  bool only_replaces(const DiskRequest& request);

  std::filesystem::path file_;
  Descriptor
      growth_;  ///< The database's file. Closing it drops SQLite's lock, so it must outlive the connection.
  std::optional<Database> database_;
  std::optional<CommitLog> log_;  ///< Absent while the disk has no room for one.
  Changes changes_;
  Bytes staged_;
  std::uint64_t room_ = 0;  ///< How much the database is sure to be able to take.
};

}  // namespace meshtime
