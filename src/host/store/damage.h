// Finding damage that SQLite passes over in silence, and keeping damaged files for an inquiry.
#pragma once

#include <filesystem>

#include "host/store/commit_log.h"

namespace meshtime {

/// Throws DatabaseError, as damage, if SQLite would open the file and leave out rows without a word.
void check_files(const std::filesystem::path& file);
/// The commits in the file's commit log. If `database` needs a log and there is none, that is damage.
LoggedCommits logged_commits(const std::filesystem::path& file, const Database* database);

/// Makes a new private folder damaged-N in `folder`. Throws std::system_error, also once there are too many.
std::filesystem::path make_damage_folder(const std::filesystem::path& folder);

/// Replaces the folder's database with one of its sound rows, and moves the old files to a damage folder.
/// Returns what it did, in words. If it throws or is cut short, the old store stays or the new one is
/// complete.
std::string rebuild_store(const std::filesystem::path& folder);
/// Puts such a complete new store in place, if there is one. Call it before opening the store.
void finish_rebuild(const std::filesystem::path& folder);

}  // namespace meshtime
