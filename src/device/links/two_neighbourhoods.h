// A vehicle may hear any number of liars, but two neighbourhoods hold at most two. See docs/bound.md.
#pragma once

#include <span>
#include <vector>

#include "device/roster/roster.h"

namespace meshtime {

/// A fixed device that has been heard lately, and so still has a neighbourhood.
struct Placed {
  DeviceId device = 0;
  std::span<const DeviceId> surveyed;  ///< As `Roster::links`.
};

/// The most of `devices` that the survey puts in the neighbourhoods of two of those `heard`. They keep
/// their order. Nothing that the devices say could prove as much, as all of them may be liars.
std::vector<DeviceId> within_two_neighbourhoods(std::span<const DeviceId> devices,
                                                std::span<const Placed> heard);

}  // namespace meshtime
