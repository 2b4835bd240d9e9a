// How much of a lease a device believes, given that a fall may have parted the members. See docs/bound.md.
#pragma once

#include <memory>

#include "device/bounds/footing.h"

namespace meshtime {

/// Members that no longer hear each other are no neighbourhood, so two of four may be liars. This ends each
/// line's lease where the third member's word ends. Once members say that they are parted, it also takes the
/// strictest terms of three, and keeps the outermost lines. It never adds to what a line says.
std::shared_ptr<const Datum> with_lease_of_three(const Footing& footing, Counter now, const MineRules& rules);

}  // namespace meshtime
