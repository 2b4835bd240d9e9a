// What the file system can tell of where a folder is kept. A path that does not exist yet is where the
// nearest folder above it is. What cannot be had is never guessed: these throw std::system_error. See
// journal/archive/confirmed-keepers.md.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace meshtime {

/// Whether what is written there ends with the host's memory.
bool is_in_memory(const std::filesystem::path& folder);
/// The same, for work that erases nothing. It throws nothing.
bool is_seen_in_memory(const std::filesystem::path& folder);
/// Whether MESHTIME_TRIAL=1 lets records be kept there. It is off, as a reboot loses them.
bool is_a_trial();
/// Throws BadInput if it is seen to be in memory, unless this is a trial.
void require_lasting(const std::filesystem::path& folder);

/// The path itself, if it exists. It has no links in it.
std::filesystem::path nearest_existing(const std::filesystem::path& path);
/// By their names alone. A folder is within itself.
bool is_within(const std::filesystem::path& path, const std::filesystem::path& folder);
bool is_mount_root(const std::filesystem::path& folder);
/// The same, or a subvolume of btrfs, which has a device of its own though nothing is mounted there.
bool begins_a_volume(const std::filesystem::path& folder);
/// It stays through renames, reboots and other mount points, and no copy has it. Zero where the file system
/// keeps nothing of the kind.
std::uint64_t birthmark_of(const std::filesystem::path& folder);
/// Stands for a file system, wherever it is mounted. Some tell only their type.
std::uint64_t disk_of(const std::filesystem::path& folder);
/// Stands for a file system, or for the subvolume or folder of one that is mounted.
std::uint64_t volume_of(const std::filesystem::path& folder);

}  // namespace meshtime
