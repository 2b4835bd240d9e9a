// Where a datum should be, and how long a first lease waits for it. Recovery depends on none of this.
#pragma once

#include "device/groups/situation.h"

namespace meshtime {

/// A first rate is worth founding a group again for if it is further than this from the oscillators' mean.
inline constexpr std::int64_t kFirstTurnPpb = 5 * kPpm;
bool needs_first_turn(const Summary& summary);

/// A first group may yet be moved, and its rate put right. Any other heir would spoil that. It ends in 160
/// rounds.
bool is_being_placed(const GroupView& view, const Situation& situation);
/// Whether an heir with these members would be at a feed, nearer the middle, or on a better first rate.
/// One that is `invited` allows for a founder with a slightly different view.
bool is_better_placed(const Charter& heir, const GroupView& view, const Situation& situation, bool invited);
bool flatters_its_place(const Charter& charter, const Situation& situation);
/// Whether devices that follow this group should count their hops to landmarks.
bool needs_map(const GroupView& view, const Situation& situation);
/// The distance up to which no move is worth its cost, for this device's sake.
std::int64_t near_enough(const GroupView& view, const Situation& situation);
/// Whether being far from the datum is cause for a map, even with no detour.
bool may_be_misplaced(const GroupView& view, const Situation& situation);

/// The reach that a member should state in this line, which invites a move to a better place. Others have
/// been able to make one for `open_for`.
std::uint8_t reach_to_state(const Line& line, const Charter& charter, Nanos open_for,
                            const Situation& situation);
/// Why a member should not yet ask for a first lease. Every such wait ends, by its own clock.
Obstacle reason_to_wait(const Line& line, Nanos open_for, const Situation& situation);

}  // namespace meshtime
