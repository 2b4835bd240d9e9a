// When a device founds a group, and when it agrees to be a member of one that another has founded.
// docs/recovery.md argues that these rules lead from any state to a good group.
#pragma once

#include <optional>
#include <variant>

#include "device/groups/situation.h"

namespace meshtime {

/// Why a new datum is wanted. Every member must see a cause for itself.
enum class Cause : std::uint8_t {
  none,
  adrift,
  better_pedigree,  ///< Nobody is pledged to the group's time yet, and the neighbourhood knows a better
                    ///< one.
  // These make an heir, which takes over from a live group.
  weak_datum,  ///< A member ails, or there are fewer than could be.
  better_place,
};

/// Why a device will not be a member of a new datum.
enum class Declined : std::uint8_t {
  no_cause,
  wrong_parent,
  false_reach,  ///< The charter makes its datum seem better placed than it is.
  stranger,     ///< Some member is not this device's neighbour.
  stale,
  other_time,
};

/// A founder needs a little more cause than those it invites, whose view is slightly different.
enum class Party : std::uint8_t { founder, invited };

/// Why a datum with these members would be better than what this device has.
Cause cause_for(const Charter& charter, const Situation& situation, Party party);
/// Whether a new mine's device should found nothing yet, as a group on the feeds would only replace it.
bool awaits_feeds(const Situation& situation, bool in_crowd);
/// Whether a device that has had this cause for that long should act on it now.
bool is_its_turn(Cause cause, Nanos waited, const Situation& situation);
/// The charter of a group with these members, and the founder's start in it.
std::optional<std::pair<Charter, Origin>> draft_charter(std::vector<Member> members, Cause cause,
                                                        std::uint32_t new_map, const Situation& situation);
/// How to start, if this device should join the datum of a group that has these first lines.
std::variant<Origin, Declined> accept_invitation(const Datum& datum, const Situation& situation);
/// How to start, if it is named in the datum that it follows, having missed the invitation.
std::optional<Origin> late_start(const Situation& situation);

/// Whether this device is a member of a datum that has a lease to hand over, and somebody to hand it to.
bool is_relied_on(const Situation& situation);

}  // namespace meshtime
