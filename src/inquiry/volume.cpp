#include "inquiry/volume.h"

#include "common/base/error.h"
#include "device/record/archive_rows.h"
#include "device/record/record.h"

namespace meshtime::inquiry {
namespace {

/// A key of the log's that goes on with a number, so that keys sort by it.
Bytes numbered_key(Table table, const LogId& log, std::uint64_t number, ByteView rest = {}) {
  Writer out;
  out.raw(log_key(table, log));
  out.word(number);
  out.raw(rest);
  return out.take();
}

std::uint64_t number_in(const Row& row) {
  Reader in(row.key);
  in.byte();
  read_log_id(in);
  return in.word<std::uint64_t>();
}

constexpr std::uint64_t kSignBit = std::uint64_t{1} << 63U;

Bytes trail_key(const LogId& log, Nanos counter) {
  return numbered_key(kTrailsTable, log, static_cast<std::uint64_t>(counter) ^ kSignBit);
}

}  // namespace

Bytes device_key(Table table, DeviceId device) {
  Writer out;
  out.raw(table_key(table));
  out.word(device);
  return out.take();
}

std::set<LogId> logs_named(Rows& volume, DeviceId device) {
  std::set<LogId> logs;
  for (const LogSpan& span : volume.logs(device)) logs.insert(span.log);
  for (const Table table : {Table::checkpoints, kDamageTable}) {
    KeyRange rest = keys_under(device_key(table, device), 1);
    for (auto next = volume.view()(rest); !next.empty(); next = volume.view()(rest)) {
      const LogId log = *logs.insert(archive::log_in(next[0].key)).first;
      rest.from = std::max(key_after(next[0].key), keys_under(log_key(table, log), 1).to);
    }
  }
  return logs;
}

std::vector<Damage> recorded_damage(Rows& volume, const LogId& log) {
  std::vector<Damage> all;
  volume.scan(log_key(kDamageTable, log), [&](const Row& row) {
    Reader in(row.value);
    const ByteView problem = in.sized();
    all.push_back({number_in(row), {problem.begin(), problem.end()}, in.done(), sha256(in.rest())});
  });
  return all;
}

LogSpan own_disk_span(const Row& row) {
  Reader in(ByteView(row.key).subspan(1));
  return {read_log_id(in), in.word<Seq>(), in.word<Seq>()};
}

std::vector<Checkpoint> checkpoints_of(Rows& volume, const LogId& log, Seq size) {
  std::vector<Checkpoint> all;
  KeyRange range = keys_under(log_key(Table::checkpoints, log), 1);
  if (size > 0) range.from = numbered_key(Table::checkpoints, log, size + 1);
  volume.scan(range, [&](const Row& row) {
    if (const auto read = decode_checkpoint(row.value); read && read->log == log) all.push_back(*read);
  });
  return all;
}

std::vector<std::pair<Nanos, Seq>> trails_beside(Rows& volume, const Member& member, Nanos counter, Side side,
                                                 std::size_t most) {
  const LogId log{member.device, member.boot, Stream::journal};
  KeyRange range = keys_under(log_key(kTrailsTable, log), most);
  range.descending = side == Side::lower;
  (range.descending ? range.to : range.from) = trail_key(log, counter);
  std::vector<std::pair<Nanos, Seq>> places;
  for (const Row& row : volume.view()(range)) {
    places.emplace_back(static_cast<Nanos>(number_in(row) ^ kSignBit), Reader(row.value).varint(kMaxSeq));
  }
  return places;
}

RangeSet trails_at(Rows& volume, const Member& member, Interval<Counter> readings) {
  const LogId log{member.device, member.boot, Stream::journal};
  RangeSet places;
  volume.scan(KeyRange{trail_key(log, readings.earliest.ns), key_after(trail_key(log, readings.latest.ns))},
              [&](const Row& row) {
                const Seq seq = Reader(row.value).varint(kMaxSeq);
                places.add({seq, seq + 1});
              });
  return places;
}

std::vector<Trail> trails_in(const Entry& entry) {
  std::vector<Trail> trails;
  for (const Note& note : entry.notes) {
    if (note.kind != NoteKind::trail) continue;
    for (Trail& trail : decode_trails(note.body)) {
      trail.answer.era = era_beside(entry, trail.answer.era.number);
      if (trail.answer.boot == entry.log.boot) trails.push_back(std::move(trail));
    }
  }
  return trails;
}

std::vector<Row> trail_rows(const Entry& entry) {
  std::vector<Row> rows;
  for (const Trail& trail : trails_in(entry)) {
    Writer seq;
    seq.varint(entry.seq);
    rows.push_back({trail_key(entry.log, trail.answer.counter.ns), seq.take()});
  }
  return rows;
}

Row damage_row(const LogId& log, const Damage& damage, ByteView offered) {
  Writer value;
  value.sized(bytes_of(damage.problem));
  value.raw(offered);
  const Tag tag = tag_of(value.view(), ed25519());
  return {numbered_key(kDamageTable, log, damage.seq, tag), value.take()};
}

Row own_disk_row(const LogSpan& span) {
  Writer end;
  end.word(span.end);
  return {numbered_key(kOwnDiskTable, span.log, span.first, end.view()), {1}};
}

void add_entry(archive::Items& items, const Entry& entry, bool fork) {
  items.push_back(archive::item_of(entry));
  for (Row& row : fork ? std::vector<Row>() : trail_rows(entry)) add_row(items, std::move(row));
}

void add_row(archive::Items& items, Row row) {
  if (row.key.size() >= archive::kShelfBytes && row.key.size() <= archive::kMostKeyBytes)
    items.push_back({std::move(row.key), std::move(row.value)});
}

bool is_signed(const Verifier& verifier, const Entry& entry) {
  try {
    (void)verifier.check_signature(entry);
    return true;
  } catch (const NotProven&) {
    return false;
  }
}

VolumeWriter::VolumeWriter(const std::filesystem::path& file, const Scheme& scheme)
    : scheme_(scheme), database_(file, Database::Access::write) {}

std::vector<Row> VolumeWriter::read(const KeyRange& range, std::vector<Bytes>& damaged) {
  return database_.read(range, damaged);
}

void VolumeWriter::put(const Entry& entry, bool fork) {
  const std::vector<Blob> blobs = blobs_of(entry, scheme_);
  for (const Blob& blob : blobs) put_blob(entry, blob);
  const Digest hash = entry_hash(encode_payload(entry), scheme_);
  put(Row{fork ? fork_key(entry.log, entry.seq, hash) : entry_key(entry.log, entry.seq),
          pack_entry(entry, blobs)});
  for (const Row& row : fork ? std::vector<Row>() : trail_rows(entry)) put(row);
}

void VolumeWriter::put_blob(const Entry& entry, const Blob& blob) {
  Bytes key = blob_key(entry.log, entry.seq, blob.tag);
  const std::vector<Row> held = view()(keys_under(key, 1));
  if (held.empty()) return put(Row{std::move(key), *blob.bytes});
  if (held[0].value != *blob.bytes) throw NotProven("its evidence has the tag of other evidence");
}

void VolumeWriter::put(const Receipt& receipt) {
  put(Row{archived_receipt_key(receipt), encode_receipt(receipt)});
}

void VolumeWriter::put(const Checkpoint& checkpoint) {
  put(Row{checkpoint_keys(checkpoint)[0], encode_checkpoint(checkpoint)});
}

Database& VolumeWriter::begin() {
  if (!std::exchange(writing_, true)) database_.begin();
  return database_;
}

void VolumeWriter::put(const Row& row) { begin().put(row); }

void VolumeWriter::commit() {
  if (std::exchange(writing_, false)) database_.commit();
  database_.empty_log();
}

}  // namespace meshtime::inquiry
