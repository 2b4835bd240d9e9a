// One counter at a reading of another, from the instants at which trails tie the two. See docs/pairs.md.
#pragma once

#include <span>

#include "device/bounds/track.h"

namespace meshtime::inquiry {

/// The ties are in order of x, and there is at least one. Both counters must have kept their ratings from the
/// first of these instants to the last. If they did not, the bounds may come out reversed.
Interval<Nanos> across_ties(std::span<const Sample> ties, Nanos x, const Freedom& freedom);

}  // namespace meshtime::inquiry
