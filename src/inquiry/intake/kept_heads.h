// A gateway keeps the last entry of each log of stamps apart from its segments, so that neither damage to
// those nor an older copy of them hides how far the log went.
#pragma once

#include "inquiry/archive.h"

namespace meshtime::inquiry {

inline constexpr const char* kHeadsFolder = "heads";

/// For items that have just been added. It syncs only a log's first, and never throws.
void keep_heads(const Archive& archive, const archive::Items& items);
/// The soundly signed ones that its segments lack by now.
archive::Items lost_heads(const Archive& archive, const RosterPtr& roster);

}  // namespace meshtime::inquiry
