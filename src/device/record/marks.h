// Notes that pick out some of an entry's stamps, with a bit for each.
#pragma once

#include "device/record/entry.h"

namespace meshtime {

void mark_stamps(Entry& entry, NoteKind kind, std::uint64_t indexes);
bool is_marked(const Entry& entry, NoteKind kind, std::size_t index);

/// A span is stamped at both `ends`, as two stamps of one file. An entry may end between them, and then marks
/// the one that it has, which would otherwise pass for an instant.
void mark_parted_ends(Entry& entry, std::uint64_t ends);
bool is_a_parted_end(const Entry& entry, std::size_t index);

}  // namespace meshtime
