// A mark in a device's folder which says that its key has never been used. Without it, a folder with no store
// may be one that has lost its store.
#pragma once

#include <filesystem>

namespace meshtime {

inline constexpr const char* kUnstartedFile = "unstarted";

/// For whoever has just made the folder's first key. Throws std::system_error.
void mark_unstarted(const std::filesystem::path& folder);
/// The mark names its own inode and time of birth, so a copy that a backup puts back does not count.
bool is_unstarted(const std::filesystem::path& folder);
/// Durable on return. Throws std::system_error.
void mark_started(const std::filesystem::path& folder);

}  // namespace meshtime
