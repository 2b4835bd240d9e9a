// The first certificate of a group: when a device founds one, and when its neighbours join the datum.
#pragma once

#include <optional>

#include "common/base/random.h"
#include "device/groups/situation.h"

namespace meshtime {

/// A draft, if this device has cause to found a group now. Orphans start afresh. Others found a successor, to
/// replace a failing member or to move the datum to a feed or to the middle.
std::optional<Certificate> draft_founding(const Situation& situation, Random& random);
bool acceptable_founding(const Certificate& proposal, const Situation& situation);

}  // namespace meshtime
