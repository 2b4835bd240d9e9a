// The draw of voters: by chance, and evenly over the mine. For hosts. See docs/formats-roster.md.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "device/roster/roster.h"

namespace meshtime {

/// What the draw knows of one device.
struct Lot {
  bool eligible = false;
  std::vector<std::string> zones;
  std::vector<DeviceId> links;  ///< Both ends list each other.
};

/// `kMaxVoters` of the eligible devices, or all if there are no more. A device's number is its index. Each
/// has the same chance, and devices that lie together get their share of the seats, rounded up or down. No
/// device may have known the `salt` while it had a say in the lots.
std::vector<DeviceId> draw_evenly(std::span<const Lot> lots, ByteView salt, const Scheme& scheme);

/// That draw, among all of the roster's devices that can vote.
std::vector<DeviceId> nominees(const Roster& roster);

/// The last version that changed the survey, or 0.
std::uint32_t last_survey(const Roster& roster);

}  // namespace meshtime
