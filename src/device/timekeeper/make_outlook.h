// Turns grounds into an outlook: straight lines that stay outside the bounds until a horizon.
#pragma once

#include "common/base/outlook.h"
#include "device/evidence/grounds.h"
#include "device/steering/mesh_clock.h"

namespace meshtime {

/// `answer` is the one that the grounds give now.
Outlook make_outlook(const Grounds& grounds, const Answer& answer, const MeshClock& clock,
                     const MineRules& rules);

}  // namespace meshtime
