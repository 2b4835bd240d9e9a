#include "host/store/store.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "common/base/error.h"
#include "host/os/files.h"
#include "host/os/folder.h"
#include "host/store/old_formats.h"
#include "host/store/page_sums.h"
#include "host/store/raw_file.h"
#include "host/store/salvage.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kSpareBytes = 64 << 10;
/// A commit that changes no more of the file than this fits on a full disk.
constexpr std::uint64_t kMaxReserveBytes = 8 << 20;
/// A store of up to this size is checked throughout at the start. A larger one would hold up the time.
constexpr std::uint64_t kMaxCheckedBytes = 32 << 20;
/// Less than the rest between two passes of the background check, so that each reads the disk itself.
constexpr std::chrono::seconds kCachesLast{100};

/// A request fails, but the open store is sound.
struct Refusal : std::runtime_error {
  using std::runtime_error::runtime_error;
};

bool is_damage(const std::runtime_error& error) {
  const auto* known = dynamic_cast<const DatabaseError*>(&error);
  return known != nullptr && known->damage;
}

Descriptor open_journal(const fs::path& file) {
  Descriptor journal(open(journal_of(file).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!journal) throw_errno("cannot open " + journal_of(file).string());
  write_in_place(journal);
  return journal;
}

/// The last commit counts once the journal's header is wiped, which a killed daemon or a failed sync may have
/// done only in memory.
void settle_last_commit(const fs::path& file) {
  const Descriptor journal = open_journal(file);
  const std::array<char, 512> zeros{};
  if (!fs::is_empty(journal_of(file)) &&
      (pwrite64(journal.get(), zeros.data(), zeros.size(), 0) < 0 || fdatasync(journal.get()) != 0))
    throw_errno("cannot write " + journal_of(file).string());
  sync_folder(file.parent_path());
}

/// Keeps the journal long enough for an erase, and some room for the file to grow. False if the disk lacks
/// it.
bool keep_reserve(const fs::path& file, const Descriptor& database, std::uint64_t growth,
                  std::uint64_t unused) {
  const std::uint64_t size = fs::file_size(file);
  const bool fits = unused > growth + 2 * kSpareBytes;
  const auto steps = [](std::uint64_t bytes) {
    return static_cast<off_t>((bytes / kSpareBytes + 2) * kSpareBytes);
  };
  const off_t reserve =
      steps(std::min((fits ? size - unused + growth : size + growth) * 9 / 8, kMaxReserveBytes));
  while (posix_fallocate(open_journal(file).get(), 0, reserve) != 0) {
    if (!free_old_reserve(file)) return false;
  }
  const off_t end = steps(size + growth);
  return fits ||
         fallocate(database.get(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(size),
                   end - static_cast<off_t>(size)) == 0 ||
         errno == EOPNOTSUPP;
}

std::pair<time_t, long> modified_at(const Descriptor& file) {
  struct stat status {};
  fstat(file.get(), &status);
  return {status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
}

std::pair<dev_t, ino_t> inode_of(const Descriptor& file) {
  struct stat status {};
  fstat(file.get(), &status);
  return {status.st_dev, status.st_ino};
}

}  // namespace

Store::Store(const fs::path& folder, DamageReport report)
    : file_(folder / kStoreFile), folder_(identity_of(folder)), report_(std::move(report)), newest_(file_) {}

Store::~Store() {
  if (const std::string error = attempt([&] { bring_back(); }); !error.empty()) report_(error);
}

std::vector<DiskResult> Store::apply(std::span<const DiskRequest> requests) {
  std::vector<DiskResult> results;
  const bool together = requests.size() > 1 && attempt([&] { transact(requests, results); }).empty();
  // One at a time, so that a write that does not fit fails no other request.
  for (const DiskRequest& request : together ? requests.first(0) : requests) {
    std::string error = attempt([&] { transact({&request, 1}, results); });
    if (error.empty() || (met_damage_ && read_round_damage(request, results))) continue;
    results.push_back(
        {.token = request.token, .error = std::move(error), .losses = losses_, .skipped_rows = met_damage_});
  }
  // A sound file gives its free pages back at each commit.
  if (const auto room = room_in(file_.parent_path())) {
    for (DiskResult& result : results) result.free_bytes = room->bytes + unused_;
  }
  return results;
}

bool Store::read_round_damage(const DiskRequest& request, std::vector<DiskResult>& results) try {
  if (writes(request)) return false;
  open(false);
  const bool scans = database_ && database_->has_lost_index();
  if (!database_ || (!scans && !request.reads_round_damage)) {
    database_.reset();
    return false;
  }
  DiskResult result{.token = request.token, .losses = losses_, .skipped_rows = true};
  std::vector<Bytes> damaged;
  for (const KeyRange& range : request.reads)
    result.rows.push_back(scans ? database_->read_without_index(range, damaged)
                                : database_->read_round_damage(range, damaged));
  if (scans) result.skipped_rows = !damaged.empty();
  results.push_back(std::move(result));
  database_.reset();
  return true;
} catch (const std::runtime_error&) {
  database_.reset();
  return false;
}

// Commits that mixed cached pages with another file's would be lost too.
void Store::check_untouched() {
  const auto left = std::exchange(modified_, std::nullopt);
  if (!database_ || !left || left == modified_at(held_) || has_gone()) return;
  // A backup program may have put back only its date.
  if (database_->is_as_left()) return;
  checked_ = false;
  report_loss(fmt::format("another program wrote to {} while it was in use", file_.string()));
  try {
    replace_store(
        file_, true, [&](Database& to) { database_->copy_to(to); }, &held_);
  } catch (const std::runtime_error& error) {
    report_(fmt::format("it cannot be written again from memory: {}", error.what()));
  }
  database_.reset();
}

void Store::tidy() {
  if (const auto now = std::chrono::steady_clock::now(); database_ && now - cached_since_ > kCachesLast) {
    cached_since_ = now;
    database_->drop_cache();
    posix_fadvise(held_.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  if (!database_ || read_only_ || !may_rewrite_) return;
  const bool flipped = database_->has_flipped_bit();
  if (!flipped && database_->version() == kSummedVersion && write_in_place(held_)) return;
  if (flipped) report_(fmt::format("a bit of {} had flipped, and nothing is lost", file_.string()));
  may_rewrite_ = attempt([&] {
                   if (database_) rewrite();
                 }).empty();
}

/// Returns why the work failed, if it did. What looks like damage may be a bad read, so only the second time
/// is the store salvaged.
std::string Store::attempt(const std::function<void()>& work) {
  std::string damage;
  for (int round = 0;; ++round) {
    met_damage_ = false;
    try {
      met_damage_ = round == 2 && !can_roll_back(file_);
      if (met_damage_) try_to_salvage(damage);
      met_damage_ = false;
      work();
      return {};
    } catch (const Refusal& refusal) {
      return refusal.what();
    } catch (const std::runtime_error& error) {
      // After a failed write or sync nothing in memory can be trusted, so start again from the files.
      database_.reset();
      if (has_gone()) {
        round = -1;  // Nothing is wrong with it but that.
        continue;
      }
      if (!is_damage(error) || round == 2) return error.what();
      damage = error.what();
      posix_fadvise(held_.get(), 0, 0, POSIX_FADV_DONTNEED);
    }
  }
}

/// If there is no room to salvage the store, its sound pages are still served. That loses nothing more than
/// the first try showed, and is tried again only once there is more room.
void Store::try_to_salvage(const std::string& damage) {
  const std::uint64_t used = RawFile(file_).size() - std::min(unused_, RawFile(file_).size());
  const auto shortfall = [&] {
    const std::optional<DiskRoom> room = room_in(file_.parent_path());
    const std::uint64_t needed = used + kSpareBytes;
    return room ? needed - std::min(needed, room->bytes) : 0;
  };
  // Once most rows are erased, the journal's reserve has room for the rest, and for a reserve of theirs.
  if (lacked_ && shortfall() > 0 && is_whole_by_itself(file_) &&
      RawFile(journal_of(file_)).size() > 5 * used / 2 + 4 * kSpareBytes)
    fs::resize_file(journal_of(file_), 0);
  if (const std::uint64_t lacks = shortfall(); lacked_ && lacks > 0 && lacks + kSpareBytes > *lacked_)
    throw Refusal(damage + ", and the disk has no room to salvage it");
  checked_ = true;
  const bool noted = std::exchange(lacked_, shortfall()).has_value();
  if (!noted) note_loss();
  std::string found;
  const auto fill = [&](Database& to) {
    found = salvage(file_, to);
    newest_.show_loss();
  };
  const auto note_if_replaced = [&, old = inode_of(held_)] {
    if (inode_of(held_) == old) return;
    lacked_.reset();
    unused_ = 0;
    if (noted) ++losses_;
  };
  try {
    const fs::path aside = replace_store(file_, true, fill, &held_);
    report_(fmt::format("{}; {}. The old files are in {}", damage, found, aside.string()));
  } catch (const std::runtime_error&) {
    note_if_replaced();
    throw;
  }
  note_if_replaced();
}

/// Appends a result for every request, or for none.
void Store::transact(std::span<const DiskRequest> requests, std::vector<DiskResult>& results) {
  const bool writing = std::ranges::any_of(requests, writes);
  check_untouched();
  open(writing);
  if (std::ranges::any_of(requests, [&](const DiskRequest& one) { return one.losses_noted == losses_; }))
    newest_.forget_loss();
  std::uint64_t growth = 0;
  for (const DiskRequest& request : requests) {
    for (const Row& row : request.puts) growth += stored_size(row.key.size(), row.value.size());
  }
  if (writing && !keep_reserve(file_, held_, growth, unused_) &&
      std::ranges::any_of(requests, [&](const DiskRequest& request) { return adds_rows(request); }))
    throw Refusal(fmt::format("{}: the disk is full", file_.string()));
  std::vector<DiskResult> done;
  std::vector<Bytes> damaged;
  std::optional<Bytes> added;
  std::vector<Bytes> all_added;
  bool unnamed = false;
  if (writing && (lacked_ || unused_ > 0)) database_->keep_free_pages();
  if (writing) database_->begin();
  for (const DiskRequest& request : requests) {
    for (const Bytes& key : request.erases) {
      unnamed = newest_.release(key) || unnamed || added == key;
      if (added == key) added.reset();
      database_->erase(key);
    }
    for (const Row& row : request.puts) {
      if (database_->put(row)) added = all_added.emplace_back(row.key);
    }
    DiskResult& result = done.emplace_back(DiskResult{.token = request.token});
    const std::size_t damaged_before = damaged.size();
    for (const KeyRange& range : request.reads) {
      result.rows.push_back(database_ ? database_->read(range, damaged) : std::vector<Row>());
      std::erase_if(result.rows.back(),
                    [&](const Row& row) { return std::ranges::count(unsettled_, row.key) > 0; });
    }
    result.skipped_rows = damaged.size() > damaged_before;
  }
  if (writing) {
    unsettled_ = std::move(all_added);
    database_->commit();
    unsettled_.clear();
    unused_ = database_->unused_bytes();
    if (unnamed && !added) added = database_->last_added();
    open(writing);  // The files may have been deleted meanwhile.
    if (added) newest_.name(*added);
  }
  modified_ = modified_at(held_);
  for (const Bytes& key : damaged) report_(fmt::format("the stored row {} fails its checksum", to_hex(key)));
  for (DiskResult& result : done) {
    result.losses = losses_;
  }
  std::ranges::move(done, std::back_inserter(results));
}

void Store::note_loss() {
  ++losses_;
  newest_.show_loss();
}

void Store::report_loss(const std::string& what) {
  note_loss();
  report_(what);
}

void Store::open(bool writing) {
  bring_back();
  if (database_ && !read_only_ && !fs::exists(journal_of(file_))) database_.reset();
  if (database_ && !(writing && read_only_)) return;
  database_.reset();
  try {
    read_only_ = false;
    if (held_) hold(O_RDWR);
    database_ = open_store(
        file_, [this](const std::string& what) { report_loss(what); }, &held_);
    if (!held_) hold(O_RDWR);
    if (!database_ && !has_gone()) check_once();
    // Reading a store that was never written needs no space, so a device can start on a full disk.
    if (!database_ && !writing && !has_gone()) return;
    if (!database_ && !has_gone()) {
      replace_store(
          file_, false, [](Database& /*empty*/) {}, &held_);
      database_ = open_store(file_, report_);
    }
    if (has_gone()) throw std::runtime_error(file_.string() + " was deleted or replaced as it was opened");
    settle_last_commit(file_);
    unused_ = database_->unused_bytes();
    unsettled_.clear();
  } catch (const std::runtime_error& error) {
    // A disk that takes no writes can still be read, even with commits in the write-ahead log of version 0.1.
    const bool logged = fs::exists(file_) && fs::exists(log_of(file_)) && !fs::exists(commit_log_of(file_));
    database_.reset();
    if (writing || is_damage(error) || has_gone() || !(logged || is_whole_by_itself(file_))) throw;
    read_only_ = true;
    if (!held_) hold(O_RDONLY);
    database_ = std::make_unique<Database>(file_, logged ? Database::Access::write : Database::Access::read);
  }
  check_once();
}

void Store::check_once() {
  if (checked_) return;
  if (database_ && fs::file_size(file_) <= kMaxCheckedBytes) database_->check_structure();
  const std::string loss = newest_.shows_loss() ? "" : missing_newest_row(file_, database_.get());
  checked_ = true;
  if (!loss.empty()) report_loss(loss);
}

/// Takes hold of the file, but never lets go of one for another.
void Store::hold(int access) {
  Descriptor file(::open(file_.c_str(), access | O_CLOEXEC));
  if (file && (!held_ || inode_of(file) == inode_of(held_))) held_ = std::move(file);
}

bool Store::has_gone() const {
  const auto is_held = [this](const fs::path& name) {
    struct stat named {};
    if (stat(name.c_str(), &named) == 0) return inode_of(held_) == std::pair(named.st_dev, named.st_ino);
    return errno != ENOENT;  // A look that fails proves nothing.
  };
  return held_ && !is_held(file_) && !is_held(rebuilt_of(file_));
}

/// A file that was deleted can still be read while it is open, so it is not let go before it is copied.
void Store::bring_back() {
  if (!has_gone()) return;
  database_.reset();
  const std::string what = fmt::format("{} was deleted or replaced while in use", file_.string());
  if (char first = 0; pread(held_.get(), &first, 1, 0) < 0 && fs::exists(file_)) {
    // Its disk has dropped out, and been mounted again.
    held_ = {};
    checked_ = false;
    return;
  }
  // What was written under the mount point would be hidden once the disk is back.
  if (struct stat status{}; fstat(held_.get(), &status) == 0 && status.st_nlink > 0 && !fs::exists(file_) &&
                            identity_of(file_.parent_path()) != folder_)
    throw Refusal(fmt::format("{} has been unmounted or moved", file_.parent_path().string()));
  try {
    put_store_back(file_, held_);
  } catch (const std::runtime_error& error) {
    throw Refusal(fmt::format("{}, and cannot be written again: {}", what, error.what()));
  }
  report_(what + ", and has been written again");
}

/// Copies the open store into a new file.
void Store::rewrite() {
  replace_store(
      file_, false, [&](Database& to) { database_->copy_to(to); }, &held_);
  database_.reset();
}

bool Store::adds_rows(const DiskRequest& request) {
  return request.erases.empty() && std::ranges::any_of(request.puts, [&](const Row& row) {
           KeyRange only{row.key, row.key};
           only.to.push_back(0);
           std::vector<Bytes> damaged;
           return database_->read(only, damaged).empty();
         });
}

StoreView::StoreView(const std::filesystem::path& folder)
    : lock_(lock_folder(folder, Hold::shared)), reader_(folder / kStoreFile) {
  if (!std::filesystem::exists(folder / kStoreFile) && is_whole_by_itself(folder / kStoreFile))
    throw BadInput(fmt::format("there is no {}", (folder / kStoreFile).string()));
}

std::vector<Row> StoreView::read(const KeyRange& range, std::vector<Bytes>* damaged) const {
  std::vector<Bytes> unwanted;
  return reader_.read(range, damaged != nullptr ? *damaged : unwanted);
}

}  // namespace meshtime
