#include "host/os/mounts.h"

#include <fcntl.h>
#include <libmount.h>
#include <paths.h>
#include <sys/stat.h>

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "host/os/descriptor.h"
#include "host/os/medium.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;

std::string text_of(const char* field) { return field == nullptr ? "" : field; }

std::string option_of(libmnt_fs* line, const char* name) {
  char* value = nullptr;
  std::size_t size = 0;
  return mnt_fs_get_option(line, name, &value, &size) == 0 && value != nullptr ? std::string(value, size)
                                                                               : "";
}

/// In the file's order. A host may have no such file.
std::vector<Mount> mounts_in(const char* file) {
  const std::unique_ptr<libmnt_table, void (*)(libmnt_table*)> table(mnt_new_table(), mnt_unref_table);
  const std::unique_ptr<libmnt_iter, void (*)(libmnt_iter*)> each(mnt_new_iter(MNT_ITER_FORWARD),
                                                                  mnt_free_iter);
  const int result = table && each ? mnt_table_parse_file(table.get(), file) : -ENOMEM;
  if (result != 0 && result != -ENOENT)
    throw std::system_error(-result, std::generic_category(), std::string("cannot read ") + file);
  std::vector<Mount> mounts;
  for (libmnt_fs* line = nullptr; mnt_table_next_fs(table.get(), each.get(), &line) == 0;) {
    const std::string subvolume = option_of(line, "subvol");
    mounts.push_back({text_of(mnt_fs_get_target(line)), text_of(mnt_fs_get_root(line)),
                      text_of(mnt_fs_get_source(line)), mnt_fs_get_id(line), mnt_fs_get_parent_id(line),
                      mnt_fs_get_devno(line), option_of(line, "upperdir"),
                      subvolume.empty() ? fs::path() : (fs::path("/") / subvolume / "").lexically_normal(),
                      option_of(line, "subvolid")});
  }
  return mounts;
}

std::vector<Mount> mounted() { return mounts_in("/proc/self/mountinfo"); }

/// As systemd does for a service's ReadWritePaths. It shows only what the mount point has itself.
bool is_bound_onto_itself(const Mount& mount, const std::vector<Mount>& all) {
  const auto parent = std::ranges::find(all, mount.parent, &Mount::id);
  return parent != all.end() && parent->device == mount.device &&
         (parent->root / mount.point.lexically_relative(parent->point) / "").lexically_normal() ==
             mount.root / "";
}

/// One that is mounted where it lies in its parent looks just like a folder that is bound onto itself.
bool is_listed_subvolume(const Mount& mount, const Mount& listed) {
  return mount.subvolume == mount.root / "" &&
         (listed.subvolume == mount.subvolume ||
          (!listed.subvolume_id.empty() && listed.subvolume_id == mount.subvolume_id));
}

bool has_a_disk(const fs::path& point, const Mount& listed, const std::vector<Mount>& all) {
  const auto is_there = [&](const Mount& each) { return each.point == point; };
  const auto is_a_disk = [&](const Mount& each) {
    return is_there(each) && (!is_bound_onto_itself(each, all) || is_listed_subvolume(each, listed));
  };
  return exists(point) && is_mount_root(point) &&
         (std::ranges::none_of(all, is_there) || std::ranges::any_of(all, is_a_disk));
}

}  // namespace

std::optional<Mount> mount_of(const fs::path& real) {
  struct statx about {};
  if (statx(AT_FDCWD, real.c_str(), 0, STATX_MNT_ID, &about) != 0)
    throw_errno("cannot look at " + real.string());
  // Linux has told since 5.8.
  const bool has_id = (about.stx_mask & STATX_MNT_ID) != 0;
  std::optional<Mount> found;
  for (Mount& each : mounted()) {
    if (has_id ? std::cmp_equal(each.id, about.stx_mnt_id)
               : is_within(real, each.point) && (!found || is_within(each.point, found->point)))
      found = std::move(each);
  }
  return found;
}

fs::path missing_mount_above(const fs::path& folder) {
  const fs::path named = fs::absolute(folder).lexically_normal();
  const fs::path real = fs::weakly_canonical(named);
  const std::vector<Mount> now = mounted();
  for (const Mount& listed : mounts_in(_PATH_MNTTAB)) {
    fs::path point = (listed.point / "").lexically_normal().parent_path();
    if (!point.is_absolute() || !point.has_relative_path() || listed.source == listed.point) continue;
    const bool is_named = is_within(named, point);
    // One that is mounted is not looked at, as its server may hang.
    if (std::error_code unknown; std::ranges::count(now, point, &Mount::point) == 0) {
      if (fs::path target = fs::weakly_canonical(point, unknown); !unknown) point = std::move(target);
    }
    if ((is_named || is_within(real, point)) && !has_a_disk(point, listed, now)) return point;
  }
  return {};
}

}  // namespace meshtime
