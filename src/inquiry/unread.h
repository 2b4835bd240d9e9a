// What an archive has not read of its sources. That stays a fault until something shows that all of it is
// here. See docs/formats-archive.md.
#pragma once

#include <map>
#include <set>

#include "inquiry/sources.h"

namespace meshtime::inquiry {

/// What was found in another archive.
struct ArchiveReading {
  std::string name;
  std::vector<Provenance> listed;  ///< Its sources, up to any damage in their list.
  bool whole_list = true;
  bool has_gateway = false;                   ///< One has claimed it.
  std::map<DeviceId, std::uint64_t> written;  ///< See `Archive::written`.
  std::map<DeviceId, std::string> problems;   ///< Of each volume that was not read in full.
};

/// A line for each of its volumes that was not read in full, and for its list of sources if that is damaged.
std::vector<Provenance> unread_parts(const ArchiveReading& reading);

/// A line for each unread part in `all` that one collection has made good. It read these archives, and the
/// files and whole archives that have these digests.
std::vector<Provenance> settlements(const std::vector<Provenance>& all,
                                    const std::vector<ArchiveReading>& archives,
                                    const std::set<Digest>& digests);

/// The sources and parts that were not read in full, then or at a later reading.
std::vector<Provenance> unread_sources(std::vector<Provenance> all);

}  // namespace meshtime::inquiry
