// The mine that the fuzz targets run in.
#pragma once

#include "device/roster/roster.h"
#include "lab/world/scenario.h"

namespace meshtime::fuzz {

/// Six devices, with stamps and one liar. The bits of `variant` choose who lies and from when, the size of
/// frames, and whether there are anchors.
lab::Scenario small_mine(std::uint8_t variant);

/// Eight devices that use every service: two gateways, a new key, a revocation, and a disk that is lost and
/// restored. The bits of `variant` choose who lies, whether frames are small, and whether the radio sleeps
/// and has channels.
lab::Scenario busy_mine(std::uint8_t variant);

/// The simulator's scheme, except that every signature passes. It stands for a sender that signs anything.
const Scheme& credulous_scheme();
RosterPtr made_credulous(const Roster& roster);
/// The roster of `small_mine(0)`, made credulous.
const RosterPtr& sample_roster();

}  // namespace meshtime::fuzz
