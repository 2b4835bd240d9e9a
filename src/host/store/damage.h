// Finding damage that SQLite passes over in silence, and keeping damaged files for an inquiry.
#pragma once

#include <cstdint>
#include <filesystem>

namespace meshtime {

/// Counts the commits in a write-ahead log after its first `sound_pages` pages. SQLite takes the first bad
/// page for the end of the log. A torn tail leaves at most one commit beyond it, so more mean inner damage.
int commits_beyond(const std::filesystem::path& log, std::int64_t sound_pages);

/// Makes a new private folder damaged-N in `folder`. Throws std::system_error, also once there are too many.
std::filesystem::path make_damage_folder(const std::filesystem::path& folder);

/// Replaces the folder's store with one of its sound rows, and moves the old files to a damage folder.
/// Returns what it did, in words. If it throws or is cut short, the old store stays or the new one is
/// complete.
std::string rebuild_store(const std::filesystem::path& folder);
/// Puts such a complete new store in place, if there is one. Call it before opening the store.
void finish_rebuild(const std::filesystem::path& folder);

}  // namespace meshtime
