// A gateway remembers who mirrors it, in the order that they began to, and how far each has got. So a scratch
// mirror cannot have it give up what the mine's own has yet to take, even with the same key.
#pragma once

#include "inquiry/archive.h"

namespace meshtime::mirror {

struct Senior {
  std::string name;
  std::uint64_t count = 0;
};

struct MirrorId {
  PublicKey key{};
  std::uint64_t place = 0;  ///< See `Ask`.
};

/// It throws nothing, as the news must go on when the disk is full.
void note_mirror(const inquiry::Archive& archive, const Roster& roster, const MirrorId& mirror,
                 std::uint64_t count);
/// Of the mirrors in service that began before this one, that which is furthest behind. One that
/// `is_confirmed` waits for no other of its own key.
std::optional<Senior> slowest_senior(const inquiry::Archive& archive, const Roster& roster,
                                     const MirrorId& mirror, std::int64_t its_date_s, bool is_confirmed);

}  // namespace meshtime::mirror
