#include "collect_sources.h"

#include <fmt/core.h>
#include <unistd.h>

#include "common/base/error.h"
#include "host/ipc/page.h"
#include "host/ipc/protocol.h"
#include "host/os/folder.h"
#include "host/provision/folder.h"
#include "host/store/store.h"
#include "inquiry/archive.h"

namespace meshtime::cli {
namespace {

namespace fs = std::filesystem;

/// Where the package puts a device's folder.
constexpr const char* kInstalledFolder = "var/lib/meshtime";

/// Disks are packed and imaged under too many endings to list, so any file may be one unless it is plainly a
/// document.
bool may_hold_a_disk(const fs::path& file) {
  constexpr std::uintmax_t kLeastImage = 64 << 10;
  static const std::set<std::string> documents{".csv",    ".doc",  ".docx", ".htm",      ".html",   ".jpeg",
                                               ".jpg",    ".json", ".log",  ".md",       ".md5",    ".odt",
                                               ".pdf",    ".pem",  ".png",  ".receipts", ".record", ".roster",
                                               ".sha256", ".toml", ".tsv",  ".txt",      ".xls",    ".xlsx"};
  std::error_code unknown;
  if (!file.has_extension())
    return file.filename() != kRosterFile && fs::file_size(file, unknown) >= kLeastImage;
  std::string ending = file.extension();
  for (char& letter : ending) letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  return !documents.contains(ending);
}

}  // namespace

std::set<fs::path> store_files(const fs::path& folder) {
  std::set<fs::path> files;
  std::error_code unlisted;
  for (const fs::directory_entry& file : fs::directory_iterator(folder, unlisted)) {
    if (file.path().filename().string().starts_with(kStoreFile) && file.is_regular_file(unlisted))
      files.insert(file);
  }
  return files;
}

bool has_socket(const fs::path& folder) {
  std::error_code unreadable;
  return fs::exists(folder / ipc::kSocketFile, unreadable) || spare_is_trusted(folder);
}

bool is_device(const fs::path& folder) { return !store_files(folder).empty() || has_socket(folder); }

bool is_archive(const fs::path& folder) {
  std::error_code unreadable;
  if (!fs::is_directory(folder, unreadable) || access(folder.c_str(), X_OK) != 0) return false;
  // It may have lost the mark of its format.
  return inquiry::Archive::exists(folder) || (fs::is_directory(folder / "logs", unreadable) &&
                                              fs::is_regular_file(folder / "sources", unreadable));
}

void SourceSearch::add(const fs::path& named) {
  std::error_code unlisted;
  (void)fs::directory_iterator(named, unlisted);
  if (!unlisted && search(named, true)) return;
  throw BadInput(fmt::format("{} is neither a device's folder, nor an archive, nor a folder of them: {}",
                             named.string(),
                             unlisted ? unlisted.message() : fmt::format("there is no {}", kStoreFile)));
}

/// Returns whether it found a source. In a folder that `holds_disks`, whatever gives none is passed over
/// aloud. A device's folder, or a whole disk, has other things in it too.
bool SourceSearch::search(const fs::path& given, bool holds_disks) {
  const fs::path folder = fs::canonical(given);
  if (std::ranges::mismatch(target_, folder).in1 == target_.end() || !searching_.insert(folder).second)
    return true;
  const bool archive = is_archive(folder);
  bool found = archive || is_device(folder);
  if (found) sources.insert(folder);
  std::error_code error;
  const bool whole_disk = fs::exists(folder / kInstalledFolder, error);
  holds_disks = holds_disks && !found && !whole_disk;
  const bool must_list = holds_disks || found;

  std::set<std::string> barren;
  for (const fs::directory_entry& inner : fs::directory_iterator(folder, error)) {
    const fs::path& path = inner.path();
    if (inquiry::is_litter(path) || (archive && path.filename() == "logs")) continue;
    if (!inner.is_directory(error)) {
      // A device's page is a link into memory, which no disk brings with it.
      const bool dangles = !inner.exists(error) && path.filename() != ipc::kPageFile;
      if ((holds_disks && may_hold_a_disk(path)) || (must_list && dangles))
        barren.insert(
            fmt::format("{}: it is not a folder. If it holds a disk, unpack or mount it", path.string()));
    } else if (access(path.c_str(), R_OK | X_OK) != 0) {
      if (must_list)
        passed_over.insert(fmt::format("{}: it cannot be read: {}", path.string(), errno_text()));
    } else if ((must_list || !inner.is_symlink(error)) && search(path, holds_disks)) {
      found = true;
    } else if (holds_disks) {
      barren.insert(fmt::format("{}: there is no {} in it", path.string(), kStoreFile));
    }
  }
  if (found) passed_over.merge(barren);
  searching_.erase(folder);
  return found;
}

}  // namespace meshtime::cli
