// Chooses the mutual neighbours that make up a datum.
#pragma once

#include <vector>

#include "common/base/random.h"
#include "device/groups/situation.h"

namespace meshtime {

/// Whether this device knows a neighbour's counter well enough to draw its line.
bool fit_for_datum(const Neighbour& neighbour, const Situation& situation);

/// This device and the largest set of mutual neighbours, up to a full datum, favouring tight links. In order
/// of device. With `orphans_only`, followers of a live group are passed over.
std::vector<Member> choose_datum(const Situation& situation, bool orphans_only, Random& random);

}  // namespace meshtime
