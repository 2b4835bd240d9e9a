// Turns grounds into an outlook: straight lines that stay outside the bounds until a horizon.
#pragma once

#include <functional>

#include "common/base/outlook.h"
#include "device/evidence/grounds.h"
#include "device/steering/mesh_clock.h"

namespace meshtime {

/// How far ahead an outlook takes the worst of its grounds. It outlasts the longest round.
Nanos outlook_horizon(const MineRules& rules);
/// No outlook gives an answer for longer.
Nanos longest_outlook(const MineRules& rules);

/// Leaves out whatever claims more than the device will, if it hears nothing more.
Outlook as_far_as_backed(Outlook outlook, const Grounds& grounds,
                         const std::function<Answer(Counter)>& answer);

/// `answer` is the one that the grounds give now.
Outlook make_outlook(const Grounds& grounds, const Answer& answer, const MeshClock& clock,
                     const MineRules& rules);

}  // namespace meshtime
