// Remembers, on another disk, where an archive's own was mounted. Whatever is added under that mount point
// while the disk is away would be hidden once it is back.
#pragma once

#include <filesystem>

namespace meshtime::archive {

/// Whether the archive's path is no longer on the disk that `note` names. False if there is no such note.
bool is_unmounted(const std::filesystem::path& archive, bool exists, const std::filesystem::path& note);
void note_mount(const std::filesystem::path& archive, const std::filesystem::path& note);

}  // namespace meshtime::archive
