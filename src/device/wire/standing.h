// Where a device stands in its group: the payload of its beacons. No bound depends on any of it.
#pragma once

#include <cstdint>
#include <optional>

#include "common/base/bytes.h"
#include "common/base/time.h"

namespace meshtime {

inline constexpr std::uint8_t kUnknownReach = 255;
inline constexpr std::int64_t kMaxInputPpb = 1'000 * kPpm;
inline constexpr std::int64_t kMaxLeadSeconds = 1'000'000;
/// A certificate's end is advertised in units of 2^30 ns, about a second.
inline constexpr unsigned kUntilShift = 30;

struct Standing {
  bool orphan = false;                 ///< Its group has gone silent.
  bool history = false;                ///< It knows that the mine has had a time.
  bool lacks_time = false;             ///< It has no mine-wide interval.
  std::int64_t newest = 0;             ///< The number of its group's newest certificate.
  std::uint32_t votes = 0;             ///< The seats whose votes on that certificate it holds.
  std::int64_t mine_until = 0;         ///< When its newest mine-wide certificate ends; 0 for none.
  std::uint8_t reach = kUnknownReach;  ///< Hops to the furthest landmark.
  std::int64_t lead_s = 0;             ///< The most that it lets its clock lead mesh time.
  std::optional<std::int64_t> regional_ppb;
};

Bytes encode(const Standing& standing);
/// A malformed payload reads as the default.
Standing decode_standing(ByteView payload);

}  // namespace meshtime
