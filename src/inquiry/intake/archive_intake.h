// Merges one archive into another.
#pragma once

#include "inquiry/intake/intake.h"
#include "inquiry/intake/retirement.h"

namespace meshtime::inquiry {

/// Whether it began as a copy of that folder, or by collecting it.
bool is_backup_of(const Archive& backup, const Archive& original);

/// Returns lines for the list of sources: its own sources, and then itself, with the first thing that was not
/// read in full. Damage in one part of it costs no other part. Throws std::runtime_error only if its volumes
/// cannot be listed.
std::vector<Provenance> take_archive(Intake& intake, const Archive& other, std::size_t threads);
/// Once `take_archive` has found no problem, has the other archive retire its segments of that age, as ours
/// holds them.
Retired relieve(Intake& intake, const Archive& other, std::chrono::seconds age);

}  // namespace meshtime::inquiry
