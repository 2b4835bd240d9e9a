// The message that carries a device's hop counts to the landmarks.
#pragma once

#include <cstdint>
#include <optional>

#include "device/wire/datum.h"

namespace meshtime {

inline constexpr std::size_t kMaxLandmarks = 240;

/// A device's hop count to each landmark, or `kUnknownReach`.
struct HopMap {
  DeviceId device = 0;
  std::uint32_t map = 0;
  DeviceId stride = 1;  ///< Landmark i is device i * stride.
  Bytes hops;
};

Bytes seal(const HopMap& map, const KeyPair& key, const Scheme& scheme);
std::optional<HopMap> open_hop_map(ByteView body, const Roster& roster);

}  // namespace meshtime
