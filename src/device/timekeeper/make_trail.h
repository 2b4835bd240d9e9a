// Chooses the instants at which a device leaves a trail in its log, and fills in the links.
#pragma once

#include <functional>
#include <optional>

#include "device/evidence/trail.h"
#include "device/groups/situation.h"

namespace meshtime {

/// Absent unless it is a live, fixed neighbour with bounds then.
std::optional<TrailLink> trail_link(const Neighbourhood& neighbourhood, const Neighbour& neighbour,
                                    Counter instant);

/// The time of the group by which it times its trails.
std::optional<Trend> trail_course(const Situation& situation, Nanos counter);

/// A trail with no pulse, if the instant for one falls in `span`. With no `answer_at`, it has only the links
/// at the span's end, under the last round.
std::optional<Trail> make_trail(const Situation& situation, Interval<Nanos> span,
                                const std::function<Answer(Counter)>& answer_at);

}  // namespace meshtime
