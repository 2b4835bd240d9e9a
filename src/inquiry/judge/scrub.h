// Finds rot in the files of a large archive that earlier audits have passed, a share at a time.
#pragma once

#include "inquiry/archive.h"

namespace meshtime::inquiry {

/// When each segment and seal was last read from the disk, in POSIX seconds.
struct ScrubLog {
  std::map<std::string, std::int64_t> read_at;
  std::set<std::string> damaged_seals;
  std::int64_t last = 0;

  auto kept() { return std::tie(read_at, damaged_seals, last); }
};

struct Scrubbed {
  std::uint64_t read_bytes = 0;
  std::uint64_t unread_bytes = 0;
  std::optional<std::int64_t> unread_since;  ///< The earliest of the last readings of those.
  bool has_seal_changed = false;             ///< One has rotted, or is sound again.
};

/// Reads every file that is new, and then those that were read longest ago: `bytes` of them, or by default
/// enough to come round in a month. Damage to a segment shows in its health.
Scrubbed scrub(const Archive& archive, ScrubLog& log, std::optional<std::uint64_t> bytes,
               std::size_t threads);

}  // namespace meshtime::inquiry
