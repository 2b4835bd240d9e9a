// When a device founds a group, and when it agrees to be a member of one that another has founded.
#pragma once

#include <optional>
#include <variant>

#include "common/base/random.h"
#include "device/groups/situation.h"

namespace meshtime {

enum class Cause : std::uint8_t {
  none,
  orphan,
  better_origin,  ///< The followed group never had a lease, and this device knows the time better.
  // The rest make an heir, which takes over from a live group.
  ailing_member,
  thin_datum,
  feed,
  middle,
  first_rate,
};

/// Why a device will not be a member of a new datum.
enum class Declined : std::uint8_t {
  no_cause,
  wrong_parent,
  false_reach,  ///< The charter makes its datum seem better placed than it is.
  too_thin,     ///< A fuller datum could be had here.
  stranger,     ///< Some member is not this device's neighbour.
  stale,
  other_time,
};

/// How a member starts its line in a new group.
struct Start {
  Trend course;
  Pedigree pedigree = Pedigree::roster_date;
};

/// Why a datum with these members would be better than the one that is followed. A founder needs a little
/// more cause than those it invites, whose view is slightly different.
Cause cause_for(const Charter& charter, const Situation& situation, bool founder);

/// Whether this device is a member of a datum that has a lease to hand over, and somebody to hand it to.
bool is_relied_on(const Situation& situation);

/// A charter, if this device has cause to found a group now.
std::optional<Charter> draft_charter(const Situation& situation, Random& random);
Start founders_start(const Charter& charter, const Situation& situation);
/// How to start, if it is named in the datum that it follows, having missed the invitation.
std::optional<Start> late_start(const Situation& situation);
/// How to start, if this device should join the datum of a group that has these first lines.
std::variant<Start, Declined> accept_invitation(const Datum& datum, const Situation& situation);

}  // namespace meshtime
