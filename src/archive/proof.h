// What anybody must show before a copy of a record is given up: that the copy which will remain is synced,
// and has just been read back from its disk. See journal/archive/one-proof.md.
#pragma once

#include "archive/upkeep.h"

namespace meshtime::archive {

// A retired segment counts if it can be read where it was retired to. These throw std::runtime_error.

/// Those of the places that have an entry, and nothing damaged beside it. `step` is called often.
Places proven_among(
    Upkeep upkeep, const Places& places, const std::function<void()>& step = [] {});
/// Whether it has each signed item of these packs.
bool proves_all(Upkeep upkeep, const std::vector<Items>& packs);

}  // namespace meshtime::archive
