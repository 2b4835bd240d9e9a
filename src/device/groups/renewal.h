// The next certificate of a group: what a member proposes, and what it accepts from the others.
#pragma once

#include <optional>

#include "device/groups/situation.h"

namespace meshtime {

/// The pause between a group's certificates, in which each line may step back onto the common course.
inline constexpr Nanos kRenewalGap = 40 * kMillisecond;
/// How far a proposed line may be from a member's own measurement, before the doubt in that is added.
inline constexpr Nanos kLineTolerance = 50 * kMicrosecond;

/// How long ago the next certificate fell due; negative before that.
Nanos renewal_lateness(const Situation& situation);
std::optional<Certificate> draft_renewal(const Situation& situation);
/// Whether a proposal continues the time line, and is close to what this member would have proposed.
bool acceptable_renewal(const Certificate& proposal, const Situation& situation);

/// This device's counter when a certificate of the followed group ends.
std::optional<Nanos> end_of(const Certificate& certificate, const Situation& situation);
/// A member's counter when mesh time, on `course`, reaches `time`; held to the steering limit from the last
/// point.
Nanos counter_at(MeshTime time, const Trend& course, const Trend& ruler, MeshTime last_time,
                 Nanos last_counter, const Ratings& ratings);
/// Lines differ by their rates, so a doubt that is `usual` on a 30 s line is greater on a longer one.
Nanos doubt_over(Nanos span, Nanos usual);
/// Whether a datum with these members is at a live feed.
bool at_feed(const Charter& charter, const Situation& situation);
/// Whether a mine with no time yet has a group that is too far from a live feed to slew to it.
bool should_restart_on_truth(const Situation& situation);

}  // namespace meshtime
