// What an archive has not read of its sources. A failed reading says what it may have missed, and stays a
// fault until the archive holds all of that. No date, path or device number decides. See
// docs/formats-archive.md.
#pragma once

#include <set>

#include "inquiry/archive.h"

namespace meshtime::inquiry {

/// What is known of a source that was not read in full. With neither, nothing can make it good.
struct Missed {
  std::optional<Contents> contents;  ///< All that it held.
  std::optional<Digest> identity;    ///< Of its very bytes, which a whole reading may show again.
};

/// Makes a line of sources that of a failed reading, which says what is missing and what would cure that.
void mark_unread(Provenance& line, const std::string& problem, const Missed& missed, const Archive& archive);

/// The kind of the line for an archive whose list of sources was read this far.
std::string kind_of_archive(const ListState& read);

/// What the archive does not hold of them, or cannot read.
Contents lacking(Archive archive, Contents contents);

/// A line for each failed reading in `all` that is now made good. `read` has the identities of whatever has
/// just been read in full.
std::vector<Provenance> settlements(const std::vector<Provenance>& all, const Archive& archive,
                                    const std::set<Digest>& read);

/// The failed readings that have not been made good, each told once.
std::vector<Provenance> unread_sources(const std::vector<Provenance>& all);

}  // namespace meshtime::inquiry
