// A gateway remembers which collectors mirror it, in the order that they began to, and how far each has got.
// So a laptop's mirror cannot have it give up what the mine's own mirror has yet to take.
#pragma once

#include "inquiry/archive.h"

namespace meshtime::mirror {

struct Senior {
  std::string name;
  std::uint64_t count = 0;
};

/// It throws nothing, as the news must go on when the disk is full.
void note_mirror(const inquiry::Archive& archive, const Roster& roster, const PublicKey& key,
                 std::uint64_t count);
/// Of the collectors in service that began before this one, that which is furthest behind.
std::optional<Senior> slowest_senior(const inquiry::Archive& archive, const Roster& roster,
                                     const PublicKey& key);

}  // namespace meshtime::mirror
