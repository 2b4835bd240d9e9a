#include "device/record/tries.h"

#include "common/base/codec.h"
#include "device/record/marks.h"

namespace meshtime {
namespace {

/// Added to a stamp's index, in a row that holds its capture and not a key.
constexpr std::size_t kCaptureRow = 0x80;
static_assert(kMaxStamps <= kCaptureRow);

void add_row(Entry& entry, std::size_t head, ByteView value) {
  if (entry.notes.empty()) entry.notes.push_back({NoteKind::retry_keys});
  Bytes& body = entry.notes[0].body;
  body.push_back(static_cast<std::uint8_t>(head));
  body.insert(body.end(), value.begin(), value.end());
}

template <class Take>
void each_row(const Entry& entry, const Take& take) {
  for (const Note& note : entry.notes) {
    for (Reader in(note.body); note.kind == NoteKind::retry_keys && in.rest().size() > sizeof(RetryKey);) {
      const std::size_t head = in.byte();
      take(head, in.array<sizeof(RetryKey)>());
    }
  }
}

}  // namespace

EventName event_name(const RetryKey& key, const Digest& content, std::string_view label) {
  Writer out;
  out.raw(key);
  out.raw(content);
  out.raw(bytes_of(label));
  const Digest whole = sha256(out.view());
  return Reader(whole).array<sizeof(EventName)>();
}

void note_retry_key(Entry& entry, const RetryKey& key) { add_row(entry, entry.stamps.size(), key); }

void note_capture(Entry& entry, const EarlierCapture& capture) {
  Writer out;
  out.word(capture.boot);
  out.word(static_cast<std::uint64_t>(capture.at.ns));
  add_row(entry, kCaptureRow + entry.stamps.size(), out.view());
}

std::optional<EarlierCapture> capture_of(const Entry& entry, std::size_t index) {
  std::optional<EarlierCapture> found;
  each_row(entry, [&](std::size_t head, const RetryKey& value) {
    if (Reader in(value); head == kCaptureRow + index && !found)
      found = {in.word<BootId>(), {static_cast<Nanos>(in.word<std::uint64_t>())}};
  });
  return found;
}

void note_possible_retries(Entry& entry, std::uint64_t indexes) {
  mark_stamps(entry, NoteKind::may_be_retries, indexes);
}

bool may_be_a_retry(const Entry& entry, std::size_t index) {
  return is_marked(entry, NoteKind::may_be_retries, index);
}

std::vector<KeyedStamp> keyed_stamps(const Entry& entry) {
  std::vector<KeyedStamp> stamps;
  each_row(entry, [&](std::size_t index, const RetryKey& key) {
    if (index >= entry.stamps.size()) return;
    const Stamp& stamp = entry.stamps[index];
    stamps.push_back({event_name(key, stamp.digest, stamp.label), {entry.log, entry.seq, index}});
  });
  return stamps;
}

}  // namespace meshtime
