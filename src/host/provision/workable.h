// Which settings a mine can stay synchronized on.
#pragma once

#include "device/roster/roster.h"

namespace meshtime {

/// Throws BadInput, naming what to change, for rules under which a deep mine keeps falling into holdover or
/// never has a time. Only new mines are held to this. journal/hosts/settings-that-cannot-work.md has the
/// measurements.
void require_workable(const MineRules& rules);

}  // namespace meshtime
