// The file that a store's commits go to first: a ring of blocks that each check themselves, so a small commit
// costs one block of flash, and damage to one commit hides no other. See docs/formats-local.md.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "host/os/descriptor.h"
#include "host/store/changes.h"

namespace meshtime {

/// The commit log that belongs to a database file.
std::filesystem::path commit_log_of(std::filesystem::path file);

/// What a commit log holds: the commits of its latest lap.
struct LoggedCommits {
  std::uint64_t lap = 0;
  std::size_t blocks = 0;  ///< Up to the end of the last whole commit.
  Changes changes;
  std::vector<std::string> damage;  ///< A commit that a power cut left unfinished is not damage.
};

/// Changes nothing. Throws std::system_error.
LoggedCommits read_commit_log(const std::filesystem::path& log);

/// Adds to a commit log. Every call may throw std::system_error, after which the object must be dropped.
class CommitLog {
 public:
  /// Puts an empty log in place, whole or not at all. It takes all the space that it will ever need.
  static void create(const std::filesystem::path& log);

  CommitLog(std::filesystem::path log, const LoggedCommits& found);

  [[nodiscard]] bool has_room(std::size_t bytes) const;
  [[nodiscard]] bool nearly_full() const;
  /// Durable on return. Needs `has_room`.
  void append(ByteView commit);
  /// Drops every commit. Call it once the database durably holds them.
  void next_lap();

 private:
  std::filesystem::path path_;
  Descriptor file_;
  std::uint64_t lap_ = 0;
  std::size_t blocks_ = 0;
};

}  // namespace meshtime
