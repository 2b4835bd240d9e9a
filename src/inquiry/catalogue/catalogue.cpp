#include "inquiry/catalogue/catalogue.h"

#include <bit>

#include "host/os/workers.h"
#include "inquiry/catalogue/bookmarks.h"
#include "inquiry/intake/remains.h"

namespace meshtime::inquiry {
namespace {

// Times and digests come in no order, so they are kept in generations that each fit in memory.
// SQLite uses no index for a join on a column that has no type.
constexpr const char* kTables = R"(
  CREATE TABLE logs(id INTEGER PRIMARY KEY, key BLOB UNIQUE);
  CREATE TABLE times(generation, width, second, log, seq,
                     PRIMARY KEY(generation, width, second, log, seq)) WITHOUT ROWID;
  CREATE TABLE digests(generation, tag, log, seq, PRIMARY KEY(generation, tag, log, seq)) WITHOUT ROWID;
  CREATE TABLE names(tag, log, seq, stamp, PRIMARY KEY(tag, log, seq, stamp)) WITHOUT ROWID;
  CREATE TABLE repeats(log INTEGER, seq, PRIMARY KEY(log, seq)) WITHOUT ROWID;
  CREATE TABLE blocks(log INTEGER, first, first_reading, last_reading, earliest, latest, undated,
                      unanchored, stamps, looseness, PRIMARY KEY(log, first)) WITHOUT ROWID;
  CREATE INDEX undated_blocks ON blocks(log) WHERE undated > 0;
  CREATE TABLE unindexed(log, first, past, PRIMARY KEY(log, first, past)) WITHOUT ROWID;
  CREATE TABLE stale(device, which, PRIMARY KEY(device, which)) WITHOUT ROWID;
  CREATE TABLE bookmarks(start, pass, generation, stamps, journal, state, PRIMARY KEY(start, pass, generation));)";

constexpr unsigned kGenerationBits = 22;
/// An entry is filed by the second at which its reach begins, and by how many bits the seconds of that take.
constexpr std::int64_t kWidths = 35;
constexpr std::int64_t kLastSecond = kAllTime.latest.ns / kSecond;

std::int64_t second_of(MeshTime time) { return std::max<Nanos>(time.ns, 0) / kSecond; }

std::int64_t first_width(Stream stream) { return stream == Stream::stamps ? 0 : kWidths; }

Bytes key_of(const LogId& log) { return log_key(Table::entries, log); }

/// Of one log.
struct Absent {
  RangeSet retired;  ///< At any time.
  RangeSet skipped;  ///< Those of them that some pass has gone without.

  auto kept() { return std::tie(retired, skipped); }
  static std::string memo(const LogId& log) { return "absent " + to_hex(key_of(log)); }
};

enum Looseness : std::int64_t { tight, unanchored, unsynchronized };

MemoFile::Value tag_in(ByteView hash, unsigned bytes) {
  return static_cast<std::int64_t>(Reader(hash).word<std::uint64_t>()) >> (64 - 8 * bytes);
}

void add_rows(archive::Places& places, const std::vector<MemoFile::Values>& rows) {
  for (const MemoFile::Values& row : rows)
    places[archive::log_in(std::get<Bytes>(row[0]))].add({number_of(row[1]), number_of(row[1]) + 1});
}

std::vector<Catalogue::Block> blocks_in(const std::vector<MemoFile::Values>& rows, bool astray) {
  std::vector<Catalogue::Block> blocks;
  for (const MemoFile::Values& row : rows) {
    const auto at = [&](std::size_t column) { return std::get<std::int64_t>(row[column]); };
    blocks.push_back({{number_of(row[1]), number_of(row[1]) + kBlockPlaces},
                      {{at(2)}, {at(3)}},
                      {{at(4)}, {at(5)}},
                      number_of(row[astray ? 7 : 6])});
  }
  return blocks;
}

}  // namespace

std::unique_ptr<Catalogue> Catalogue::of(const Archive& archive) {
  auto file = MemoFile::of(archive, ".catalogue", kTables);
  return file ? std::make_unique<Catalogue>(archive, std::move(file)) : nullptr;
}

void Catalogue::index(const Entry& entry, const MemoFile::Value& log) const {
  const MemoFile::Value seq = sql_number(entry.seq);
  const MemoFile::Value generation = sql_number((indexed_ += 1 + entry.stamps.size()) >> kGenerationBits);
  const Summary summary = undigested_summary_of(entry);
  if (const Interval<MeshTime> reach = summary.always ? kAllTime : summary.reach;
      reach.earliest <= reach.latest) {
    const auto seconds = static_cast<std::uint64_t>(second_of(reach.latest) - second_of(reach.earliest));
    file_->run("INSERT OR IGNORE INTO times VALUES(?, ?, ?, ?, ?)",
               {generation, first_width(entry.log.stream) + static_cast<int>(std::bit_width(seconds)),
                second_of(reach.earliest), log, seq});
  }
  for (const Stamp& stamp : entry.stamps)
    file_->run("INSERT OR IGNORE INTO digests VALUES(?, ?, ?, ?)",
               {generation, tag_in(stamp.digest, 4), log, seq});
  for (const KeyedStamp& each : keyed_stamps(entry)) index(each, log);
}

void Catalogue::index(const KeyedStamp& stamp, const MemoFile::Value& log) const {
  const MemoFile::Value tag = tag_in(stamp.event, 8);
  const MemoFile::Value seq = sql_number(stamp.id.seq);
  file_->run("INSERT OR IGNORE INTO names VALUES(?, ?, ?, ?)", {tag, log, seq, sql_number(stamp.id.index)});
  std::vector<MemoFile::Values> tries = file_->run("SELECT log, seq FROM names WHERE tag = ? LIMIT 2", {tag});
  if (tries.size() < 2) return;
  tries.push_back({log, seq});
  for (const MemoFile::Values& place : tries) file_->run("INSERT OR IGNORE INTO repeats VALUES(?, ?)", place);
}

MemoFile::Value Catalogue::id_of(const LogId& log) const {
  file_->run("INSERT OR IGNORE INTO logs(key) VALUES(?)", {key_of(log)});
  return file_->run("SELECT id FROM logs WHERE key = ?", {key_of(log)}).at(0).at(0);
}

void Catalogue::take(Rows& volume, const LogId& log, const RangeSet& places) const {
  const MemoFile::Value id = id_of(log);
  const auto take_block = [&](const LogSpan& span) {
    Block block{.readings = {Counter::never(), {-Counter::never().ns}}, .reach = Summary{}.reach};
    std::uint64_t without_true_time = 0;
    std::uint64_t stamps = 0;
    Looseness looseness = tight;
    const auto take_entry = [&](const Entry& entry) {
      if (places.contains(entry.seq)) index(entry, id);
      for (const Stamp& stamp : entry.stamps) {
        block.readings = block.readings.hull({stamp.answer.counter, stamp.answer.counter});
        block.reach = block.reach.hull(reach_of(stamp.answer).value_or(block.reach));
        block.undated += is_dated(stamp.answer, false) ? 0U : 1U;
        without_true_time += is_dated(stamp.answer, true) ? 0U : 1U;
        ++stamps;
        if (!stamp.answer.anchored) looseness = std::max(looseness, unanchored);
        if (stamp.answer.status != Status::synchronized) looseness = unsynchronized;
      }
    };
    volume.walk(span, {.on_entry = take_entry});
    if (log.stream != Stream::stamps) return;
    file_->run("REPLACE INTO blocks VALUES(?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
               {id, sql_number(span.first), block.readings.earliest.ns, block.readings.latest.ns,
                block.reach.earliest.ns, block.reach.latest.ns, sql_number(block.undated),
                sql_number(without_true_time), sql_number(stamps), std::int64_t{looseness}});
  };
  each_absent_try(volume, absent_try_keys(log, places),
                  [&](DeviceId /*issuer*/, const KeyedStamp& each) { index(each, id); });
  for (const RangeSet whole = whole_blocks(places); const auto& [first, end] : whole.ranges()) {
    file_->run("DELETE FROM blocks WHERE log = ? AND first >= ? AND first < ?",
               {id, sql_number(first), sql_number(end)});
    volume.blocks(LogSpan{log, first, end}, take_block);
  }
}

void Catalogue::expect(const LogId& log, const RangeSet& places) const {
  for (const auto& [first, end] : places.ranges())
    file_->run("INSERT OR IGNORE INTO unindexed VALUES(?, ?, ?)",
               {key_of(log), sql_number(first), sql_number(end)});
  for (const Conclusion which : {Conclusion::diary, Conclusion::logs}) set_stale(log.device, which);
}

/// Bookmarks stay, so retiring forgets nothing that was found, and attaching again costs no second judgement.
void Catalogue::expect_retired(const archive::Segments& segments) const {
  archive::Places entries;
  archive::Places spans;
  for (const auto& segment : segments) {
    segment->add_entries_to(entries);
    each_retired_try(*segment,
                     [&](DeviceId /*issuer*/, const KeyedStamp& each) { index(each, id_of(each.id.log)); });
    segment->each_run([&](const archive::Run& run) {
      const auto first = archive::Arrival{.key = run.first_key}.place();
      const auto last = archive::Arrival{.key = run.last_key}.place();
      if (first && last) spans[archive::log_in(run.first_key)].add({*first, *last + 1});
    });
  }
  for (const auto& [log, places] : spans) {
    expect(log, entries[log]);
    Absent absent;
    file_->recall(Absent::memo(log), absent);
    file_->remember(Absent::memo(log), Absent{absent.retired | places, absent.skipped});
  }
}

void Catalogue::note_reading(const LogId& log, Seq from) const {
  if (Absent absent; file_->recall(Absent::memo(log), absent) && absent.retired.end() > from)
    file_->remember(Absent::memo(log),
                    Absent{absent.retired, absent.skipped | (absent.retired - RangeSet(0, from))});
}

void Catalogue::expect(const Changes& changes) const {
  for (const DeviceId device : changes.is_all_new ? archive_.devices() : std::vector<DeviceId>()) {
    for (const LogSpan& span : archive_.volume(device).logs(device)) expect(span.log, {0, kMaxSeq + 1});
  }
  if (changes.is_all_new)
    each_absent_try(archive_,
                    [&](DeviceId /*issuer*/, const KeyedStamp& each) { index(each, id_of(each.id.log)); });
  for (const auto& [log, places] : changes.arrived) {
    expect(log, places);
    if (!places.empty()) drop_bookmarks(*this, log, places.first());
  }
  expect_retired(changes.retired);
  for (const auto& [log, places] : changes.attached) {
    expect(log, places);
    Absent absent;
    file_->recall(Absent::memo(log), absent);
    if (const RangeSet unjudged = changes.has_attached_unseen ? places : places & absent.skipped;
        !unjudged.empty())
      drop_bookmarks(*this, log, unjudged.first());
  }
  for (const DeviceId device : changes.rekeyed) {
    expect({device}, {});
    drop_bookmarks(*this, device);
  }
}

void Catalogue::index(std::size_t threads) const {
  archive::Places due;
  for (const MemoFile::Values& row : file_->run("SELECT * FROM unindexed"))
    due[archive::log_in(std::get<Bytes>(row[0]))].add({number_of(row[1]), number_of(row[2])});
  const std::vector logs(due.begin(), due.end());
  std::uint64_t before = 0;
  file_->recall("indexed", before);
  indexed_ = before;
  std::mutex mutex;
  run_jobs(threads, logs.size(), [&](std::size_t job) {
    const auto& [log, places] = logs[job];
    Volume volume = archive_.volume(log.device);
    take(volume, log, places);
    const std::lock_guard lock(mutex);
    file_->remember("indexed", indexed_.load());
    file_->run("DELETE FROM unindexed WHERE log = ?", {key_of(log)});
    file_->commit_now_and_then();
  });
}

std::uint64_t Catalogue::generations() const {
  std::uint64_t rows = 0;
  file_->recall("indexed", rows);
  return (rows >> kGenerationBits) + 1;
}

bool Catalogue::is_stale(DeviceId device, Conclusion which) const {
  return !file_
              ->run("SELECT 1 FROM stale WHERE device = ? AND which = ?",
                    {sql_number(device), static_cast<std::int64_t>(which)})
              .empty();
}

void Catalogue::set_stale(DeviceId device, Conclusion which) const {
  file_->run("INSERT OR IGNORE INTO stale VALUES(?, ?)",
             {sql_number(device), static_cast<std::int64_t>(which)});
}

void Catalogue::set_fresh(DeviceId device, Conclusion which) const {
  file_->run("DELETE FROM stale WHERE device = ? AND which = ?",
             {sql_number(device), static_cast<std::int64_t>(which)});
  file_->commit_now_and_then();
}

archive::Places Catalogue::during(Stream stream, Interval<MeshTime> span) const {
  static_assert(kLastSecond >> (kWidths - 1) == 0);
  archive::Places places;
  for (std::uint64_t generation = generations(); generation-- > 0;) {
    for (std::int64_t width = 0; width < kWidths; ++width) {
      add_rows(places,
               file_->run("SELECT key, seq FROM times JOIN logs ON id = log "
                          "WHERE generation = ? AND width = ? AND second > ? AND second <= ?",
                          {sql_number(generation), first_width(stream) + width,
                           second_of(span.earliest) - (std::int64_t{1} << width), second_of(span.latest)}));
    }
  }
  return places;
}

archive::Places Catalogue::with_digest(const Digest& digest) const {
  archive::Places places;
  for (std::uint64_t each = generations(); each-- > 0;) {
    add_rows(places,
             file_->run("SELECT key, seq FROM digests JOIN logs ON id = log WHERE generation = ? AND tag = ?",
                        {sql_number(each), tag_in(digest, 4)}));
  }
  return places;
}

archive::Places Catalogue::with_tries(DeviceId device) const {
  archive::Places places;
  add_rows(places,
           file_->run("SELECT key, seq FROM logs CROSS JOIN repeats ON id = log WHERE key >= ? AND key < ?",
                      {key_of({device}), key_of({device + 1})}));
  return places;
}

std::vector<Catalogue::Block> Catalogue::blocks(const LogId& log, bool astray,
                                                Interval<MeshTime> span) const {
  return blocks_in(file_->run("SELECT blocks.* FROM logs CROSS JOIN blocks ON id = log WHERE key = ? AND "
                              "(iif(?, unanchored, undated) > 0 OR (latest >= ? AND earliest <= ?))",
                              {key_of(log), sql_number(astray ? 1 : 0), span.earliest.ns, span.latest.ns}),
                   astray);
}

std::vector<Catalogue::Block> Catalogue::undated_blocks(const LogId& log, bool astray) const {
  if (astray) return blocks(log, true, Summary{}.reach);
  return blocks_in(
      file_->run("SELECT blocks.* FROM logs CROSS JOIN blocks INDEXED BY undated_blocks ON id = log "
                 "WHERE key = ? AND undated > 0",
                 {key_of(log)}),
      false);
}

std::vector<Catalogue::Block> Catalogue::loose_blocks(const LogId& log, bool wants_anchor) const {
  return blocks_in(
      file_->run("SELECT blocks.* FROM logs CROSS JOIN blocks ON id = log WHERE key = ? AND looseness >= ?",
                 {key_of(log), std::int64_t{wants_anchor ? unanchored : unsynchronized}}),
      false);
}

std::pair<Interval<Counter>, std::uint64_t> Catalogue::extent(const LogId& log) const {
  const MemoFile::Values row = file_
                                   ->run(
                                       "SELECT min(first_reading), max(last_reading), sum(stamps) "
                                       "FROM logs CROSS JOIN blocks ON id = log WHERE key = ?",
                                       {key_of(log)})
                                   .at(0);
  return {{{std::get<std::int64_t>(row[0])}, {std::get<std::int64_t>(row[1])}}, number_of(row[2])};
}

RangeSet Catalogue::at_readings(const LogId& log, Interval<Counter> readings) const {
  RangeSet places;
  const auto rows = file_->run(
      "SELECT blocks.* FROM logs CROSS JOIN blocks ON id = log WHERE key = ? AND last_reading >= ? AND "
      "first_reading <= ?",
      {key_of(log), readings.earliest.ns, readings.latest.ns});
  for (const Block& block : blocks_in(rows, false)) places.add(block.places);
  return places;
}

std::map<DeviceId, std::uint64_t> Catalogue::undated(bool astray) const {
  std::map<DeviceId, std::uint64_t> counts;
  for (const MemoFile::Values& row : file_->run(
           astray
               ? "SELECT key, sum(unanchored) FROM blocks JOIN logs ON id = log GROUP BY log"
               : "SELECT key, sum(undated) FROM blocks INDEXED BY undated_blocks CROSS JOIN logs ON id = log "
                 "WHERE undated > 0 GROUP BY log"))
    counts[archive::log_in(std::get<Bytes>(row[0])).device] += number_of(row[1]);
  return counts;
}

archive::Places all_places(Rows& volume, DeviceId device, Stream stream) {
  archive::Places places;
  for (const LogSpan& span : volume.logs(device)) {
    if (span.log.stream == stream) places[span.log] = {0, kMaxSeq + 1};
  }
  return places;
}

void add_places(archive::Places& places, const archive::Places& more, DeviceId device) {
  for (auto each = more.lower_bound({device}); each != more.end() && each->first.device == device; ++each)
    places[each->first] = places[each->first] | each->second;
}

}  // namespace meshtime::inquiry
