// A backup's own list of sources mixes those of all that it has collected. So it keeps each apart too.
#pragma once

#include "inquiry/archive.h"

namespace meshtime::inquiry {

/// `reading` is what `take_archive` gave for `original`.
void keep_list(const Archive& backup, const Archive& original, const std::vector<Provenance>& reading);
/// Mends a damaged list with those lines of a `reading` of the backup that it had from this archive.
void mend_list(const Archive& original, const std::filesystem::path& backup,
               const std::vector<Provenance>& reading);

}  // namespace meshtime::inquiry
