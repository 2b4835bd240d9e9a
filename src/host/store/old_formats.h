// The files that earlier versions kept beside a store's database. They are read once, and never written.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "host/store/database.h"

namespace meshtime {

/// The size of a page in the stores of version 0.1.
inline constexpr std::size_t kOldPageBytes = 1024;

/// The write-ahead log of version 0.1, read past damage that SQLite would take for its end.
struct OldWal {
  std::map<std::uint32_t, Bytes> pages;  ///< The latest state of each.
  int hidden_commits = 0;                ///< That SQLite would drop.
};
OldWal read_old_wal(const std::filesystem::path& wal);

/// A database of this version has its latest commits in a commit log.
inline constexpr std::int64_t kLoggedVersion = 2;
/// The commit log that version 0.2 kept in front of a database file.
std::filesystem::path commit_log_of(std::filesystem::path file);
/// Commits what such a log holds to the database. It may be repeated. Returns what may be lost, in words, or
/// nothing.
std::string replay_commit_log(const std::filesystem::path& log, Database& database);

}  // namespace meshtime
