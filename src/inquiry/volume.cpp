#include "inquiry/volume.h"

#include "common/base/error.h"
#include "device/record/archive_rows.h"
#include "device/record/record.h"
#include "inquiry/kept_heads.h"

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
    volume.scan(device_key(table, device), [&](const Row& row) {
      Reader in(ByteView(row.key).subspan(1));
      logs.insert(read_log_id(in));
    });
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

std::vector<Checkpoint> checkpoints_of(Rows& volume, const LogId& log) {
  std::vector<Checkpoint> all;
  volume.scan(log_key(Table::checkpoints, log), [&](const Row& row) {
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

std::vector<Row> blobs_without_twins(Rows& volume, const LogId& log, std::size_t most) {
  std::vector<Row> lone;
  std::map<Tag, int> uses;  // In the block.
  Bytes block;
  volume.scan(log_key(Table::entries, log), [&](const Row& row) {
    const auto place = parse_place(row.key);
    const auto head = place && place->kind != RowPlace::Kind::receipt ? peek_packed(row.value) : std::nullopt;
    if (!head || lone.size() >= most) return;
    if (const Bytes its = block_key(log, head->seq); std::exchange(block, its) != its) uses.clear();
    for (const Tag& tag : head->tags) {
      const Bytes key = blob_key(log, head->seq, tag);
      if (++uses[tag] != 2) continue;
      if (std::vector<Row> held = volume.view()(keys_under(key, 2)); held.size() == 1 && held[0].key == key)
        lone.push_back(std::move(held[0]));
    }
  });
  return lone;
}

bool is_signed(const Verifier& verifier, const Entry& entry) {
  try {
    (void)verifier.check_signature(entry);
    return true;
  } catch (const NotProven&) {
    return false;
  }
}

VolumeWriter::VolumeWriter(const std::filesystem::path& file, const Scheme& scheme, Descriptor lock,
                           std::filesystem::path heads)
    : lock_(std::move(lock)),
      heads_(std::move(heads)),
      scheme_(scheme),
      database_(file, Database::Access::write) {}

std::vector<Row> VolumeWriter::read(const KeyRange& range, std::vector<Bytes>& damaged) {
  try {
    return database_.read(range, damaged);
  } catch (const DatabaseError& error) {
    throw SourceLost(std::string("the archive cannot be added to: ") + error.what());
  }
}

void VolumeWriter::put(const Entry& entry, bool fork) {
  const std::vector<Blob> blobs = blobs_of(entry, scheme_);
  for (const Blob& blob : blobs) put_blob(entry, blob);
  const Digest hash = entry_hash(encode_payload(entry), scheme_);
  put(Row{fork ? fork_key(entry.log, entry.seq, hash) : entry_key(entry.log, entry.seq),
          pack_entry(entry, blobs)});
  if (!heads_.empty() && !entry.stamps.empty() && entry.seq >= new_heads_[entry.log].seq)
    new_heads_[entry.log] = entry;
  for (const Row& row : fork ? std::vector<Row>() : trail_rows(entry)) put(row);
}

void VolumeWriter::put_blob(const Entry& entry, const Blob& blob) {
  Bytes key = blob_key(entry.log, entry.seq, blob.tag);
  if (const std::vector<Row> held = view()(keys_under(key, 2)); !held.empty()) {
    const bool same = held[0].value == *blob.bytes;
    if (!same && tag_of(held[0].value, scheme_) == blob.tag)
      throw NotProven("its evidence has the tag of other evidence");
    if (same && held[0].key == key) {
      if (held.size() == 1 && lock_) put_twin(held[0]);
      return;
    }
  }
  put(Row{std::move(key), *blob.bytes});
}

// Readers take the first sound row under the blob's key.
void VolumeWriter::put_twin(const Row& blob) { begin().put_apart({key_after(blob.key), blob.value}); }

void VolumeWriter::put(const Receipt& receipt) {
  put(Row{archived_receipt_key(receipt), encode_receipt(receipt)});
}

void VolumeWriter::put(const Checkpoint& checkpoint, bool again) {
  put(Row{checkpoint_keys(checkpoint).at(again ? 1 : 0), encode_checkpoint(checkpoint)});
}

void VolumeWriter::put(const LogId& log, const Damage& damage, ByteView offered) {
  Writer value;
  value.sized(bytes_of(damage.problem));
  value.raw(offered);
  const Tag tag = tag_of(value.view(), scheme_);
  put(Row{numbered_key(kDamageTable, log, damage.seq, tag), value.take()});
}

void VolumeWriter::put_own_disk(const LogSpan& span) {
  Writer end;
  end.word(span.end);
  put(Row{numbered_key(kOwnDiskTable, span.log, span.first, end.view()), {1}});
}

Database& VolumeWriter::begin() {
  if (!std::exchange(writing_, true)) database_.begin();
  return database_;
}

void VolumeWriter::put(const Row& row) { begin().put(row); }

void VolumeWriter::commit() {
  if (std::exchange(writing_, false)) database_.commit();
  for (const auto& [log, entry] : std::exchange(new_heads_, {})) keep_head(heads_, entry);
  database_.empty_log();
}

}  // namespace meshtime::inquiry
