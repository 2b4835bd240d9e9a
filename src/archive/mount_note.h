// Remembers, on another disk, where an archive's own was mounted. Whatever is added under that mount point
// while the disk is away would be hidden once it is back.
#pragma once

#include <filesystem>
#include <string>

namespace meshtime::archive {

/// Whether the archive's path is no longer on the disk that `note` names. False if there is no such note.
bool is_unmounted(const std::filesystem::path& archive, bool exists, const std::filesystem::path& note);
void note_mount(const std::filesystem::path& archive, const std::filesystem::path& note);
/// Both, with a note whose name begins with `stem`. Says why a disk may hide the folder, if anything shows
/// that.
std::string doubt_of_mount(const std::filesystem::path& folder, const std::filesystem::path& stem);

}  // namespace meshtime::archive
