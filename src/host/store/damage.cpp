#include "host/store/damage.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <array>
#include <fstream>
#include <utility>

#include "common/base/codec.h"
#include "host/os/folder.h"
#include "host/store/database.h"
#include "host/store/store.h"

namespace meshtime {
namespace {

constexpr int kMaxDamageFolders = 16;
constexpr std::size_t kRowsPerCommit = 1024;

std::size_t copy_sound_rows(const std::filesystem::path& from, const std::filesystem::path& to) {
  std::unique_ptr<Database> old;
  try {
    old = std::make_unique<Database>(from, Database::Access::read);
  } catch (const DatabaseError& error) {
    if (!error.damage) throw;
  }
  Database fresh(to, Database::Access::write);
  std::size_t rows = 0;
  fresh.begin();
  const auto keep = [&](const Row& row) {
    fresh.put(row);
    if (++rows % kRowsPerCommit != 0) return;
    fresh.commit();
    fresh.empty_log();
    fresh.begin();
  };
  if (old) old->salvage(keep);
  fresh.commit();
  fresh.empty_log();
  return rows;
}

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

int commits_beyond(const std::filesystem::path& log, std::int64_t sound_pages) {
  // The layout is section 4.1 of SQLite's file format.
  constexpr std::int64_t kLogHeader = 32;
  constexpr std::int64_t kPageHeader = 24;
  std::ifstream file(log, std::ios::binary);
  std::array<std::uint8_t, kPageHeader> header{};
  const auto load = [&](std::int64_t offset) {
    return file.seekg(offset).read(reinterpret_cast<char*>(header.data()), header.size()).good();
  };
  const auto field = [&](std::size_t offset) { return Reader(ByteView(header).subspan(offset)); };
  if (sound_pages < 0 || !load(0)) return 0;
  const std::int64_t stride = kPageHeader + field(8).word<std::uint32_t>();
  const auto salt = field(16).word<std::uint64_t>();
  int commits = 0;
  // A commit's last page is repeated to fill its sector, so a run of marked pages is one commit.
  bool marked = false;
  for (std::int64_t page = std::max<std::int64_t>(sound_pages - 1, 0); load(kLogHeader + page * stride);
       ++page) {
    if (field(8).word<std::uint64_t>() != salt) continue;
    const bool follows_mark = std::exchange(marked, field(4).word<std::uint32_t>() != 0);
    if (marked && !follows_mark && page >= sound_pages) ++commits;
  }
  return commits;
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
  std::size_t rows = 0;
  try {
    rows = copy_sound_rows(file, fresh);
  } catch (const DatabaseError&) {
    remove_fresh();
    std::filesystem::remove(aside);
    throw;
  }
  std::filesystem::rename(fresh, rebuilt_file(folder));
  remove_fresh();
  swap_in_rebuilt(folder, aside);
  return fmt::format("{} sound rows were carried over, and the old files are in {}", rows, aside.string());
}

}  // namespace meshtime
