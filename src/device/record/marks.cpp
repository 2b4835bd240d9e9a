#include "device/record/marks.h"

#include <algorithm>

namespace meshtime {

static_assert(kMaxStamps <= 64);

void mark_stamps(Entry& entry, NoteKind kind, std::uint64_t indexes) {
  if (indexes == 0) return;
  Bytes body;
  for (; indexes != 0; indexes >>= 8U) body.push_back(static_cast<std::uint8_t>(indexes));
  entry.notes.push_back({kind, std::move(body)});
}

bool is_marked(const Entry& entry, NoteKind kind, std::size_t index) {
  return std::ranges::any_of(entry.notes, [&](const Note& note) {
    return note.kind == kind && index / 8 < note.body.size() &&
           (note.body[index / 8] & (1U << index % 8)) != 0;
  });
}

void mark_parted_ends(Entry& entry, std::uint64_t ends) {
  for (std::size_t index = 0; index < entry.stamps.size() && ends >> index != 0; ++index) {
    if (std::ranges::count(entry.stamps, entry.stamps[index].digest, &Stamp::digest) > 1)
      ends &= ~(std::uint64_t{1} << index);
  }
  mark_stamps(entry, NoteKind::parted_ends, ends);
}

bool is_a_parted_end(const Entry& entry, std::size_t index) {
  return is_marked(entry, NoteKind::parted_ends, index);
}

}  // namespace meshtime
