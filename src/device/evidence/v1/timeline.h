// What a certificate says of mesh time, inside its span and outside it. See docs/bound.md.
#pragma once

#include <optional>

#include "device/bounds/footing.h"
#include "device/evidence/v1/certificate.h"

namespace meshtime::v1 {

/// Whether every line keeps to the steering limit, and the datum is large enough for the mine's rules.
bool well_formed(const Certificate& certificate, const MineRules& rules);
/// Each member's reading of mesh time: its line inside the span, and a widening cone outside it.
RulerBounds member_times(const Certificate& certificate, const RulerBounds& rulers, const Ratings& ratings);

/// Bounds on the time line that a certificate is part of.
std::optional<Interval<MeshTime>> mesh_bounds(const Certificate& certificate, const RulerBounds& rulers,
                                              const MineRules& rules);

}  // namespace meshtime::v1
