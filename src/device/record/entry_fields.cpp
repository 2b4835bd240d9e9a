#include "device/record/entry_fields.h"

#include "common/base/text.h"
#include "device/record/label.h"

namespace meshtime {

Nanos read_wrapped(Reader& in) {
  const std::uint64_t coded = in.varint();
  return static_cast<Nanos>((coded >> 1U) ^ (0 - (coded & 1U)));
}

void write_follows_and_notes(Writer& out, const Entry& entry) {
  out.varint(entry.follows.size());
  for (const Head& head : entry.follows) {
    out.word(head.boot);
    out.varint(head.size);
    out.raw(head.hash);
  }
  out.varint(entry.notes.size());
  for (const Note& note : entry.notes) {
    out.byte(static_cast<std::uint8_t>(note.kind));
    out.sized(note.body);
  }
}

void read_follows_and_notes(Reader& in, Entry& entry) {
  entry.follows.resize(in.varint(kMaxFollows));
  for (Head& followed : entry.follows) followed = {in.word<BootId>(), in.varint(kMaxSeq + 1), in.array<32>()};
  entry.notes.resize(in.varint(kMaxNotes));
  for (Note& note : entry.notes) {
    note.kind = static_cast<NoteKind>(in.byte());
    const ByteView body = in.raw(in.varint(kMaxNoteBytes));
    note.body.assign(body.begin(), body.end());
  }
}

std::vector<std::uint8_t> read_part_indexes(Reader& in, std::size_t part_count) {
  const ByteView parts = in.raw(in.varint(part_count));
  if (std::any_of(parts.begin(), parts.end(), [&](std::uint8_t part) { return part >= part_count; }))
    in.fail();
  return {parts.begin(), parts.end()};
}

std::string read_label(Reader& in) {
  const std::string_view label = as_text(in.raw(in.varint(kMaxLabelBytes)));
  if (!label_problem(label).empty()) in.fail();
  return std::string(label);
}

}  // namespace meshtime
