// Where each of a device's links leads, as seen from the start of a way, by the roster's surveyed links. No
// list of neighbours shows that a way goes round a pillar, or into a blind heading.
#pragma once

#include "device/roster/roster.h"

namespace meshtime::net {

struct Slope {
  DeviceId neighbour = 0;
  std::int8_t rise = 1;            ///< Its hops from the start, less this device's.
  std::uint8_t ends_early_by = 0;  ///< In hops, against the link that leads on furthest.
};

/// Whether the survey shows a junction or a loop within the reach of a far copy.
bool branches_near(const Roster& roster, DeviceId here);
/// 0 if the survey does not say. It gives too few for devices that are far apart.
int hops_between(const Roster& roster, DeviceId one, DeviceId other);
/// The first of those that lie furthest from `other`. There must be some.
DeviceId furthest_from(const Roster& roster, DeviceId other, std::span<const DeviceId> among);
/// Empty if the survey does not join the two devices nearby.
std::vector<Slope> slopes(const Roster& roster, DeviceId start, DeviceId here);

}  // namespace meshtime::net
