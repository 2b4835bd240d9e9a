// Builds the operator's report.
#pragma once

#include "device/timekeeper/state.h"

namespace meshtime {

/// `fix` is the one whose witnesses count as vouching, or null.
Verdict verdict_on(const KeeperState& state, const Neighbour& neighbour, const Fix* fix, Counter now);
std::vector<NeighbourReport> report_neighbours(const KeeperState& state, Counter now);
KeeperReport make_report(const KeeperState& state, Counter now);

}  // namespace meshtime
