#include "collect_sources.h"

#include <fmt/core.h>
#include <unistd.h>

#include "common/base/error.h"
#include "common/base/text.h"
#include "host/ipc/page.h"
#include "host/ipc/protocol.h"
#include "host/os/folder.h"
#include "host/provision/folder.h"
#include "host/store/page_sums.h"
#include "host/store/raw_file.h"
#include "host/store/recovery.h"
#include "host/store/store.h"
#include "inquiry/archive.h"
#include "stream/first_tries.h"

namespace meshtime::cli {
namespace {

namespace fs = std::filesystem;

/// Where the package puts a device's folder.
constexpr const char* kInstalledFolder = "var/lib/meshtime";
constexpr const char* kLostAndFound = "lost+found";

std::string no_store() {
  return fmt::format("there is no {} in it. If that was packed or renamed, undo it", kStoreFile);
}

std::string store_advice() {
  return fmt::format("if it is a store, put it in a folder of its own, unpacked, as {}", kStoreFile);
}

std::string unreadable(const fs::path& folder) {
  return fmt::format("{}: it cannot be read: {}. Try sudo", folder.string(), errno_text());
}

std::string ending_of(const fs::path& file) {
  std::string ending = file.extension();
  for (char& letter : ending) letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  return ending;
}

bool is_trash(const fs::path& folder) {
  static const std::set<fs::path> names{"Trash", "$RECYCLE.BIN", "$Recycle.Bin", "#recycle"};
  return names.contains(folder) || folder.string().starts_with(".Trash");
}

/// Nobody puts a disk in such a folder to keep it.
bool is_kept_by_a_desktop(const fs::path& folder) {
  static const std::set<fs::path> names{".cache",          ".DocumentRevisions-V100",  ".fseventsd",
                                        ".Spotlight-V100", ".TemporaryItems",          "@eaDir",
                                        "__MACOSX",        "System Volume Information"};
  return is_trash(folder) || names.contains(folder);
}

/// It plainly holds other files.
bool is_packed(const fs::path& file) {
  static const std::set<std::string> endings{".7z",    ".cpio", ".dd",  ".e01",  ".img", ".iso",
                                             ".qcow2", ".rar",  ".tar", ".tbz2", ".tgz", ".tzst",
                                             ".vhd",   ".vhdx", ".txz", ".vmdk", ".zip"};
  // It may then have been compressed, encrypted and split, as in `x.tar.gz.gpg.001`.
  for (fs::path name = file.filename(); name.has_extension(); name = name.stem()) {
    if (endings.contains(ending_of(name))) return true;
  }
  return false;
}

/// SQLite's index of a log, and a draft of a mended store, hold nothing that the store does not.
bool is_renamed_store(const fs::path& file) {
  const std::string name = file.filename();
  return name.starts_with(kStoreFile) && !name.ends_with("-shm") &&
         !name.starts_with(std::string(kStoreFile) + ".new");
}

/// By its first page, whatever its name.
bool is_a_store(const fs::path& file) {
  constexpr std::string_view kTable = "CREATE TABLE item(key BLOB";
  std::error_code unknown;
  if (file.filename().string().starts_with(std::string(kStoreFile) + ".new") ||
      !fs::is_regular_file(file, unknown) || fs::file_size(file, unknown) % 512 != 0)
    return false;
  try {
    const Bytes page = RawFile(file).read(0, kPageBytes);
    return as_text(page).starts_with("SQLite format 3") && as_text(page).find(kTable) != std::string::npos &&
           !inquiry::is_excerpt(file);
  } catch (const std::exception&) {
    return false;
  }
}

/// On a disk that is mounted whole, only the system writes to these.
bool is_the_systems(const fs::path& file, const fs::path& disk) {
  static const std::set<fs::path> folders{
      "bin", "boot",      "initrd.img",     "initrd.img.old", "var/backups/alternatives.tar.0",
      "lib", "lib64",     "sbin",           "snap",           "swap.img",
      "usr", "var/cache", "var/lib/docker", "var/lib/dpkg",   "var/log"};
  return !disk.empty() && std::ranges::any_of(folders, [&](const fs::path& each) {
    const fs::path folder = disk / each;
    return std::ranges::mismatch(folder, file).in1 == folder.end();
  });
}

/// A store may have been put down among the folders of other devices. One that is in use has its key by it.
bool is_among_disks(const fs::path& folder) {
  std::error_code error;
  if (fs::exists(folder / kKeyFile, error)) return false;
  return std::ranges::any_of(fs::directory_iterator(folder, error), [](const fs::path& inner) {
    return !inner.filename().string().starts_with("damaged") && is_device(inner);
  });
}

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
  return !documents.contains(ending_of(file));
}

/// As many as can be listed.
std::vector<fs::directory_entry> entries_in(const fs::path& folder, std::set<std::string>& problems) {
  std::vector<fs::directory_entry> entries;
  std::error_code error;
  for (fs::directory_iterator next(folder, error); !error && next != fs::directory_iterator();
       next.increment(error))
    entries.push_back(*next);
  // ext4 leaves a bad block of names out in silence, but then fails to look one up.
  if (!error && access((folder / kStoreFile).c_str(), F_OK) != 0 &&
      (errno == EIO || errno == EBADMSG || errno == EUCLEAN))
    error.assign(errno, std::generic_category());
  if (error && error != std::errc::no_such_file_or_directory)
    problems.insert(fmt::format("{}: it cannot be listed in full: {}", folder.string(), error.message()));
  return entries;
}

/// For something that is no folder. Empty unless it may hold logs.
std::string advice_on(const fs::directory_entry& file, bool among_disks, bool must_list,
                      const fs::path& disk) {
  if ((is_renamed_store(file) && may_hold_a_disk(file)) || (!is_the_systems(file, disk) && is_a_store(file)))
    return store_advice();
  std::error_code error;
  // A device's page is a link into memory, which no disk brings with it.
  const bool dangles = !file.exists(error) && file.path().filename() != ipc::kPageFile;
  const bool may_hold_logs = (is_packed(file) && may_hold_a_disk(file) && !is_the_systems(file, disk)) ||
                             (among_disks && may_hold_a_disk(file)) || (must_list && dangles);
  return may_hold_logs ? "it is not a folder. If it holds a disk, unpack or mount it" : "";
}

}  // namespace

std::set<fs::path> store_files(const fs::path& folder) {
  std::set<fs::path> files;
  std::error_code unreadable;
  for (const fs::path& file : files_of_store(folder / kStoreFile)) {
    if (fs::is_regular_file(file, unreadable)) files.insert(file);
  }
  return files;
}

bool has_socket(const fs::path& folder) {
  std::error_code unreadable;
  return fs::exists(folder / ipc::kSocketFile, unreadable) || spare_is_trusted(folder);
}

bool is_device(const fs::path& folder) { return !store_files(folder).empty() || has_socket(folder); }

bool is_archive(const fs::path& folder) { return inquiry::Archive::has_remains(folder); }

void SourceSearch::add(const fs::path& named) {
  std::error_code unlisted;
  (void)fs::directory_iterator(named, unlisted);
  const std::set<fs::path> known = sources;
  if (!unlisted && search(named, true, {})) {
    // What was deleted may be a bad copy, so it is read only if it is named.
    for (const fs::path& each : std::set(sources)) {
      const std::string advice =
          fmt::format("{}: it is in the trash. Put it back, or empty that", each.string());
      passed_over.erase(advice);
      if (known.contains(each) ||
          std::ranges::none_of(each.lexically_relative(fs::canonical(named)), is_trash))
        continue;
      sources.erase(each);
      passed_over.insert(advice);
    }
    return;
  }
  if (!unlisted && std::ranges::any_of(fs::directory_iterator(named), is_renamed_store))
    return void(passed_over.insert(fmt::format("{}: {}", named.string(), no_store())));
  throw BadInput(fmt::format("{} is neither a device's folder, nor an archive, nor a folder of them: {}",
                             named.string(), unlisted ? unlisted.message() : no_store()));
}

/// A hidden folder may be a device's, and a check of a file system puts what it finds in `lost+found`.
bool SourceSearch::search_litter(const fs::path& path, bool must_list, const fs::path& disk) {
  std::error_code unknown;
  if (!fs::is_directory(fs::symlink_status(path, unknown))) {
    if (!is_the_systems(path, disk) && is_a_store(path))
      passed_over.insert(fmt::format("{}: {}", path.string(), store_advice()));
    return false;
  }
  if (access(path.c_str(), R_OK | X_OK) != 0) {
    const std::string advice = unreadable(path);
    if ((must_list || path.filename() == kLostAndFound) && !is_kept_by_a_desktop(path.filename()))
      passed_over.insert(advice);
    return false;
  }
  SourceSearch inner(target_);
  inner.searching_ = searching_;
  const bool found = inner.search(path, false, disk);
  sources.merge(inner.sources);
  for (const std::string& advice : inner.passed_over) {
    if (std::ranges::none_of(fs::path(advice).lexically_relative(path.parent_path()), is_kept_by_a_desktop))
      passed_over.insert(advice);
  }
  return found;
}

static bool is_the_archives(const fs::path& part) {
  const fs::path folder = part.parent_path();
  const fs::path name = part.filename();
  // An archive has taken all that can be read of what it has set aside, but for format 1.
  if (name == "damaged") return fs::exists(folder / inquiry::kSegmentsFolder) && !is_device(folder);
  return name == "logs" || name == inquiry::kSegmentsFolder || name == inquiry::kSealsFolder ||
         name == stream::kTriesFile;
}

/// Returns whether it found a source. In a folder that `holds_disks`, whatever gives none is passed over
/// aloud. A device's folder, or a whole `disk`, has other things in it too, so there only what is packed is.
bool SourceSearch::search(const fs::path& given, bool holds_disks, fs::path disk) {
  const fs::path folder = fs::canonical(given);
  const bool is_inside = std::ranges::mismatch(target_, folder).in1 == target_.end();
  if (folder == target_ || (is_inside && inquiry::Archive::owns(folder)) || !searching_.insert(folder).second)
    return true;
  const bool archive = is_archive(folder);
  bool found = archive || is_device(folder);
  if (found) sources.insert(folder);
  std::error_code error;
  const bool whole_disk = fs::exists(folder / kInstalledFolder, error);
  if (whole_disk) disk = folder;
  holds_disks = holds_disks && !whole_disk && (!found || (!archive && is_among_disks(folder)));
  const std::set<fs::path> store = store_files(folder);
  const bool must_list = holds_disks || found;

  std::set<std::string> barren;
  std::set<std::string>& named = holds_disks ? barren : passed_over;
  for (const fs::directory_entry& inner : entries_in(folder, passed_over)) {
    const fs::path& path = inner.path();
    if (store.contains(path) || (archive && is_the_archives(path))) continue;
    if (inquiry::is_litter(path)) {
      found = search_litter(path, must_list, disk) || found;
    } else if (!inner.is_directory(error)) {
      if (const std::string advice = advice_on(inner, holds_disks, must_list, disk); !advice.empty())
        named.insert(fmt::format("{}: {}", path.string(), advice));
    } else if (access(path.c_str(), R_OK | X_OK) != 0) {
      if (must_list) passed_over.insert(unreadable(path));
    } else if ((must_list || !inner.is_symlink(error)) && search(path, holds_disks, disk)) {
      found = true;
    } else if (holds_disks) {
      barren.insert(fmt::format("{}: {}", path.string(), no_store()));
    }
  }
  if (found) passed_over.merge(barren);
  searching_.erase(folder);
  return found;
}

}  // namespace meshtime::cli
