#include "archive/mount_note.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>

#include "common/base/error.h"
#include "common/base/text.h"
#include "common/crypto/crypto.h"
#include "host/os/files.h"

namespace meshtime::archive {
namespace {

/// 0 if there is no such path.
std::uint64_t file_system_of(const std::filesystem::path& path) {
  struct stat found {};
  return stat(path.c_str(), &found) == 0 ? found.st_dev : 0;
}

/// Of the path, or else of the nearest folder above it.
std::filesystem::path mount_point_of(const std::filesystem::path& given) {
  std::filesystem::path path = std::filesystem::weakly_canonical(std::filesystem::absolute(given));
  while (path.has_relative_path() &&
         (file_system_of(path) == 0 || file_system_of(path) == file_system_of(path.parent_path())))
    path = path.parent_path();
  return path;
}

/// Whether `inner` is `outer`, or lies under it.
bool is_within(const std::filesystem::path& inner, const std::filesystem::path& outer) {
  return std::mismatch(outer.begin(), outer.end(), inner.begin(), inner.end()).first == outer.end();
}

std::string text_in(const std::filesystem::path& note) {
  return std::filesystem::exists(note) ? std::string(as_text(map_file(note, 65'536).bytes)) : "";
}

}  // namespace

bool is_unmounted(const std::filesystem::path& archive, bool exists, const std::filesystem::path& note) {
  const std::string head = archive.string() + "\n";
  const std::string noted = text_in(note);
  if (!noted.starts_with(head)) return false;
  const std::filesystem::path was = noted.substr(head.size(), noted.find('\n', head.size()) - head.size());
  const std::filesystem::path point = mount_point_of(archive);
  return was != point && (!exists || is_within(was, point));
}

void note_mount(const std::filesystem::path& archive, const std::filesystem::path& note) {
  const std::string text = archive.string() + "\n" + mount_point_of(archive).string() + "\n";
  if (text_in(note) != text) publish_file(note, bytes_of(text), Publish::replace);
}

std::string doubt_of_mount(const std::filesystem::path& folder, const std::filesystem::path& stem) {
  const std::filesystem::path path = (absolute(folder).lexically_normal() / "").parent_path();
  const auto note = std::filesystem::path(stem) +=
      ".mount-" + to_hex(sha256(bytes_of(path.string()))).substr(0, 8);
  try {
    if (is_unmounted(path, true, note))
      return fmt::format("the disk of {} is not mounted. To do without it, delete {}", path.string(),
                         note.string());
    note_mount(path, note);
  } catch (
      const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the note's disk may be read-only or full.
  }
  return {};
}

}  // namespace meshtime::archive
