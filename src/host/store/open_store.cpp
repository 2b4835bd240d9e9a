#include "host/store/open_store.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "host/os/folder.h"
#include "host/store/damage.h"
#include "host/store/raw_file.h"

namespace meshtime {
namespace {

constexpr std::uint64_t kKiB = 1024;
/// The write-ahead log is kept this long, in zeros, between folds.
constexpr std::uint64_t kReserveBytes = 256 * kKiB;
/// So many rows change no more pages than the reserve holds.
constexpr std::size_t kRowsInReserve = 4;
constexpr std::uint64_t kGrowthStep = 64 * kKiB;
/// Space that erased rows leave is kept for new ones up to this, and given back beyond it.
constexpr std::uint64_t kFreeBytesKept = 1024 * kKiB;
constexpr std::size_t kErasesPerFold = 2048;

std::uint64_t growth_of(const DiskRequest& request) {
  std::uint64_t bytes = 0;
  for (const Row& row : request.puts) bytes += stored_size(row.key.size(), row.value.size());
  return bytes;
}

}  // namespace

OpenStore::OpenStore(std::filesystem::path file, const std::function<void(const std::string&)>& on_damage)
    : file_(std::move(file)), database_(std::in_place, file_, Database::Access::write) {
  growth_ = Descriptor(open(file_.c_str(), O_RDWR | O_CLOEXEC));
  sync_folder(file_.parent_path());
  LoggedCommits found = logged_commits(file_, &*database_);
  if (!found.damage.empty()) on_damage(fmt::format("{}", fmt::join(found.damage, "; ")));
  if (std::filesystem::exists(commit_log_of(file_))) log_.emplace(commit_log_of(file_), found);
  changes_ = std::move(found.changes);
  try {
    // What a killed daemon wrote may not be on the disk yet. This syncs it before anything is read.
    database_->checkpoint();
    fold();
    if (found.damage.empty()) return;
    database_->set_needs_commit_log(false);
    log_.reset();
    std::filesystem::remove(commit_log_of(file_));
  } catch (const DatabaseError& error) {
    // A disk that takes no writes can still be read.
    if (error.damage) throw;
    database_.emplace(file_, Database::Access::write);
  }
}

void OpenStore::start_log() {
  if (log_ && database_->needs_commit_log()) return;
  // The table is in the file before there is a log, so a log beside an empty file means damage.
  database_->begin();
  database_->commit();
  keep_reserve();
  if (!log_) {
    try {
      CommitLog::create(commit_log_of(file_));
    } catch (const std::system_error& error) {
      if (error.code() == std::errc::no_space_on_device) return;
      throw;
    }
    log_.emplace(commit_log_of(file_), read_commit_log(commit_log_of(file_)));
  }
  database_->set_needs_commit_log(true);
  keep_reserve();
}

void OpenStore::prepare(std::span<const DiskRequest> requests) {
  if (std::none_of(requests.begin(), requests.end(), writes)) return;
  start_log();
  std::uint64_t growth = 0;
  std::size_t logged = 0;
  for (const DiskRequest& request : requests) {
    growth += growth_of(request);
    logged += Changes::encode(request).size();
  }
  if (log_ && !log_->has_room(logged)) fold();
  if (find_room(growth)) return;
  if (changes_.erases() > 0) fold();
  if (find_room(growth)) return;
  for (const DiskRequest& request : requests) {
    if (!only_replaces(request)) throw DiskFull(fmt::format("{}: the disk is full", file_.string()));
  }
}

bool OpenStore::find_room(std::uint64_t bytes) {
  // The margin covers pages that split, and rows that are replaced by longer ones once the disk is full.
  const std::uint64_t needed = (changes_.growth() + bytes) * 5 / 4 + kGrowthStep;
  if (needed <= room_) return true;
  const std::uint64_t inside = database_->free_bytes();
  const std::uint64_t beyond =
      (needed - std::min(needed, inside) + kGrowthStep - 1) / kGrowthStep * kGrowthStep;
  if (beyond > 0 && !allocate_ahead(growth_, beyond)) return false;
  room_ = inside + beyond;
  return true;
}

bool OpenStore::only_replaces(const DiskRequest& request) {
  constexpr std::size_t kLeeway = 256;
  const auto size_now = [&](const Bytes& key) -> std::optional<std::size_t> {
    Bytes after = key;
    after.push_back(0);
    std::vector<Bytes> damaged;
    const std::vector<Row> found = read({key, after}, damaged);
    return found.empty() ? std::nullopt : std::optional(stored_size(key.size(), found[0].value.size()));
  };
  std::uint64_t freed = 0;
  for (const Row& row : request.puts) {
    if (const auto size = size_now(row.key)) freed += *size + kLeeway;
  }
  const std::uint64_t growth = growth_of(request);
  for (auto key = request.erases.begin(); freed < growth && key != request.erases.end(); ++key)
    freed += size_now(*key).value_or(0);
  return freed >= growth;
}

void OpenStore::stage(const DiskRequest& request) {
  const Bytes encoded = Changes::encode(request);
  changes_.replay(encoded);
  staged_.insert(staged_.end(), encoded.begin(), encoded.end());
}

std::vector<Row> OpenStore::read(const KeyRange& range, std::vector<Bytes>& damaged) {
  return changes_.read(&*database_, range, damaged);
}

void OpenStore::commit() {
  const Bytes staged = std::exchange(staged_, {});
  if (staged.empty()) return;
  if (log_ && log_->has_room(staged.size())) return log_->append(staged);
  // There is no log, or an empty one that is too short. One transaction keeps the commit whole.
  changes_.write_to(*database_, changes_.size());
  changes_ = {};
  room_ = 0;
  keep_reserve();
}

void OpenStore::tidy() {
  if (log_ && (log_->nearly_full() || changes_.erases() >= kErasesPerFold)) fold();
}

void OpenStore::fold() {
  if (changes_.empty()) return;
  write_changes();
  changes_ = {};
  room_ = 0;
  log_->next_lap();
  keep_reserve();
  if (database_->free_bytes() >= 2 * kFreeBytesKept) shrink();
}

void OpenStore::shrink() {
  // Moving a page changes up to three. The first step fits the reserve, and each makes room for a larger one.
  constexpr std::uint64_t kLongestStep = 8 * kFreeBytesKept;
  for (std::uint64_t step = kReserveBytes / 8; step <= kLongestStep; step += step / 2) {
    const std::uint64_t unused = database_->free_bytes();
    if (unused < kFreeBytesKept + Database::kPageBytes) break;
    database_->shrink(std::min(step, unused - kFreeBytesKept));
    database_->checkpoint();
  }
  keep_reserve();
}

void OpenStore::write_changes() {
  try {
    changes_.write_to(*database_, changes_.size());
  } catch (const DatabaseError& error) {
    if (error.damage) throw;
    database_.emplace(file_, Database::Access::write);
    changes_.write_to(*database_, kRowsInReserve);
  }
}

void OpenStore::keep_reserve() {
  database_->empty_log();
  try {
    allocate_file(log_of(file_), kReserveBytes);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_space_on_device) throw;
  }
}

void OpenStore::close() {
  fold();
  database_->set_needs_commit_log(false);
  keep_reserve();
}

}  // namespace meshtime
