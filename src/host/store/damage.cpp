#include "host/store/damage.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include "host/os/folder.h"
#include "host/store/salvage.h"
#include "host/store/sqlite_pages.h"
#include "host/store/store.h"

namespace meshtime {
namespace {

constexpr int kMaxDamageFolders = 16;

std::filesystem::path rebuilt_file(const std::filesystem::path& folder) {
  return (folder / kStoreFile) += ".rebuilt";
}

/// Each step may be repeated, so this can be cut short anywhere.
void swap_in_rebuilt(const std::filesystem::path& folder, const std::filesystem::path& aside) {
  const std::filesystem::path file = folder / kStoreFile;
  sync_folder(folder);
  for (const std::filesystem::path& old : {log_of(file), file}) {
    if (std::filesystem::exists(old)) std::filesystem::rename(old, aside / old.filename());
  }
  // The old log must be gone for good, or it would be replayed into the new file.
  sync_folder(aside);
  sync_folder(folder);
  std::filesystem::rename(rebuilt_file(folder), file);
  sync_folder(folder);
}

}  // namespace

void finish_rebuild(const std::filesystem::path& folder) {
  if (std::filesystem::exists(rebuilt_file(folder))) swap_in_rebuilt(folder, make_damage_folder(folder));
}

void check_files(const std::filesystem::path& file) {
  const auto fail = [&](const std::string& how) {
    throw DatabaseError(fmt::format("{} is damaged: {}", file.string(), how), true);
  };
  const SqlitePages pages(file);
  const bool has_commit_log = std::filesystem::exists(commit_log_of(file));
  // Beside a commit log, a commit that a power cut tore is in that log too.
  if (pages.hidden_commits() > (has_commit_log ? 1 : 0))
    fail(fmt::format("a bad byte in its write-ahead log hides {} commits", pages.hidden_commits()));
  const std::uint64_t size = RawFile(file).size();
  if (size == 0 && (has_commit_log || pages.count() > 0)) fail("it is missing or empty");
  // A power cut can stop the file from growing, but the pages that it lacks are then in the log.
  if (size % pages.page_bytes() != 0 &&
      pages.versions(static_cast<std::uint32_t>(size / pages.page_bytes() + 1)) == 1)
    fail("it ends in the middle of a page");
}

LoggedCommits logged_commits(const std::filesystem::path& file, const Database* database) {
  const std::filesystem::path log = commit_log_of(file);
  if (std::filesystem::exists(log)) return read_commit_log(log);
  if (database == nullptr || !database->needs_commit_log()) return {};
  return {.damage = {fmt::format("{} is damaged: {} is missing, so the latest commits are lost",
                                 file.string(), log.filename().string())}};
}

std::filesystem::path make_damage_folder(const std::filesystem::path& folder) {
  for (int number = 1; number <= kMaxDamageFolders; ++number) {
    std::filesystem::path aside = folder / fmt::format("damaged-{}", number);
    if (mkdir(aside.c_str(), 0700) == 0) return aside;
  }
  throw_errno("cannot make another damaged-N folder in " + folder.string());
}

std::string rebuild_store(const std::filesystem::path& folder) {
  const std::filesystem::path file = folder / kStoreFile;
  const std::filesystem::path fresh = std::filesystem::path(file) += ".new";
  const auto remove_fresh = [&] {
    std::filesystem::remove(log_of(fresh));
    std::filesystem::remove(fresh);
  };
  remove_fresh();
  const std::filesystem::path aside = make_damage_folder(folder);
  std::string found;
  try {
    found = salvage(file, fresh);
  } catch (const std::runtime_error&) {
    remove_fresh();
    std::filesystem::remove(aside);
    throw;
  }
  std::filesystem::rename(fresh, rebuilt_file(folder));
  remove_fresh();
  swap_in_rebuilt(folder, aside);
  return fmt::format("{}. The old files are in {}", found, aside.string());
}

}  // namespace meshtime
