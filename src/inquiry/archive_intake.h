// Merges one archive into another, and accounts for every part of it.
#pragma once

#include "inquiry/intake.h"
#include "inquiry/unread.h"

namespace meshtime::inquiry {

struct TakenArchive {
  ArchiveReading reading;
  std::vector<Provenance> lines;  ///< For the list of sources: its own sources, its unread parts, and itself.
  std::string problem;            ///< The first thing that was not read in full; empty if there is none.
};

/// Damage in one part of it costs no other part. Throws BadInput only if its volumes cannot be listed.
TakenArchive take_archive(Intake& intake, const Archive& other, std::size_t threads);

}  // namespace meshtime::inquiry
