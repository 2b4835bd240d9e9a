// The limits on a mine's rules, and the arithmetic of its voters.
#pragma once

#include <vector>

#include "device/roster/roster.h"

namespace meshtime {

/// Throws BadInput, naming the first rule that is out of range.
void validate(const MineRules& rules);

/// `voters` with the number of faulty ones that `rules` allow among them.
Seats seats_of(std::vector<DeviceId> voters, const MineRules& rules);

/// True if every quorum of `a` shares a sound voter with every quorum of `b`.
bool quorums_intersect(const Seats& a, const Seats& b);

}  // namespace meshtime
