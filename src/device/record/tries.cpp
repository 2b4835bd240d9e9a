#include "device/record/tries.h"

#include "common/base/codec.h"

namespace meshtime {

EventName event_name(const RetryKey& key, const Digest& content, std::string_view label) {
  Writer out;
  out.raw(key);
  out.raw(content);
  out.raw(bytes_of(label));
  const Digest whole = sha256(out.view());
  return Reader(whole).array<sizeof(EventName)>();
}

void note_retry_key(Entry& entry, const RetryKey& key) {
  if (entry.notes.empty()) entry.notes.push_back({NoteKind::retry_keys});
  Bytes& body = entry.notes[0].body;
  body.push_back(static_cast<std::uint8_t>(entry.stamps.size()));
  body.insert(body.end(), key.begin(), key.end());
}

std::vector<KeyedStamp> keyed_stamps(const Entry& entry) {
  std::vector<KeyedStamp> stamps;
  for (const Note& note : entry.notes) {
    for (Reader in(note.body); note.kind == NoteKind::retry_keys && in.rest().size() > sizeof(RetryKey);) {
      const StampId id{entry.log, entry.seq, in.byte()};
      const RetryKey key = in.array<sizeof(RetryKey)>();
      if (id.index >= entry.stamps.size()) continue;
      stamps.push_back({event_name(key, entry.stamps[id.index].digest, entry.stamps[id.index].label), id});
    }
  }
  return stamps;
}

}  // namespace meshtime
