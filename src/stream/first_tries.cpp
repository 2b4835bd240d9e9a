#include "stream/first_tries.h"

#include <unistd.h>

#include "common/base/text.h"
#include "host/os/files.h"
#include "host/store/raw_file.h"
#include "inquiry/intake/remains.h"

namespace meshtime::stream {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLockFile = "tries.lock";
/// Whoever keeps the lock for longer may be paused.
constexpr std::chrono::seconds kPatience(1);
/// Whichever consumer passes a multiple of this count moves the index on, so that a keyed alarm waits for few
/// items to be read again.
constexpr std::uint64_t kNoteEvery = 1024;
/// A consumer that is behind takes the index this many items past an event, in which its other tries may be.
constexpr std::uint64_t kLookAhead = 64 * kNoteEvery;
constexpr std::size_t kMostRivals = 16;

std::string text_at(Database& index, const Bytes& key) {
  std::vector<Bytes> damaged;
  const std::vector<Row> rows = index.read({key, key_after(key), 1}, damaged);
  if (!damaged.empty()) throw DatabaseError("a row is damaged", true);
  return rows.empty() ? "" : std::string(as_text(rows[0].value));
}

void put_text(Database& index, Bytes key, const std::string& text) {
  index.put({std::move(key), {text.begin(), text.end()}});
}

bool has_keys(const Batch& batch) {
  return !batch.absent.empty() ||
         !std::ranges::all_of(batch.stamps, [](const Arrived& each) { return each.names.empty(); });
}

Bytes key_of(DeviceId issuer, const EventName& name) {
  Writer key;
  key.word(issuer);
  key.raw(name);
  return key.take();
}

/// Each has a row of its own under its event's key.
void enter_rival(Bytes key, const StampId& rival, Database& index) {
  std::ranges::copy(to_string(rival), std::back_inserter(key));
  if (text_at(index, key).empty()) put_text(index, std::move(key), to_string(rival));
}

std::set<StampId> rivals_of(const Arrived& event, Database& index) {
  std::set<StampId> rivals;
  std::vector<Bytes> damaged;
  for (const EventName& name : event.names) {
    KeyRange keys = keys_under(key_of(event.issuer, name), kMostRivals);
    keys.from = key_after(keys.from);
    for (const Row& row : index.read(keys, damaged))
      rivals.insert(parse_stamp_id(as_text(row.value)).value_or(event.id));
  }
  if (!damaged.empty()) throw DatabaseError("a row is damaged", true);
  return rivals;
}

/// Those of the retired segments that have any of these counts.
void enter_retired(const archive::Snapshot& files, RangeSet::Range counts, Database& index) {
  for (const auto& segment : files.segments) {
    if (!segment->is_retired() || segment->name().end <= counts.first || segment->name().first >= counts.end)
      continue;
    inquiry::each_retired_try(*segment, [&](DeviceId issuer, const KeyedStamp& stamp) {
      if (Bytes key = key_of(issuer, stamp.event); text_at(index, key).empty())
        put_text(index, std::move(key), to_string(stamp.id));
    });
  }
}

/// A stamp with two keys joins the tries of both.
std::map<StampId, StampId> enter(const Batch& batch, Database& index) {
  std::map<StampId, StampId> firsts;
  for (const auto& [issuer, stamp] : batch.absent) enter_rival(key_of(issuer, stamp.event), stamp.id, index);
  for (const Arrived& stamp : batch.stamps) {
    std::optional<StampId> first;
    std::vector<Bytes> new_keys;
    for (const EventName& name : stamp.is_fork ? std::vector<EventName>() : stamp.names) {
      const Bytes& asked = new_keys.emplace_back(key_of(stamp.issuer, name));
      const auto known = parse_stamp_id(text_at(index, asked));
      if (known && known != stamp.id) enter_rival(asked, stamp.id, index);
      if (known) new_keys.pop_back();
      if (!first) first = known;
    }
    for (Bytes& key : new_keys) put_text(index, std::move(key), to_string(first.value_or(stamp.id)));
    if (first && first != stamp.id) firsts.emplace(stamp.id, *first);
  }
  return firsts;
}

/// Only the shared one knows of the tries that version 0.5 has retired. It leaves no copy unless that stood
/// still meanwhile.
void copy_index(const fs::path& from, const fs::path& to) {
  constexpr int kTries = 5;
  const auto marks = [&] {
    return std::pair(archive::FileMark::of(from), archive::FileMark::of(journal_of(from)));
  };
  for (int left = access(from.c_str(), R_OK) == 0 ? kTries : 0; left > 0; --left) {
    const auto before = marks();
    copy_raw(from, to);
    copy_raw(journal_of(from), journal_of(to));
    if (marks() == before) return;
  }
  for (const fs::path& each : {journal_of(to), to}) fs::remove(each);
}

}  // namespace

FirstTries::~FirstTries() {
  std::error_code ignored;
  if (!own_folder_.empty()) fs::remove_all(own_folder_, ignored);
}

OtherTries FirstTries::take(const Batch& batch, Database&& index) {
  const Bytes cursor_key{'C'};
  archive::Cursor done = archive::parse_cursor(text_at(index, cursor_key)).value_or(archive::Cursor{});
  // Another consumer may have seen more of the archive than this one has yet.
  if (!archive_.store().snapshot()->knows(done)) throw DatabaseError("it is of another archive", true);
  // Version 0.5 listed no rivals. Its index is kept, as it alone knows the tries that were retired then.
  const Bytes rivals_key{'R'};
  const auto noted = parse_number<std::uint64_t>(text_at(index, rivals_key));
  const std::uint64_t rivals_from = noted.value_or(done.count);
  const auto advance = [&](const Batch& next) {
    index.begin();
    if (!noted) put_text(index, rivals_key, std::to_string(rivals_from));
    enter_retired(*archive_.snapshot(), {done.count, next.end.count}, index);
    auto firsts = enter(next, index);
    if (next.end.count > done.count) put_text(index, cursor_key, to_string(done = next.end));
    index.commit();
    return firsts;
  };
  const inquiry::CoverBook covers(archive_);
  for (bool is_first = true; done.count < unkeyed_from_.count; is_first = false) {
    if (!is_first && !has_keys(batch) && unkeyed_from_.count - done.count > kNoteEvery)
      throw std::runtime_error("nothing needs the rest of the index yet");
    const Batch missed = read_batch(archive_, done, threads_, covers, Entries::with_keys);
    if (missed.end == done) break;
    advance(missed);
  }
  OtherTries others{advance(batch)};
  if (looked_to_.count < batch.end.count) looked_to_ = batch.end;
  while (has_keys(batch)) {
    if (looked_to_.count >= rivals_from) looked_to_ = done;
    if (looked_to_.count >= std::min(batch.end.count + kLookAhead, archive_.snapshot()->cursor().count))
      break;
    const Batch ahead = read_batch(archive_, looked_to_, threads_, covers, Entries::with_keys);
    advance(ahead);
    looked_to_ = ahead.end;
  }
  for (const Arrived& each : batch.stamps) {
    for (const StampId& rival :
         others.firsts.contains(each.id) ? std::set<StampId>() : rivals_of(each, index))
      others.rivals.emplace(each.id, rival);
  }
  return others;
}

OtherTries FirstTries::take(const Batch& batch, const fs::path& folder) {
  const fs::path file = folder / kTriesFile;
  const Descriptor alone =
      archive::lock_within(folder / kLockFile, has_keys(batch) ? kPatience : std::chrono::seconds());
  if (!alone) throw archive::Busy("another consumer keeps the index of tries locked");
  const auto open = [&] {
    if (!fs::exists(file)) lock_file(file);  // That gives it to the folder's owner.
    return Database(file, Database::Access::device);
  };
  try {
    return take(batch, open());
  } catch (const DatabaseError& error) {
    if (!error.damage) throw;
  }
  for (const fs::path& each : {journal_of(file), file}) fs::remove(each);
  return take(batch, open());
}

OtherTries FirstTries::take(const Batch& batch) {
  taken_to_ = batch.end;
  if (!has_keys(batch) && batch.start.count / kNoteEvery == batch.end.count / kNoteEvery) return {};
  OtherTries others;
  try {
    others = take(batch, own_folder_.empty() ? archive_.path() : own_folder_);
  } catch (const std::runtime_error&) {
    if (!has_keys(batch)) return {};
    // A cleaner may have removed the last.
    std::string name = fs::temp_directory_path() / "meshtime-events-XXXXXX";
    if (fs::exists(own_folder_) || mkdtemp(name.data()) == nullptr) throw;
    own_folder_ = name;
    copy_index(archive_.path() / kTriesFile, own_folder_ / kTriesFile);
    others = take(batch, own_folder_);
  }
  unkeyed_from_ = batch.end;
  return others;
}

}  // namespace meshtime::stream
