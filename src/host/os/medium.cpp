#include "host/os/medium.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/btrfs.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <mntent.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <fstream>
#include <memory>

#include "common/base/error.h"
#include "common/base/text.h"
#include "host/os/descriptor.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;

// Both are all zeros if they cannot be had.

struct statx status_of(const fs::path& path) {
  struct statx found {};
  statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &found);
  return found;
}

struct statfs file_system_of(const fs::path& path) {
  struct statfs found {};
  statfs(path.c_str(), &found);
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
  const dev_t device = device_of(overlay);
  const std::string numbers = fmt::format(" {}:{} ", major(device), minor(device));
  constexpr std::string_view kOption = ",upperdir=";
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    const std::size_t at = line.find(kOption);
    if (at == std::string::npos || line.find(numbers) == std::string::npos) continue;
    line.erase(0, at + kOption.size());
    fs::path upper = line.substr(0, line.find(','));
    const auto is_it = file_system_of(upper).f_blocks == file_system_of(overlay).f_blocks;
    if (is_it && device_of(upper) != device) return upper;
  }
  return {};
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

bool is_a_trial() {
  const char* given = std::getenv("MESHTIME_TRIAL");  // NOLINT(concurrency-mt-unsafe): set before any thread.
  return given != nullptr && std::string_view(given) == "1";
}

void require_lasting(const fs::path& folder) {
  if (is_a_trial() || !is_in_memory(folder)) return;
  throw BadInput(fmt::format(
      "{} is kept in memory, so a reboot would lose its records. Put it on a disk, or set MESHTIME_TRIAL=1 "
      "if this is only a trial",
      folder.string()));
}

bool is_mount_root(const fs::path& folder) {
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

std::uint64_t volume_of(const fs::path& folder) {
  fs::path root = nearest_existing(folder);
  while (!is_mount_root(root)) root = root.parent_path();
  const struct statfs system = file_system_of(root);
  const auto [low, high] = std::bit_cast<std::array<std::uint32_t, 2>>(system.f_fsid);
  // Some derive their id from a UUID. The rest give the device's number, which a reboot may change.
  return mixed({static_cast<std::uint32_t>(system.f_type), high == 0 ? 0 : low, high, birthmark_of(root)});
}

bool may_be_a_mount_point(const fs::path& folder) {
  std::error_code unknown;
  const bool is_temporary =
      (fs::status(folder.parent_path(), unknown).permissions() & fs::perms::sticky_bit) != fs::perms::none;
  return !is_mount_root(folder) && device_of(folder) == device_of("/") && !is_temporary;
}

bool awaits_a_disk(const fs::path& folder) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent(_PATH_MNTTAB, "re"), endmntent);
  const fs::path real = nearest_existing(folder);
  std::array<char, 4 * PATH_MAX> text{};
  for (mntent line{}; table && getmntent_r(table.get(), &line, text.data(), text.size()) != nullptr;) {
    // By its name and not by what it is, as another line's server may hang.
    const fs::path point = (fs::path(line.mnt_dir) / "").lexically_normal().parent_path();
    const auto is_under = [&](const fs::path& path) {
      return std::ranges::mismatch(point, path).in1 == point.end();
    };
    if (point.is_absolute() && point.has_relative_path() &&
        (is_under(real) || is_under(fs::absolute(folder).lexically_normal())) &&
        !(exists(point) && is_mount_root(point)))
      return true;
  }
  return false;
}

}  // namespace meshtime
