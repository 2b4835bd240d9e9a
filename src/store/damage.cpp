#include "store/damage.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <array>
#include <fstream>

#include "base/codec.h"
#include "os/folder.h"
#include "store/database.h"
#include "store/store.h"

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

}  // namespace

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
  for (std::int64_t page = sound_pages; load(kLogHeader + page * stride); ++page) {
    if (field(8).word<std::uint64_t>() == salt && field(4).word<std::uint32_t>() != 0) ++commits;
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
  // The old log goes first and for good, since it must never be replayed into the new file.
  if (std::filesystem::exists(log_of(file)))
    std::filesystem::rename(log_of(file), log_of(aside / kStoreFile));
  sync_folder(folder);
  std::filesystem::rename(file, aside / kStoreFile);
  std::filesystem::rename(fresh, file);
  remove_fresh();
  sync_folder(aside);
  sync_folder(folder);
  return fmt::format("{} sound rows were carried over, and the old files are in {}", rows, aside.string());
}

}  // namespace meshtime
