// What an archive has not read of its sources. That stays a fault until something shows that all of it is
// here. See docs/formats-archive.md.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "device/record/disk_reader.h"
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

/// The kind of a line for a device whose own logs, of which there must be some, were listed and then not
/// taken in full.
std::string kind_of_cut_short(const std::vector<LogSpan>& own_logs);

/// What one collection read.
struct Readings {
  std::vector<ArchiveReading> archives;
  std::set<Digest> digests;  ///< Of its files, and of the archives that it read in full.
  /// The spans of a device's logs that the archive now has from its own disk.
  std::function<std::vector<LogSpan>(DeviceId)> own_disk;
};

/// A line for each unread part or device in `all` that the readings have made good.
std::vector<Provenance> settlements(const std::vector<Provenance>& all, const Readings& readings);

/// The sources and parts that were not read in full, then or at a later reading.
std::vector<Provenance> unread_sources(std::vector<Provenance> all);

}  // namespace meshtime::inquiry
