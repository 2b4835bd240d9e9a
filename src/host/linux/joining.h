// The daemon's life before it has a roster.
#pragma once

#include "host/linux/config.h"

namespace meshtime {

/// Asks the neighbours for as long as the folder `awaits_roster`. False if a signal came first.
bool join_mine(const Config& config);

}  // namespace meshtime
