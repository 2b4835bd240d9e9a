#include "archive/commit_log.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>

#include "archive/store.h"
#include "common/base/text.h"
#include "host/os/entropy.h"
#include "host/store/page_sums.h"

namespace meshtime::archive {
namespace {

namespace fs = std::filesystem;
using Marker = CommitLog::Marker;

constexpr std::string_view kHeader = "meshtime open file 1\n";
constexpr std::string_view kOldHeader = "SQLite format 3";
/// The marker, the length and the count, and after the parcel its sum.
constexpr std::size_t kLeadBytes = sizeof(Marker) + sizeof(std::uint32_t) + sizeof(std::uint64_t);
constexpr std::size_t kSumBytes = 8;
/// A parcel's salt and flags.
constexpr std::size_t kStoredBytes = 9;
/// What is left of a commit that has failed.
constexpr std::size_t kFailedBytes = sizeof(Marker) + 1;
/// No file grows to that, so no more of one is read.
constexpr std::uint64_t kMostBytes = std::uint64_t{1} << 31U;

/// No device knows the name, so none can put into its data what would pass for a parcel.
Marker marker_of(const fs::path& path) {
  return Reader(sha256(bytes_of(path.filename().string()))).array<sizeof(Marker)>();
}

std::uint64_t whole_pages(std::uint64_t bytes) { return (bytes + kPageBytes - 1) / kPageBytes * kPageBytes; }

std::uint64_t after(const Parcel& parcel) {
  return parcel.offset + kLeadBytes + kStoredBytes + parcel.pack.size() + kSumBytes;
}

/// Where the parcel that follows it begins. Null stands for the header.
std::uint64_t next_offset(const Parcel* parcel) {
  if (parcel == nullptr) return kPageBytes;
  return parcel->ends_commit ? whole_pages(after(*parcel)) : after(*parcel);
}

Bytes framed(const Marker& marker, const Parcel& parcel) {
  const Bytes stored = parcel.stored();
  Writer out;
  out.raw(marker);
  out.word(static_cast<std::uint32_t>(stored.size()));
  out.word(parcel.first);
  out.raw(stored);
  const Digest sum = sha256(out.view());
  out.raw(ByteView(sum).first(kSumBytes));
  return out.take();
}

struct Scan {
  Parcels sound;
  bool runs_off = false;  ///< The last parcel goes on past the end.
};

/// `bytes` begin at `offset` in their file.
Scan scan(const Marker& marker, ByteView bytes, std::uint64_t offset) {
  Scan found;
  const std::string_view text = as_text(bytes);
  for (std::size_t at = text.find(as_text(marker)); at != std::string_view::npos;
       at = text.find(as_text(marker), at)) {
    Reader in(bytes.subspan(at + sizeof(Marker)));
    const std::size_t length = kLeadBytes + in.word<std::uint32_t>();
    const auto first = in.word<std::uint64_t>();
    const bool fits = in.ok() && length + kSumBytes <= bytes.size() - at;
    found.runs_off = !fits && at + kFailedBytes < bytes.size();
    std::shared_ptr<const Parcel> parcel;
    if (fits && as_text(sha256(bytes.subspan(at, length))).starts_with(text.substr(at + length, kSumBytes)))
      parcel = Parcel::read(first, bytes.subspan(at + kLeadBytes, length - kLeadBytes), offset + at);
    at += parcel ? length + kSumBytes : 1;
    if (parcel) found.sound.push_back(std::move(parcel));
  }
  return found;
}

/// The offset before which every commit is known to have ended.
std::uint64_t ended_before(const Scan& found, std::uint64_t from, std::uint64_t size) {
  if (const std::uint64_t tail = size % kPageBytes;
      (tail == sizeof(Marker) || tail == kFailedBytes) && !found.runs_off)
    return std::max(from, size - tail);
  std::uint64_t ended = from;
  for (const auto& parcel : found.sound) {
    if (parcel->opens_commit) ended = parcel->offset;
    if (parcel->ends_commit && next_offset(parcel.get()) < size) ended = next_offset(parcel.get());
  }
  return ended;
}

void sync(const Descriptor& file, const fs::path& path) {
  if (fdatasync(file.get()) != 0) throw_errno("cannot write " + path.string());
}

/// The lock is given up at once. A writer that holds it may still take its commit back.
bool has_no_writer(const fs::path& path) {
  const Descriptor lock(open((path.parent_path() / kAddingLock).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  return lock ? flock(lock.get(), LOCK_SH | LOCK_NB) == 0 : errno == ENOENT;
}

bool is_synced(const fs::path& path) try {
  sync_if_there(path);
  return true;
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

Bytes CommitLog::empty(const fs::path& path) {
  Bytes bytes(kPageBytes);
  std::ranges::copy(kHeader, bytes.begin());
  std::ranges::copy(marker_of(path), std::back_inserter(bytes));
  return bytes;
}

bool CommitLog::is_one(const fs::path& path) {
  const RawFile file(path);
  const Bytes start = file.read(0, kHeader.size());
  if (as_text(start) == kHeader || as_text(start).starts_with(kOldHeader)) return as_text(start) == kHeader;
  const Bytes all = file.read(0, std::min(file.size(), kMostBytes));
  return as_text(all).find(as_text(marker_of(path))) != std::string_view::npos;
}

CommitLog::CommitLog(const fs::path& path) : OpenFile(path), marker_(marker_of(path)), salt_(random_word()) {}

bool CommitLog::holds(const RawFile& file, const Parcel& parcel) const {
  const Bytes bytes = framed(marker_, parcel);
  return file.read(parcel.offset, bytes.size()) == bytes;
}

CommitLog::News CommitLog::read_on(const RawFile& file) const {
  const std::uint64_t size = std::min(file.size(), kMostBytes);
  const std::uint64_t from = next_offset(last().get());
  const Scan found = scan(marker_, file.read(from, size - std::min(size, from)), from);
  const std::uint64_t ended = ended_before(found, from, size);
  const Condition was = condition();
  News news{.condition = {.durable_end = size > from ? was.end : was.durable_end,
                          .file_bytes = size,
                          .damaged = size < kPageBytes}};
  std::uint64_t offset = from;
  std::uint64_t count = was.end;
  Parcels unended;
  for (const auto& parcel : found.sound) {
    const bool follows = parcel->offset == offset && parcel->first == count;
    if (parcel->offset >= ended) {
      if (!follows) break;
      unended.push_back(parcel);
    } else {
      news.condition.damaged = news.condition.damaged || !follows;
      if (parcel->first < count) continue;
      news.condition.durable_end = parcel->end;
      news.parcels.push_back(parcel);
    }
    offset = next_offset(parcel.get());
    count = parcel->end;
  }
  news.condition.damaged = news.condition.damaged || offset < ended;
  news.condition.torn = size != ended + sizeof(Marker);
  // A whole commit counts though it has not ended, as a power cut may have taken a marker that was seen.
  if (!unended.empty() && unended.back()->ends_commit)
    news.parcels.insert(news.parcels.end(), unended.begin(), unended.end());
  return news;
}

bool CommitLog::catch_up(bool alone) {
  const FileMark mark = FileMark::of(path());
  if (mark == seen_) return true;
  const RawFile file(path());
  if (seen_ && (mark.inode != seen_->inode || condition().damaged || (last() && !holds(file, *last())) ||
                file.size() < std::min(seen_->size, next_offset(last().get()) + sizeof(Marker))))
    return false;
  News news = read_on(file);
  // Its events may have been streamed before a power cut took its marker, and no writer may ever come.
  if (!alone && !news.parcels.empty() && news.parcels.back()->end > news.condition.durable_end &&
      has_no_writer(path()) && FileMark::of(path()) == mark && is_synced(path()))
    news.condition.durable_end = news.parcels.back()->end;
  take(std::move(news.parcels), news.condition);
  seen_ = mark;
  return true;
}

void CommitLog::append(const Items& items, bool repeats) {
  // If this commit fails, its counts are given out again, and so need another salt.
  const std::uint64_t drawn = std::exchange(salt_, random_word());
  const std::uint64_t salt = repeats ? drawn & kMostSaltOfRepeats : std::max(drawn, kMostSaltOfRepeats + 1);
  const std::uint64_t start = next_offset(last().get());
  Parcels added;
  Bytes bytes;
  for (std::size_t done = 0; done < items.size();) {
    const auto rest = std::span(items).subspan(done);
    const auto pack = rest.first(pack_length(rest));
    const std::uint64_t first = condition().end + done;
    added.push_back(std::make_shared<const Parcel>(
        Parcel{first, first + pack.size(), salt, done == 0, pack.size() == rest.size(), encode_pack(pack),
               start + bytes.size(), pack.front().key, pack.back().key}));
    std::ranges::copy(framed(marker_, *added.back()), std::back_inserter(bytes));
    done += pack.size();
  }
  bytes.resize(whole_pages(bytes.size()));
  const std::uint64_t end = start + bytes.size();
  if (end >= kMostBytes) throw std::runtime_error("a commit is too large for " + path().string());
  const Descriptor file(open(path().c_str(), O_WRONLY | O_CLOEXEC | O_NOFOLLOW));
  if (!file) throw_errno("cannot write " + path().string());
  try {
    write_at(file, path(), bytes, start);
    sync(file, path());
    write_at(file, path(), marker_, end);
  } catch (const std::runtime_error&) {
    // That gives its room back. One byte stays, so that the file is torn and takes no more: a copier may have
    // some of this commit, and must not go on with another's bytes.
    std::ignore = ftruncate(file.get(), static_cast<off_t>(start + kFailedBytes));
    throw;
  }
  sync(file, path());
  take(std::move(added), {.durable_end = UINT64_MAX, .file_bytes = end + sizeof(Marker)});
  seen_ = FileMark::of(path());
  note_synced();
  salt_ = drawn;
}

bool CommitLog::has_on_disk(const Parcels& parcels) const {
  drop_from_cache(path());
  const RawFile file(path());
  return std::ranges::all_of(parcels, [&](const auto& parcel) { return holds(file, *parcel); });
}

}  // namespace meshtime::archive
