// The host's tables of mounts. These throw std::system_error if one cannot be read, which shows nothing.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace meshtime {

struct Mount {
  std::filesystem::path point;
  std::filesystem::path root;  ///< The folder of its file system that shows there.
  std::string source;
  int id = 0;
  int parent = 0;
  std::uint64_t device = 0;
  std::filesystem::path upper_layer;  ///< Of an overlay. It may be out of sight.
  std::filesystem::path subvolume;    ///< Of btrfs, from its top level, and
  std::string subvolume_id;           ///< by number.
};

/// The one that has this path, which has no links in it. Absent if it is out of sight, as under `chroot`.
std::optional<Mount> mount_of(const std::filesystem::path& real);
/// The place at or above a folder where /etc/fstab has a disk that is not mounted now. Empty if there is
/// none.
std::filesystem::path missing_mount_above(const std::filesystem::path& folder);

}  // namespace meshtime
