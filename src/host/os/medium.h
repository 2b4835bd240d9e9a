// What the file system can tell of where a folder is kept. A path that does not exist yet is where the
// nearest folder above it is. See journal/archive/giving-up-a-copy.md.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace meshtime {

/// Whether what is written there ends with the host's memory.
bool is_in_memory(const std::filesystem::path& folder);
/// Whether MESHTIME_TRIAL=1 lets records be kept there. It is off, as a reboot loses them.
bool is_a_trial();
/// Throws BadInput if it is in memory, unless this is a trial.
void require_lasting(const std::filesystem::path& folder);

/// The path itself, if it exists. It has no links in it.
std::filesystem::path nearest_existing(const std::filesystem::path& path);
bool is_mount_root(const std::filesystem::path& folder);
/// It stays through renames, reboots and other mount points, and no copy has it. Zero where the file system
/// keeps nothing of the kind.
std::uint64_t birthmark_of(const std::filesystem::path& folder);
/// Stands for a file system, or for the folder of one that a container was given.
std::uint64_t volume_of(const std::filesystem::path& folder);
/// Whether it is a folder of the root disk, such as a disk is mounted on, with none on it now.
bool may_be_a_mount_point(const std::filesystem::path& folder);
/// Whether /etc/fstab has a disk for this folder or one above it, which is not mounted now.
bool awaits_a_disk(const std::filesystem::path& folder);

}  // namespace meshtime
