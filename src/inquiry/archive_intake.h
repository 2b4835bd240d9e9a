// Merges one archive into another, and accounts for every part of it.
#pragma once

#include "inquiry/intake.h"
#include "inquiry/unread.h"

namespace meshtime::inquiry {

struct TakenArchive {
  std::vector<Provenance> lines;  ///< For the list of sources: its own sources, its unread parts, and itself.
  std::set<Digest> identities;    ///< Of each state that its list of sources has been in, up to any damage.
  std::string problem;            ///< The first thing that was not read in full; empty if there is none.
};

/// Damage in one part of it costs no other part. Throws std::runtime_error only if its volumes cannot be
/// listed.
TakenArchive take_archive(Intake& intake, const Archive& other, std::size_t threads);

}  // namespace meshtime::inquiry
