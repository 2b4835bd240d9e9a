// After a blackout, disks that are lost or old learn this era's ceiling from the others. See docs/bound.md.
#pragma once

#include <optional>

#include "device/groups/situation.h"
#include "device/timekeeper/durable_state.h"

namespace meshtime {

/// The highest that more neighbours tell than can be lying, as one must not keep a mine silent.
std::optional<MeshTime> told_ceiling(const Situation& situation);
/// That or its own, until its group's time has passed it. For a device that has yet to give a time.
std::optional<BeaconExtra> ceiling_to_tell(const Situation& situation, const DurableState& durable);

}  // namespace meshtime
