// From footings to an answer. The device and the verifier both go through here.
#pragma once

#include <memory>
#include <optional>

#include "device/bounds/footing.h"
#include "device/evidence/evidence.h"

namespace meshtime {

/// All that one answer rests on. Cheap to copy.
struct Grounds {
  Footing group;             ///< Gives the group interval, and the mine-wide one while it has a lease.
  Footing other;             ///< A group that is being left or joined, which may have a lease too.
  std::optional<Mark> mark;  ///< An earlier mine-wide interval.
  std::shared_ptr<const Bearing> truth;
  Seam seam{};  ///< No bound depends on it.
};

/// What grounds say of mesh time.
struct MineWide {
  Interval<MeshTime> time_line;  ///< Holds mesh time.
  Interval<MeshTime> interval;   ///< Also holds true time, whenever some device may be saying `anchored`.
  bool leased = false;
  bool anchored = false;
  bool uses_other = false;
  bool uses_mark = false;
  Nanos spared = 0;  ///< What the half-width has gained by bounds on both an heir and its parent.
};

std::optional<Interval<TrueTime>> true_bounds(const Bearing* truth, Counter reading);
/// What else must be held by a device that cannot be sure that nobody says `anchored`.
Interval<MeshTime> cover(Interval<MeshTime> time_line, const std::optional<Interval<TrueTime>>& truth);
std::optional<MineWide> mine_wide(const Grounds& grounds, Counter reading, const Ratings& ratings);

/// The answer on these grounds. It is unsynchronized unless they bound mesh time and the reading has a time.
Answer conclude(const Grounds& grounds, const Reading& reading, const Ratings& ratings);

/// Explains the half-width of an answer that was concluded on these grounds.
std::optional<BoundTerms> terms_of(const Grounds& grounds, const Answer& answer, const Ratings& ratings);

}  // namespace meshtime
