#include "inquiry/catalogue/catalogue.h"

#include <bit>

#include "device/record/tries.h"
#include "host/os/workers.h"
#include "inquiry/catalogue/bookmarks.h"

namespace meshtime::inquiry {
namespace {

// Rows come roughly in the order of their keys, so that few pages are written. Digests have no such order,
// and are therefore kept in generations.
constexpr const char* kTables = R"(
  CREATE TABLE logs(id INTEGER PRIMARY KEY, key BLOB UNIQUE);
  CREATE TABLE times(width, second, log, seq, PRIMARY KEY(width, second, log, seq)) WITHOUT ROWID;
  CREATE TABLE digests(generation, tag, log, seq, PRIMARY KEY(generation, tag, log, seq)) WITHOUT ROWID;
  CREATE TABLE names(tag, log, seq, stamp, PRIMARY KEY(tag, log, seq, stamp)) WITHOUT ROWID;
  CREATE TABLE repeats(log, seq, PRIMARY KEY(log, seq)) WITHOUT ROWID;
  CREATE TABLE blocks(log, first, first_reading, last_reading, earliest, latest, undated, unanchored,
                      PRIMARY KEY(log, first)) WITHOUT ROWID;
  CREATE INDEX undated_blocks ON blocks(log) WHERE undated > 0;
  CREATE TABLE bookmarks(start, pass, generation, stamps, journal, state, PRIMARY KEY(start, pass, generation));)";

constexpr unsigned kGenerationBits = 24;
/// An entry is filed by the second at which its reach begins, and by how many bits the seconds of that take.
constexpr std::int64_t kWidths = 35;
constexpr std::int64_t kLastSecond = kAllTime.latest.ns / kSecond;

std::int64_t second_of(MeshTime time) { return std::max<Nanos>(time.ns, 0) / kSecond; }

std::int64_t first_width(Stream stream) { return stream == Stream::stamps ? 0 : kWidths; }

Bytes key_of(const LogId& log) { return log_key(Table::entries, log); }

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
  const Summary summary = undigested_summary_of(entry);
  if (const Interval<MeshTime> reach = summary.always ? kAllTime : summary.reach;
      reach.earliest <= reach.latest) {
    const auto seconds = static_cast<std::uint64_t>(second_of(reach.latest) - second_of(reach.earliest));
    file_->run("INSERT OR IGNORE INTO times VALUES(?, ?, ?, ?)",
               {first_width(entry.log.stream) + static_cast<int>(std::bit_width(seconds)),
                second_of(reach.earliest), log, seq});
  }
  const MemoFile::Value generation = sql_number(archive_.snapshot()->count() >> kGenerationBits);
  for (const Stamp& stamp : entry.stamps)
    file_->run("INSERT OR IGNORE INTO digests VALUES(?, ?, ?, ?)",
               {generation, tag_in(stamp.digest, 4), log, seq});
  for (const auto& [event, id] : keyed_stamps(entry)) {
    const MemoFile::Value tag = tag_in(event, 8);
    file_->run("INSERT OR IGNORE INTO names VALUES(?, ?, ?, ?)", {tag, log, seq, sql_number(id.index)});
    std::vector<MemoFile::Values> tries =
        file_->run("SELECT log, seq FROM names WHERE tag = ? LIMIT 2", {tag});
    if (tries.size() < 2) continue;
    tries.push_back({log, seq});
    for (const MemoFile::Values& place : tries)
      file_->run("INSERT OR IGNORE INTO repeats VALUES(?, ?)", place);
  }
}

void Catalogue::take(Rows& volume, const LogId& log, const RangeSet& places) const {
  if (places.empty()) return;
  drop_bookmarks(*this, log, places.first());
  file_->run("INSERT OR IGNORE INTO logs(key) VALUES(?)", {key_of(log)});
  const MemoFile::Value id = file_->run("SELECT id FROM logs WHERE key = ?", {key_of(log)}).at(0).at(0);
  const auto take_block = [&](const LogSpan& span) {
    Block block{.readings = {Counter::never(), {-Counter::never().ns}}, .reach = Summary{}.reach};
    std::uint64_t unanchored = 0;
    const auto take_entry = [&](const Entry& entry) {
      if (places.contains(entry.seq)) index(entry, id);
      for (const Stamp& stamp : entry.stamps) {
        block.readings = block.readings.hull({stamp.answer.counter, stamp.answer.counter});
        block.reach = block.reach.hull(reach_of(stamp.answer).value_or(block.reach));
        block.undated += is_dated(stamp.answer, false) ? 0U : 1U;
        unanchored += is_dated(stamp.answer, true) ? 0U : 1U;
      }
    };
    volume.walk(span, {.on_entry = take_entry});
    if (log.stream != Stream::stamps) return;
    file_->run(
        "REPLACE INTO blocks VALUES(?, ?, ?, ?, ?, ?, ?, ?)",
        {id, sql_number(span.first), block.readings.earliest.ns, block.readings.latest.ns,
         block.reach.earliest.ns, block.reach.latest.ns, sql_number(block.undated), sql_number(unanchored)});
  };
  for (const RangeSet whole = whole_blocks(places); const auto& [first, end] : whole.ranges())
    volume.blocks(LogSpan{log, first, end}, take_block);
}

void Catalogue::take(const std::optional<archive::Places>& news, std::size_t threads) const {
  const std::vector<DeviceId> devices = archive_.devices();
  run_jobs(threads, devices.size(), [&](std::size_t job) {
    Volume volume = archive_.volume(devices[job]);
    archive::Places places;
    for (const Stream stream : {Stream::stamps, Stream::journal})
      news ? add_places(places, *news, devices[job]) : places.merge(all_places(volume, devices[job], stream));
    for (const auto& [log, its] : places) take(volume, log, its);
  });
}

archive::Places Catalogue::during(Stream stream, Interval<MeshTime> span) const {
  static_assert(kLastSecond >> (kWidths - 1) == 0);
  archive::Places places;
  for (std::int64_t width = 0; width < kWidths; ++width) {
    add_rows(
        places,
        file_->run(
            "SELECT key, seq FROM times JOIN logs ON id = log WHERE width = ? AND second > ? AND second <= ?",
            {first_width(stream) + width, second_of(span.earliest) - (std::int64_t{1} << width),
             second_of(span.latest)}));
  }
  return places;
}

archive::Places Catalogue::with_digest(const Digest& digest) const {
  archive::Places places;
  for (std::uint64_t each = 0; each <= archive_.snapshot()->count() >> kGenerationBits; ++each) {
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
