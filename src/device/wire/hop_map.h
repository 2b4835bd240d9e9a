// The message that carries a device's hop counts to the landmarks.
#pragma once

#include <cstdint>
#include <optional>

#include "device/wire/datum.h"

namespace meshtime {

inline constexpr std::size_t kMaxLandmarks = 160;

/// The most that a message takes besides its counts, of two bytes each.
inline constexpr std::size_t kHopMapOverhead = 76;

/// A device's hop counts to some of the landmarks.
struct HopMap {
  DeviceId device = 0;
  std::uint32_t map = 0;
  DeviceId stride = 1;                                        ///< Landmark i is device i * stride.
  bool fresh = false;                                         ///< It has only just begun this map.
  std::vector<std::pair<std::uint8_t, std::uint8_t>> counts;  ///< Each a landmark, and the hops to it.
};

Bytes seal(const HopMap& map, const KeyPair& key, const Scheme& scheme);
std::optional<HopMap> open_hop_map(ByteView body, const Roster& roster);

}  // namespace meshtime
