// Chooses the instants at which a device leaves a trail in its log, and fills in the links.
#pragma once

#include <functional>
#include <optional>

#include "device/evidence/trail.h"
#include "device/groups/situation.h"

namespace meshtime {

/// A trail with no pulse, if the instant for one falls in `span`.
std::optional<Trail> make_trail(const Situation& situation, Interval<Nanos> span,
                                const std::function<Answer(Counter)>& answer_at);

}  // namespace meshtime
