// Chooses the mutual neighbours that make up a datum.
#pragma once

#include <vector>

#include "common/base/random.h"
#include "device/groups/situation.h"

namespace meshtime {

/// Whether this device knows a neighbour's counter well enough to draw a line beside it.
bool fit_for_datum(const Neighbour& neighbour, const Situation& situation);

/// This device and the largest set of mutual neighbours, up to a full datum, favouring tight links. In order
/// of device. An orphan chooses only orphans. After a failure it passes some over by chance, as one may not
/// sign, or only seem to hear the others.
std::vector<Member> choose_datum(const Situation& situation, bool failed_before, Random& random);

}  // namespace meshtime
