// Retry keys: the note in which an entry signs those of its stamps, so that they last as long as any copy of
// it, and the rows that find a stamp by its key.
#pragma once

#include "device/log/requests.h"
#include "device/record/layout.h"

namespace meshtime {

inline Bytes retry_row_key(const RetryKey& key) {
  Writer out;
  out.raw(table_key(Table::retries));
  out.raw(key);
  return out.take();
}

inline Bytes encode_retry(const StampId& id) {
  Writer out;
  write_log_id(out, id.log);
  out.varint(id.seq);
  out.varint(id.index);
  return out.take();
}

inline StampId read_retry(Reader& in) {
  return {read_log_id(in), in.varint(kMaxSeq), in.varint(kMaxStamps - 1)};
}

inline std::optional<StampId> decode_retry(ByteView value) {
  Reader in(value);
  const StampId id = read_retry(in);
  return in.done() ? std::optional(id) : std::nullopt;
}

/// The row of a key that came back from holders without its entry.
struct RecalledKey {
  StampId id;
  Nanos date = 0;                  ///< As the holder has it. The oldest are forgotten first.
  std::optional<DeviceId> teller;  ///< Absent once two have said the same.
};

inline Bytes encode_recalled(const RecalledKey& key) {
  Writer out;
  out.raw(encode_retry(key.id));
  out.word(static_cast<std::uint64_t>(key.date));
  out.varint(key.teller ? *key.teller + 1 : 0);
  return out.take();
}

inline std::optional<RecalledKey> decode_recalled(ByteView value) {
  Reader in(value);
  RecalledKey key{read_retry(in), static_cast<Nanos>(in.word<std::uint64_t>())};
  if (const std::uint64_t teller = in.varint(kMaxDevices + 1); teller > 0)
    key.teller = static_cast<DeviceId>(teller - 1);
  return in.done() ? std::optional(key) : std::nullopt;
}

/// Adds a key to the entry's note, for the stamp that is added next.
inline void note_retry_key(Entry& entry, const RetryKey& key) {
  if (entry.notes.empty()) entry.notes.push_back({NoteKind::retry_keys});
  Bytes& body = entry.notes[0].body;
  body.push_back(static_cast<std::uint8_t>(entry.stamps.size()));
  body.insert(body.end(), key.begin(), key.end());
}

struct KeyedStamp {
  RetryKey key{};
  StampId id;
};

inline std::vector<KeyedStamp> keyed_stamps(const Entry& entry) {
  std::vector<KeyedStamp> stamps;
  for (const Note& note : entry.notes) {
    for (Reader in(note.body); note.kind == NoteKind::retry_keys && in.rest().size() > sizeof(RetryKey);) {
      const StampId id{entry.log, entry.seq, in.byte()};
      stamps.push_back({in.array<sizeof(RetryKey)>(), id});
    }
  }
  return stamps;
}

inline std::vector<Row> retry_rows(const Entry& entry) {
  std::vector<Row> rows;
  for (const auto& [key, id] : keyed_stamps(entry)) rows.push_back({retry_row_key(key), encode_retry(id)});
  return rows;
}

}  // namespace meshtime
