// Chooses the grounds that answers rest on until the next round.
#pragma once

#include "device/groups/situation.h"

namespace meshtime {

/// New grounds are never much wider than the `last` would have become, so that a forecast holds.
Grounds renew_grounds(const Grounds& last, const Situation& situation, std::shared_ptr<const Bearing> truth,
                      Slip slip);

}  // namespace meshtime
