// Chooses the knots of hindsight time around each split, and writes the notes that tie counters to them.
#pragma once

#include "inquiry/judge/judge.h"
#include "inquiry/notes/reconcile.h"

namespace meshtime::inquiry {

/// Each outage is one device's: from its last synchronized answer to its next, which may be `never`.
void write_hindsight(const Judge& judge, std::vector<Interval<MeshTime>> outages, const KeyPair& key,
                     std::size_t threads, ReconcileCounts& counts);

}  // namespace meshtime::inquiry
