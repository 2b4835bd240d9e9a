// The limits on a mine's rules, and the arithmetic of its voters.
#pragma once

#include <vector>

#include "device/roster/roster.h"

namespace meshtime {

/// Names the first rule that is out of range.
Problem check_rules(const MineRules& rules);

/// Whether it may be drawn: fixed, and neither revoked nor parked.
bool can_vote(const Roster& roster, DeviceId device);
/// Seated, and not revoked. A parked voter votes for as long as it runs.
bool has_a_vote(const Roster& roster, DeviceId device);
bool is_voter(const Roster& roster, DeviceId device);
/// The lowest tickets get the seats that no nominee takes. A ticket depends on nothing that a device chooses.
Digest ticket_of(const PublicKey& authority, DeviceId device, const Scheme& scheme);

/// `voters` with the number of faulty ones that `rules` allow among them.
Seats seats_of(std::vector<DeviceId> voters, const MineRules& rules);

/// True if every quorum of `a` shares a sound voter with every quorum of `b`.
bool quorums_intersect(const Seats& a, const Seats& b);

}  // namespace meshtime
