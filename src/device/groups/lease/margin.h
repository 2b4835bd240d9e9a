// How far a new group's time may be from any time line that keeps an earlier lease.
#pragma once

#include "device/bounds/footing.h"

namespace meshtime {

/// Sound calendars that keep whole seconds may disagree by this much.
inline constexpr Nanos kCalendarsDiffer = 3 * kSecond;

/// A lease that a voter has granted, or may have.
struct Pledge {
  GroupId group = 0;  ///< 0 if it is not known.
  MeshTime until;
  Band course;              ///< Holds the group's time, for as long as the lease can last.
  bool unanchored = false;  ///< No anchor is admitted under it.
};

/// A vote or a line is settled now, by a device that counts as faulty if its counter has lately been. So
/// unlike an answer, it may take a bearing as old as it is now, however far it looks ahead.
Bearing as_of(const Bearing& bearing, Counter now);
/// The group's time from now until `ends`, by such a bearing.
std::optional<Band> course_until(const Footing& group, Counter now, Counter ends);
/// The terms on which `group` may have a lease from `now` on. Absent if its time is not bounded. `until` is
/// left for the caller. `truth` may be null.
std::optional<Grant> terms_after(const Pledge& earlier, const Footing& group, const Bearing* truth,
                                 Counter now);
/// Given bounds on mesh time, the group's is now within reach of every lease that had ended by this reading.
std::optional<Counter> joined_until(const Mark& mesh_time, const Footing& group, const Bearing* truth,
                                    Counter now);
/// Terms that satisfy both.
Grant stricter(const Grant& a, const Grant& b);

/// How often voters vote, and the longest that a vote can last.
Nanos vote_gap(const MineRules& rules);
inline Nanos longest_lease(const MineRules& rules) { return 3 * vote_gap(rules) + kLeaseOverhang + kSecond; }
/// A lease that outlasts the notice cannot be handed over tight.
inline bool can_move_tight(const MineRules& rules) { return longest_lease(rules) <= kTwoFaultWindow; }

}  // namespace meshtime
