#include "device/record/layout.h"

namespace meshtime {
namespace {

Writer start(Table table, const LogId& log) {
  Writer out;
  out.reserve(32);
  out.byte(static_cast<std::uint8_t>(table));
  write_log_id(out, log);
  return out;
}

Writer start(Table table, const LogId& log, Seq seq) {
  Writer out = start(table, log);
  out.word(static_cast<std::uint32_t>(seq / kBlockEntries));
  if (table != Table::blobs) out.byte(static_cast<std::uint8_t>(seq % kBlockEntries));
  return out;
}

Writer start(const LogId& log, Seq seq, RowPlace::Kind kind) {
  Writer out = start(Table::entries, log, seq);
  out.byte(static_cast<std::uint8_t>(kind));
  return out;
}

}  // namespace

Bytes table_key(Table table) { return {static_cast<std::uint8_t>(table)}; }
Bytes log_key(Table table, const LogId& log) { return start(table, log).take(); }
Bytes place_key(const LogId& log, Seq seq) { return start(Table::entries, log, seq).take(); }
Bytes entry_key(const LogId& log, Seq seq) { return start(log, seq, RowPlace::Kind::entry).take(); }
Bytes block_key(const LogId& log, Seq seq) { return start(Table::blobs, log, seq).take(); }

Bytes fork_key(const LogId& log, Seq seq, const Digest& hash) {
  Writer out = start(log, seq, RowPlace::Kind::fork);
  out.raw(hash);
  return out.take();
}

Bytes receipt_key(const Receipt& receipt) {
  Writer out = start(receipt.log, receipt.seq, RowPlace::Kind::receipt);
  out.word(receipt.holder);
  out.raw(ByteView(receipt.hash).first(4));
  return out.take();
}

Bytes blob_key(const LogId& log, Seq seq, const Tag& tag) {
  Writer out = start(Table::blobs, log, seq);
  out.raw(tag);
  return out.take();
}

KeyRange keys_under(const Bytes& prefix, std::size_t limit) {
  Bytes end = prefix;
  while (end.back() == 0xFF) end.pop_back();
  ++end.back();
  return {prefix, std::move(end), limit};
}

KeyRange place_range(const LogId& log, Seq first, Seq end, std::size_t limit) {
  return {place_key(log, first), place_key(log, std::min(end, kMaxSeq + 1)), limit};
}

Bytes key_after(Bytes key) {
  key.push_back(0);
  return key;
}

std::vector<KeyRange> blob_reads(const PackedHead& head) {
  std::vector<KeyRange> reads;
  reads.reserve(head.tags.size());
  for (const Tag& tag : head.tags) reads.push_back(keys_under(blob_key(head.log, head.seq, tag), 1));
  return reads;
}

std::vector<Blob> blobs_from(const PackedHead& head, std::span<std::vector<Row>> results) {
  std::vector<Blob> blobs;
  for (std::size_t i = 0; i < head.tags.size(); ++i) {
    const bool found = i < results.size() && !results[i].empty();
    blobs.push_back(
        {head.tags[i], found ? std::make_shared<const Bytes>(std::move(results[i][0].value)) : nullptr});
  }
  return blobs;
}

std::optional<RowPlace> parse_place(ByteView key) {
  Reader in(key);
  if (in.byte() != static_cast<std::uint8_t>(Table::entries)) return std::nullopt;
  RowPlace place{.log = read_log_id(in), .seq = in.word<std::uint32_t>() * kBlockEntries};
  place.seq += in.byte();
  place.kind = static_cast<RowPlace::Kind>(in.varint(static_cast<std::uint8_t>(RowPlace::Kind::receipt)));
  return in.ok() ? std::optional(place) : std::nullopt;
}

std::optional<DeviceId> issuer_of(ByteView key) {
  Reader in(key);
  const auto table = static_cast<Table>(in.byte());
  const auto device = in.word<DeviceId>();
  const bool of_log = table == Table::blobs || table == Table::checkpoints || table == Table::entries ||
                      table == Table::index;
  return of_log && in.ok() ? std::optional(device) : std::nullopt;
}

}  // namespace meshtime
