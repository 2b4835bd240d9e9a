#include "host/os/medium.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/btrfs.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <fstream>

#include "common/base/error.h"
#include "common/base/text.h"
#include "host/os/descriptor.h"
#include "host/os/mounts.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;

struct statx status_of(const fs::path& path) {
  struct statx found {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &found) != 0)
    throw_errno("cannot look at " + path.string());
  return found;
}

struct statfs file_system_of(const fs::path& path) {
  struct statfs found {};
  if (statfs(path.c_str(), &found) != 0) throw_errno("cannot look at the disk of " + path.string());
  return found;
}

dev_t device_of(const fs::path& path) {
  const struct statx found = status_of(path);
  return makedev(found.stx_dev_major, found.stx_dev_minor);
}

/// The result is stored, so this must never change.
std::uint64_t mixed(std::initializer_list<std::uint64_t> words) {
  std::uint64_t sum = 0;
  for (const std::uint64_t word : words) sum = std::rotl((sum ^ word) * 0x9E37'79B9'7F4A'7C15U, 31);
  return sum;
}

/// An overlay hides the type of its upper layer, but gives that layer's figures and answers. Memory counts in
/// pages, and has no blocks to map. Raw flash has none either, but counts its blocks and not its inodes.
bool has_upper_layer_in_memory(const fs::path& folder, const struct statfs& upper) {
  if (upper.f_bsize != getpagesize() || (upper.f_files == 0 && upper.f_blocks > 0)) return false;
  std::string name = folder / ".probe-XXXXXX";
  const Descriptor probe(mkostemp(name.data(), O_CLOEXEC));
  if (!probe) return false;  // Then nothing else can be written there either.
  unlink(name.c_str());
  fiemap blocks{.fm_length = FIEMAP_MAX_OFFSET};
  return ioctl(probe.get(), FS_IOC_FIEMAP, &blocks) != 0 && errno == EOPNOTSUPP;
}

/// `device` is its folder under /sys.
bool is_disk_in_memory(const fs::path& device) {
  std::error_code none;
  const fs::path real = fs::canonical(device, none);
  if (none) return false;
  if (fs::exists(real / "partition", none)) return is_disk_in_memory(real.parent_path());
  const std::string name = real.filename();
  std::string image;
  std::getline(std::ifstream(real / "loop/backing_file"), image);
  return image.ends_with(" (deleted)") || name.starts_with("ram") || name.starts_with("zram") ||
         (fs::exists(image, none) && is_in_memory(image)) ||
         std::ranges::any_of(fs::directory_iterator(real / "slaves", none), is_disk_in_memory);
}

/// btrfs gives each subvolume a device of its own, which is no disk.
bool has_btrfs_disk_in_memory(const fs::path& folder) {
  const Descriptor opened(open(folder.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  btrfs_ioctl_fs_info_args about{};
  if (!opened || ioctl(opened.get(), BTRFS_IOC_FS_INFO, &about) != 0) return false;
  std::string uuid = to_hex(about.fsid);
  for (const std::size_t at : {20U, 16U, 12U, 8U}) uuid.insert(at, 1, '-');
  std::error_code none;
  return std::ranges::any_of(fs::directory_iterator("/sys/fs/btrfs/" + uuid + "/devices", none),
                             is_disk_in_memory);
}

/// Only its options say which disk that is. The path may be out of sight, so it can only show harm.
fs::path upper_layer_of(const fs::path& overlay) {
  fs::path upper = mount_of(overlay).value_or(Mount{}).upper_layer;
  std::error_code unseen;
  const bool is_it = fs::exists(upper, unseen) && device_of(upper) != device_of(overlay) &&
                     file_system_of(upper).f_blocks == file_system_of(overlay).f_blocks;
  return is_it ? upper : fs::path();
}

/// Some derive their id from a UUID. The rest give the device's number, which a reboot may change.
std::array<std::uint32_t, 3> lasting_id_of(const fs::path& path) {
  const struct statfs system = file_system_of(path);
  const auto [low, high] = std::bit_cast<std::array<std::uint32_t, 2>>(system.f_fsid);
  return {static_cast<std::uint32_t>(system.f_type), high == 0 ? 0 : low, high};
}

}  // namespace

fs::path nearest_existing(const fs::path& path) {
  std::error_code unknown;
  fs::path found = fs::absolute(path / ".", unknown);
  while (found.has_relative_path() && !fs::exists(found, unknown)) found = found.parent_path();
  const fs::path real = fs::canonical(found, unknown);
  return unknown ? found : real;
}

bool is_in_memory(const fs::path& folder) {
  const fs::path path = nearest_existing(folder);
  const struct statfs system = file_system_of(path);
  const auto type = static_cast<std::uint32_t>(system.f_type);
  if (type == BTRFS_SUPER_MAGIC) return has_btrfs_disk_in_memory(path);
  if (type == OVERLAYFS_SUPER_MAGIC) {
    const fs::path upper = upper_layer_of(path);
    return has_upper_layer_in_memory(path, system) || (!upper.empty() && is_in_memory(upper));
  }
  const dev_t device = device_of(path);
  return type == TMPFS_MAGIC || type == RAMFS_MAGIC || type == HUGETLBFS_MAGIC ||
         is_disk_in_memory(fmt::format("/sys/dev/block/{}:{}", major(device), minor(device)));
}

bool is_seen_in_memory(const fs::path& folder) try {
  return is_in_memory(folder);
} catch (const std::system_error&) {
  return false;
}

bool is_a_trial() {
  const char* given = std::getenv("MESHTIME_TRIAL");  // NOLINT(concurrency-mt-unsafe): set before any thread.
  return given != nullptr && std::string_view(given) == "1";
}

void require_lasting(const fs::path& folder) {
  if (is_a_trial() || !is_seen_in_memory(folder)) return;
  throw BadInput(fmt::format(
      "{} is kept in memory, so a reboot would lose its records. Put it on a disk, or set MESHTIME_TRIAL=1 "
      "if this is only a trial",
      folder.string()));
}

bool is_within(const fs::path& path, const fs::path& folder) {
  return std::ranges::mismatch(folder, path).in1 == folder.end();
}

bool is_mount_root(const fs::path& folder) {
  const struct statx found = status_of(folder);
  // Linux has told since 5.8.
  if ((found.stx_attributes_mask & STATX_ATTR_MOUNT_ROOT) == 0)
    return mount_of(folder).value_or(Mount{"/"}).point == folder;
  return (found.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

bool begins_a_volume(const fs::path& folder) {
  return (status_of(folder).stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 || !folder.has_relative_path() ||
         device_of(folder) != device_of(folder.parent_path());
}

std::uint64_t birthmark_of(const fs::path& folder) {
  const struct statx found = status_of(folder);
  const auto type = static_cast<std::uint32_t>(file_system_of(folder).f_type);
  // These may number their files anew at each mount.
  const bool renumbers = type == MSDOS_SUPER_MAGIC || type == EXFAT_SUPER_MAGIC || type == FUSE_SUPER_MAGIC ||
                         type == OVERLAYFS_SUPER_MAGIC;
  const statx_timestamp born = (found.stx_mask & STATX_BTIME) != 0 ? found.stx_btime : statx_timestamp{};
  return mixed({renumbers ? 0 : found.stx_ino, static_cast<std::uint64_t>(born.tv_sec), born.tv_nsec});
}

std::uint64_t disk_of(const fs::path& folder) {
  const auto [type, low, high] = lasting_id_of(nearest_existing(folder));
  return mixed({type, low, high});
}

std::uint64_t volume_of(const fs::path& folder) {
  fs::path root = nearest_existing(folder);
  while (!begins_a_volume(root)) root = root.parent_path();
  const auto [type, low, high] = lasting_id_of(root);
  return mixed({type, low, high, birthmark_of(root)});
}

}  // namespace meshtime
