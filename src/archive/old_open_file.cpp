#include "archive/old_open_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "archive/draft.h"
#include "host/store/page_sums.h"
#include "host/store/raw_file.h"
#include "host/store/salvage.h"

namespace meshtime::archive {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kPageRows = 64;
/// SQLite's header counts its commits, and then its pages.
constexpr std::size_t kPageCountAt = 28;
constexpr std::size_t kJournalHeaderBytes = 28;
/// A slow copy has later rows in its last page of rows, and in the one that its journal has.
constexpr std::size_t kMostStrayBytes = 2 * kPageBytes;
/// A commit that shows no progress for this long is read around, as one that will never end.
constexpr std::chrono::milliseconds kCommitPatience(300);

Bytes key_of(std::uint64_t number) {
  Writer key;
  key.word(number);
  return key.take();
}

/// Null if it is malformed.
std::shared_ptr<const Parcel> parcel_in(const Row& row) {
  return Parcel::read(Reader(row.key).word<std::uint64_t>(), row.value);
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

class OldFile : public OpenFile {
 public:
  using OpenFile::OpenFile;

  bool catch_up(bool alone) override;
  void append(const Items& /*items*/, bool /*repeats*/) override {
    throw std::logic_error("a file of version 0.5 takes no commits");
  }
  [[nodiscard]] bool has_on_disk(const Parcels& parcels) const override;

 private:
  /// Changes with each commit.
  struct Look {
    FileMark mark;
    Bytes header;
    Bytes journal;  ///< Its header, which is drawn afresh for each commit.

    [[nodiscard]] bool committing() const { return journal[0] != 0; }
    friend bool operator==(const Look&, const Look&) = default;
  };

  [[nodiscard]] Look look() const;
  /// From the last parcel that is known. False if it could not read them all.
  bool read_on(const fs::path& file, Parcels& found) const;
  bool go_on_with(Parcels found);
  /// Reads a file that SQLite cannot. False, with nothing taken, if it has changed meanwhile.
  bool recover(const Look& seen, bool alone);

  std::optional<Look> seen_;
  bool recovered_alone_ = false;
};

OldFile::Look OldFile::look() const {
  // In this order, a commit that ends meanwhile shows in one or the other.
  Bytes journal = start_of(journal_of(path()), kJournalHeaderBytes);
  if (journal[0] == 0) journal = {0};
  return {FileMark::of(path()), start_of(path(), kPageCountAt + 4), std::move(journal)};
}

bool OldFile::read_on(const fs::path& file, Parcels& found) const try {
  Database database(file, Database::Access::read);
  std::vector<Bytes> damaged;
  KeyRange rest{key_of(last() ? last()->first : 0), key_of(~std::uint64_t{0}), kPageRows};
  for (auto rows = database.read(rest, damaged); !rows.empty(); rows = database.read(rest, damaged)) {
    rest.from = key_after(rows.back().key);
    for (const Row& row : rows) {
      auto parcel = parcel_in(row);
      if (!parcel || (!found.empty() && is_gap(found.back(), parcel))) return false;
      found.push_back(std::move(parcel));
    }
  }
  return damaged.empty() && database.version() != 0 &&
         (last() || found.empty() || found[0]->first == first());
} catch (const DatabaseError& error) {
  if (!error.damage) throw;
  return false;
}

bool OldFile::go_on_with(Parcels found) {
  if (last()) {
    if (found.empty() || found[0]->stored() != last()->stored()) return false;
    found.erase(found.begin());
  }
  take(std::move(found), {.durable_end = UINT64_MAX, .is_old = true});
  return true;
}

bool OldFile::catch_up(bool alone) {
  Look before = look();
  const bool is_whole = !condition().torn && !condition().damaged;
  if (before == seen_ && (is_whole || recovered_alone_ || !alone)) return true;
  if (!is_whole) return false;
  for (auto since = std::chrono::steady_clock::now();;) {
    Parcels found;
    const bool whole = !before.committing() && read_on(path(), found);
    Look after = look();
    if (after != before) {
      since = std::chrono::steady_clock::now();
      drop_last_commit(found);
      if (!found.empty() && (last() || found[0]->first == first())) go_on_with(std::move(found));
    } else if (whole) {
      seen_ = after;
      return go_on_with(std::move(found));
    } else if (!after.committing() || alone || std::chrono::steady_clock::now() - since > kCommitPatience) {
      if (last()) return false;
      if (recover(after, alone)) return true;
      after = look();
    } else {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    before = after;
  }
}

/// A commit that never ended counts if all of it is there, as a follower may have seen it.
bool OldFile::recover(const Look& seen, bool alone) {
  ParcelMap sound = sound_parcels(path(), first());
  std::optional<ParcelMap> ended;
  bool is_broken = false;
  try {
    if (seen.committing()) {
      const Draft copy((alone ? path().parent_path() : fs::temp_directory_path()) / "draft");
      copy_rolled_back(path(), copy.path());
      Parcels unused;
      is_broken = !read_on(copy.path(), unused);
      ended = sound_parcels(copy.path(), first());
      for (const auto& [first, parcel] : *ended) sound[first] = parcel;
    }
  } catch (const std::runtime_error&) {
    if (alone) throw;
  }
  const std::uint64_t pages = Reader(ByteView(seen.header).subspan(kPageCountAt)).word<std::uint32_t>();
  const bool is_intact = has_sound_pages(path(), pages);
  if (look() != seen) return false;

  Parcels all;
  for (const auto& [first, parcel] : sound) all.push_back(parcel);
  // Any but the last commit has ended, and that one if SQLite keeps it.
  const auto those_ended = [&](Parcels some) {
    if (!some.empty() && !(ended && ended->contains(some.back()->first))) drop_last_commit(some);
    return some;
  };
  const auto end_of = [&](const Parcels& some) { return some.empty() ? first() : some.back()->end; };
  const Parcels whole = whole_commits(sound, first());
  std::size_t stray_bytes = 0;
  for (const auto& parcel : those_ended(all))
    stray_bytes += parcel->end > end_of(whole) ? parcel->pack.size() : 0;
  const bool torn = seen.committing() || is_intact || (pages > 0 && pages * kPageBytes < seen.mark.size);
  const bool damaged = !torn || (is_intact ? stray_bytes > kMostStrayBytes : is_broken || stray_bytes > 0);
  const Parcels& kept = damaged ? all : whole;
  take(kept, {.durable_end = end_of(!alone && ended ? those_ended(kept) : kept),
              .torn = torn,
              .damaged = damaged,
              .is_old = true});
  seen_ = seen;
  recovered_alone_ = alone;
  return true;
}

bool OldFile::has_on_disk(const Parcels& parcels) const try {
  if (parcels.empty()) return true;
  drop_from_cache(path());
  Database database(path(), Database::Access::read);
  std::vector<Bytes> damaged;
  return std::ranges::all_of(parcels, [&](const auto& parcel) {
    const std::vector<Row> rows = database.read({key_of(parcel->first), key_of(parcel->first + 1)}, damaged);
    return !rows.empty() && rows[0].value == parcel->stored();
  });
} catch (const DatabaseError& error) {
  if (!error.damage) throw;
  return false;
}

}  // namespace

std::shared_ptr<OpenFile> old_open_file(const fs::path& path) { return std::make_shared<OldFile>(path); }

}  // namespace meshtime::archive
