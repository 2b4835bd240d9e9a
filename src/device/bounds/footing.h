// From a datum's lines and bounds on its rulers to group time and mesh time. See docs/bound.md.
#pragma once

#include <memory>
#include <optional>

#include "device/bounds/bearing.h"
#include "device/bounds/windows.h"

namespace meshtime {

/// Bounds on a time line at two readings. Between them it keeps inside the straight lines that join the
/// edges.
struct Band {
  Interval<Counter> span;
  Interval<MeshTime> first;
  Interval<MeshTime> last;

  /// For a reading in the span, or the nearest that is.
  [[nodiscard]] Interval<MeshTime> at(Counter reading) const;
  [[nodiscard]] Band widened(Nanos by) const;
};

/// Bounds that held at one reading. They hold at any other, widened as fast as mesh time could have moved.
struct Mark {
  Counter at;
  Interval<MeshTime> bounds;

  [[nodiscard]] Interval<MeshTime> cone(Interval<Nanos> counter, const Ratings& ratings) const;
  [[nodiscard]] Interval<MeshTime> cone(Counter reading, const Ratings& ratings) const {
    return cone({reading.ns, reading.ns + ratings.tick_ns}, ratings);
  }
  /// For a span that does not begin before `at`.
  [[nodiscard]] Band band(Interval<Counter> span, const Ratings& ratings) const {
    return {span, cone(span.earliest, ratings), cone(span.latest, ratings)};
  }
};

/// What the members' lines say of the mine, throughout some bounds on group time.
struct LeaseState {
  std::optional<Nanos> margin;  ///< How far mesh time can be from group time. Absent with no lease.
  bool exact = false;           ///< No earlier lease is still running, and the margin is 0.
  bool admits_anchor = false;
  bool nobody_anchored = false;
  bool after_parent = false;  ///< As in `Grant`.
};

/// Whether a line keeps to the limits on its slopes and its length.
bool well_formed(const Line& line, const Ratings& ratings);
/// Whether a datum of that many members can outvote or expose a liar.
constexpr bool large_enough(std::size_t members, int tolerated_faults) {
  return members > static_cast<std::size_t>(tolerated_faults);
}
/// How many members may be left out at each edge.
constexpr std::size_t members_trimmed(std::size_t members, int tolerated_faults) {
  return members == kMaxMembers && tolerated_faults > 0 ? 1 : 0;
}

/// A datum, and a device's bearing on it. Cheap to copy. Every call needs both.
struct Footing {
  std::shared_ptr<const Datum> datum;
  std::shared_ptr<const Bearing> bearing;

  explicit operator bool() const { return datum && bearing; }
  [[nodiscard]] GroupId group() const { return datum ? datum->group : 0; }

  /// Each member's own reading of group time.
  [[nodiscard]] RulerBounds member_times(Counter reading) const;
  /// Absent once the lines or the bearing are too old.
  [[nodiscard]] std::optional<Interval<MeshTime>> time(Counter reading) const;
  /// Group time throughout a span, for as much of it as the lines bound and by a cone after that.
  [[nodiscard]] std::optional<Band> band(Interval<Counter> span) const;
  /// The time at which any lease lapses, unless the datum is backed again.
  [[nodiscard]] MeshTime lapse() const;
  [[nodiscard]] LeaseState lease(Interval<MeshTime> time) const;
  /// Whether no anchor will be admitted before `time.latest`.
  [[nodiscard]] bool promises_no_anchor(Interval<MeshTime> time) const;
  /// Mesh time by the members' own bounds on it, which they state while they have no exact lease.
  [[nodiscard]] std::optional<Interval<MeshTime>> members_mine_wide(Counter reading,
                                                                    CalendarKind calendar) const;
  /// Bounds on the counter when group time was, or will be, `wanted`. `near` is a reading to start from.
  [[nodiscard]] std::optional<Interval<Counter>> instant_of(MeshTime wanted, Counter near) const;
};

}  // namespace meshtime
