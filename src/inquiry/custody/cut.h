// What an excerpt says of itself: the choice of stamps that it holds in full, and the archive that it is
// from.
#pragma once

#include "inquiry/custody/manifest.h"
#include "inquiry/volume.h"

namespace meshtime::inquiry {

/// The statements that an excerpt shows, beside those that it must.
struct Shown {
  std::function<bool(const Finding&)> finding;
  std::function<bool(const LogId&, Interval<Counter>)> unbroken;
};

struct Cut {
  Selection selection;
  Manifest manifest;
  Bytes countersignature;  ///< An RFC 3161 reply for the manifest; empty if there is none.
  /// Its root is that of one of the archive's seals. Absent in an excerpt that does not say.
  std::optional<bool> sealed;
  // What a manifest of version 1 did not look for. No root covers these.
  std::uint64_t overlooked = 0;  ///< Stamps that may belong in the span, beyond those that it counts.
  std::vector<Finding> added;    ///< Doubts that the excerpt's own evidence bears out.

  /// Those of the manifest, and those that are added.
  [[nodiscard]] std::vector<Finding> findings_on(DeviceId device) const;
};

/// It shows the statements that the selection needs, and the findings that `is_shown` picks.
std::vector<Row> excerpt_header(const Roster& roster, const Cut& cut, const Shown& is_shown);

struct ExcerptHeader {
  RosterPtr roster;
  std::optional<Cut> cut;  ///< Absent in version 1.
};

/// Absent if it is no excerpt of a known version. Throws NotProven if it is one whose header is damaged.
std::optional<ExcerptHeader> read_excerpt_header(Rows& file);
bool is_excerpt(const std::filesystem::path& file);

}  // namespace meshtime::inquiry
