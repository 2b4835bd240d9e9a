#include "archive/open_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "archive/draft.h"
#include "common/base/text.h"
#include "host/os/files.h"
#include "host/store/page_sums.h"
#include "host/store/raw_file.h"
#include "host/store/salvage.h"

namespace meshtime::archive {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kPageRows = 64;
constexpr std::size_t kNumberDigits = 12;
/// SQLite's header counts its commits, and then its pages.
constexpr std::size_t kPageCountAt = 28;
constexpr std::size_t kJournalHeaderBytes = 28;
constexpr unsigned kOpensCommit = 1;
constexpr unsigned kCommitGoesOn = 2;
/// A slow copy has later rows in its last page of rows, and in the one that its journal has.
constexpr std::size_t kMostStrayBytes = 2 * kPageBytes;
/// A commit that shows no progress for this long is read around, as one that will never end.
constexpr std::chrono::milliseconds kCommitPatience(300);

Bytes key_of(std::uint64_t number) {
  Writer key;
  key.word(number);
  return key.take();
}

Row row_of(const Parcel& parcel) {
  Writer value;
  value.word(parcel.salt);
  value.byte((parcel.opens_commit ? kOpensCommit : 0) | (parcel.ends_commit ? 0 : kCommitGoesOn));
  value.raw(parcel.pack);
  return {key_of(parcel.first), value.take()};
}

/// Null if it is malformed.
std::shared_ptr<const Parcel> parcel_in(const Row& row) {
  Reader in(row.value);
  const auto salt = in.word<std::uint64_t>();
  const unsigned flags = in.byte();
  Parcel parcel{.first = Reader(row.key).word<std::uint64_t>(),
                .salt = salt,
                .opens_commit = (flags & kOpensCommit) != 0,
                .ends_commit = (flags & kCommitGoesOn) == 0,
                .pack = {in.rest().begin(), in.rest().end()}};
  const Items items = parcel.items();
  if (items.empty() || parcel.first >> (4 * kNumberDigits) != 0) return nullptr;
  parcel.end = parcel.first + items.size();
  parcel.first_key = items.front().key;
  parcel.last_key = items.back().key;
  return std::make_shared<const Parcel>(std::move(parcel));
}

/// Zeros stand for what cannot be read.
Bytes start_of(const fs::path& file, std::size_t count) {
  Bytes bytes(count);
  const Descriptor opened(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  return opened && read(opened.get(), bytes.data(), count) >= 0 ? bytes : Bytes(count);
}

/// Has SQLite undo the unfinished commit, in a copy. That also mends a page that earlier commits share.
void copy_rolled_back(const fs::path& file, const fs::path& copy) {
  for (const auto& [from, to] : {std::pair(file, copy), {journal_of(file), journal_of(copy)}}) {
    if (!Descriptor(open(to.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)))
      throw_errno("cannot create " + to.string());
    copy_raw(from, to);
  }
  try {
    const Database rolling_back(copy, Database::Access::device);
  } catch (const DatabaseError& error) {
    if (!error.damage) throw;
  }
}

using ParcelMap = std::map<std::uint64_t, std::shared_ptr<const Parcel>>;

ParcelMap sound_parcels(const fs::path& file, std::uint64_t first) {
  ParcelMap sound;
  salvage(file, [&](const Row& row) {
    const auto parcel = parcel_in(row);
    return parcel && parcel->first >= first && sound.emplace(parcel->first, parcel).second;
  });
  return sound;
}

/// Those that follow `first` with no gap.
Parcels whole_commits(const ParcelMap& parcels, std::uint64_t first) {
  Parcels whole;
  for (auto next = parcels.find(first); next != parcels.end(); next = parcels.find(next->second->end))
    whole.push_back(next->second);
  while (!whole.empty() && !whole.back()->ends_commit) whole.pop_back();
  return whole;
}

/// Each is as it was written, though perhaps not all by the same commit.
bool has_sound_pages(const fs::path& path, std::uint64_t pages) {
  const RawFile file(path);
  for (std::uint64_t page = 0; page < pages; ++page) {
    if (!has_its_sum(file.read(page * kPageBytes, kPageBytes), page + 1)) return false;
  }
  return pages > 0;
}

void drop_last_commit(Parcels& parcels) {
  while (!parcels.empty() && !parcels.back()->opens_commit) parcels.pop_back();
  if (!parcels.empty()) parcels.pop_back();
}

bool is_gap(const std::shared_ptr<const Parcel>& last, const std::shared_ptr<const Parcel>& next) {
  return last->end != next->first;
}

}  // namespace

void OpenFile::create(const fs::path& folder, std::uint64_t first) {
  const Draft draft(folder / "draft");
  publish_file(draft.path(), {}, Publish::new_secret);
  { const Database empty(draft.path(), Database::Access::device); }
  rename_durably(draft.path(), folder / fmt::format("{:012x}-{:016x}{}", first, random_word(), kEnding));
}

std::optional<std::uint64_t> OpenFile::first_in(const std::string& name) {
  return name.ends_with(kEnding) ? parse_number<std::uint64_t>(name.substr(0, kNumberDigits), 16)
                                 : std::nullopt;
}

OpenFile::OpenFile(fs::path path)
    : path_(std::move(path)),
      first_(first_in(path_.filename()).value_or(0)),
      salt_(random_word()),
      condition_{first_, first_} {}

OpenFile::Look OpenFile::look() const {
  // In this order, a commit that ends meanwhile shows in one or the other.
  Bytes journal = start_of(journal_of(path_), kJournalHeaderBytes);
  if (journal[0] == 0) journal = {0};
  return {FileMark::of(path_), start_of(path_, kPageCountAt + 4), std::move(journal)};
}

bool OpenFile::read_on(const fs::path& file, Parcels& found) const try {
  Database database(file, Database::Access::read);
  std::vector<Bytes> damaged;
  KeyRange rest{key_of(parcels_.empty() ? 0 : parcels_.back()->first), key_of(~std::uint64_t{0}), kPageRows};
  for (auto rows = database.read(rest, damaged); !rows.empty(); rows = database.read(rest, damaged)) {
    rest.from = key_after(rows.back().key);
    for (const Row& row : rows) {
      auto parcel = parcel_in(row);
      if (!parcel || (!found.empty() && is_gap(found.back(), parcel))) return false;
      found.push_back(std::move(parcel));
    }
  }
  return damaged.empty() && database.version() != 0 &&
         (!parcels_.empty() || found.empty() || found[0]->first == first_);
} catch (const DatabaseError& error) {
  if (!error.damage) throw;
  return false;
}

bool OpenFile::take(Parcels found) {
  if (!parcels_.empty()) {
    if (found.empty() || row_of(*found[0]).value != row_of(*parcels_.back()).value) return false;
    found.erase(found.begin());
  }
  const std::lock_guard lock(mutex_);
  for (auto& parcel : found) {
    condition_.end = condition_.durable_end = parcel->end;
    condition_.bytes += parcel->pack.size();
    by_device_[log_in(parcel->first_key).device].push_back(parcel);
    parcels_.push_back(std::move(parcel));
  }
  return true;
}

bool OpenFile::catch_up(bool alone) {
  Look before = look();
  if (before == seen_ && (condition_.takes_more() || recovered_alone_ || !alone)) return true;
  if (!condition_.takes_more()) return false;
  for (auto since = std::chrono::steady_clock::now();;) {
    Parcels found;
    const bool whole = !before.committing() && read_on(path_, found);
    Look after = look();
    if (after != before) {
      since = std::chrono::steady_clock::now();
      drop_last_commit(found);
      if (!found.empty() && (!parcels_.empty() || found[0]->first == first_)) take(std::move(found));
    } else if (whole) {
      seen_ = after;
      return take(std::move(found));
    } else if (!after.committing() || alone || std::chrono::steady_clock::now() - since > kCommitPatience) {
      if (!parcels_.empty()) return false;
      if (recover(after, alone)) return true;
      after = look();
    } else {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    before = after;
  }
}

/// A commit that never ended counts if all of it is there, as a follower may have seen it.
bool OpenFile::recover(const Look& seen, bool alone) {
  ParcelMap sound = sound_parcels(path_, first_);
  std::optional<ParcelMap> ended;
  bool is_broken = false;
  try {
    if (seen.committing()) {
      const Draft copy((alone ? path_.parent_path() : fs::temp_directory_path()) / "draft");
      copy_rolled_back(path_, copy.path());
      Parcels unused;
      is_broken = !read_on(copy.path(), unused);
      ended = sound_parcels(copy.path(), first_);
      for (const auto& [first, parcel] : *ended) sound[first] = parcel;
    }
  } catch (const std::runtime_error&) {
    if (alone) throw;
  }
  const std::uint64_t pages = Reader(ByteView(seen.header).subspan(kPageCountAt)).word<std::uint32_t>();
  const bool is_intact = has_sound_pages(path_, pages);
  if (look() != seen) return false;

  Parcels all;
  for (const auto& [first, parcel] : sound) all.push_back(parcel);
  // Any but the last commit has ended, and that one if SQLite keeps it.
  const auto those_ended = [&](Parcels some) {
    if (!some.empty() && !(ended && ended->contains(some.back()->first))) drop_last_commit(some);
    return some;
  };
  const auto end_of = [&](const Parcels& some) { return some.empty() ? first_ : some.back()->end; };
  const Parcels whole = whole_commits(sound, first_);
  std::size_t stray_bytes = 0;
  for (const auto& parcel : those_ended(all))
    stray_bytes += parcel->end > end_of(whole) ? parcel->pack.size() : 0;
  const bool torn = seen.committing() || is_intact || (pages > 0 && pages * kPageBytes < seen.mark.size);
  const bool damaged = !torn || (is_intact ? stray_bytes > kMostStrayBytes : is_broken || stray_bytes > 0);
  take(damaged ? all : whole);
  const std::lock_guard lock(mutex_);
  condition_.torn = torn;
  condition_.damaged = damaged;
  if (!alone && ended) condition_.durable_end = end_of(those_ended(parcels_));
  seen_ = seen;
  recovered_alone_ = alone;
  return true;
}

bool OpenFile::make_durable() {
  if (synced_ == seen_) return false;
  sync_if_there(path_);
  synced_ = seen_;
  return true;
}

void OpenFile::append(const Items& items, bool repeats) {
  // If this commit fails, its counts are given out again, and so need another salt.
  const std::uint64_t drawn = std::exchange(salt_, random_word());
  const std::uint64_t salt = repeats ? drawn & kMostSaltOfRepeats : std::max(drawn, kMostSaltOfRepeats + 1);
  Parcels added(parcels_.end() - (parcels_.empty() ? 0 : 1), parcels_.end());
  {
    Database database(path_, Database::Access::device);
    database.keep_changes_in_memory();
    database.begin();
    for (std::size_t done = 0; done < items.size();) {
      const auto rest = std::span(items).subspan(done);
      const auto pack = rest.first(pack_length(rest));
      const std::uint64_t first = condition_.end + done;
      added.push_back(std::make_shared<const Parcel>(Parcel{first, first + pack.size(), salt, done == 0,
                                                            pack.size() == rest.size(), pack.front().key,
                                                            pack.back().key, encode_pack(pack)}));
      database.put(row_of(*added.back()));
      done += pack.size();
    }
    database.commit();
  }
  take(std::move(added));
  synced_ = seen_ = look();
  salt_ = drawn;
}

bool OpenFile::has_on_disk(const Parcels& parcels) const try {
  if (parcels.empty()) return true;
  drop_from_cache(path_);
  Database database(path_, Database::Access::read);
  std::vector<Bytes> damaged;
  return std::ranges::all_of(parcels, [&](const auto& parcel) {
    const std::vector<Row> rows = database.read({key_of(parcel->first), key_of(parcel->first + 1)}, damaged);
    return !rows.empty() && rows[0].value == row_of(*parcel).value;
  });
} catch (const DatabaseError& error) {
  if (!error.damage) throw;
  return false;
}

OpenFile::Condition OpenFile::condition() const {
  const std::lock_guard lock(mutex_);
  return condition_;
}

Parcels OpenFile::of(DeviceId device, std::uint64_t end) const {
  const std::lock_guard lock(mutex_);
  const auto found = by_device_.find(device);
  if (found == by_device_.end()) return {};
  const Parcels& all = found->second;
  return {all.begin(), std::ranges::lower_bound(all, end, {}, &Parcel::first)};
}

Parcels OpenFile::between(std::uint64_t from, std::uint64_t end) const {
  const std::lock_guard lock(mutex_);
  const auto first = std::ranges::upper_bound(parcels_, from, {}, &Parcel::end);
  return {first, std::max(first, std::ranges::lower_bound(parcels_, end, {}, &Parcel::first))};
}

std::vector<DeviceId> OpenFile::devices(std::uint64_t end) const {
  const std::lock_guard lock(mutex_);
  std::vector<DeviceId> devices;
  for (const auto& [device, parcels] : by_device_) {
    if (parcels.front()->first < end) devices.push_back(device);
  }
  return devices;
}

}  // namespace meshtime::archive
