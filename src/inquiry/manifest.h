// A text that covers everything in an archive at one moment. Its SHA-256 is the archive's root. See
// docs/formats-archive.md.
#pragma once

#include <map>

#include <set>
#include "inquiry/item_tree.h"
#include "inquiry/sources.h"
#include "inquiry/stretches.h"

namespace meshtime::inquiry {

struct Manifest {
  /// What it says of one device.
  struct Share {
    std::optional<Summary> items;  ///< Absent if there are none.
    std::uint64_t timeless = 0;    ///< See `is_timeless`.
    std::vector<Finding> findings;
    // Version 1 has neither of these.
    StretchesByStart stretches;
    std::set<DeviceId> unheeded;  ///< Their accusations of it, or their receipts, were set aside.
  };

  std::uint32_t roster_version = 0;
  Digest roster{};  ///< SHA-256 of the roster's file.
  std::vector<Provenance> sources;
  std::map<DeviceId, Share> shares;
  int version = 2;
  bool astray = false;  ///< See `FlagBook::is_astray`.

  /// Whether it counts a stamp as one that no span can be sure to select. Version 1 overlooks those that have
  /// any time at all.
  [[nodiscard]] bool is_timeless(const Answer& answer) const;
  /// Whether both cover the same roster, sources and items, whatever was found about them.
  [[nodiscard]] bool covers_the_same_as(const Manifest& other) const;
  /// Whether that version of `newest` is the roster that it names.
  [[nodiscard]] bool names(const Roster& newest) const;
};

std::string to_text(const Manifest& manifest);
/// Throws NotProven unless `to_text` gives exactly this text for the result.
Manifest parse_manifest(std::string_view text);
Digest root_of(const Manifest& manifest);

}  // namespace meshtime::inquiry
