// A device's bounds on rulers, as its beacons state them.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "common/base/codec.h"
#include "common/base/ids.h"
#include "common/base/time.h"
#include "common/crypto/crypto.h"

namespace meshtime {

/// Limits on decoded numbers, which keep all later sums inside 64 bits.
inline constexpr Nanos kMaxCounter = Nanos{1} << 58U;
inline constexpr Nanos kMaxTime = Nanos{1} << 62U;

inline constexpr std::size_t kMaxMembers = 4;

/// What a survey measures: a group's datum, whose rulers are its members' raw counters, or true time.
using Subject = GroupId;
inline constexpr Subject kTrueTime = 0;

/// Origins count in units of 2^27 ns, about an eighth of a second.
inline constexpr unsigned kOriginShift = 27;

/// "This edge is tighter by so much, unless the neighbour with this tag is faulty."
struct Tip {
  std::uint32_t tighter_by = 0;  ///< In nanoseconds. 0 says nothing.
  std::uint8_t source = 0;       ///< See `source_tag`.
};
/// For the lower edge and the upper.
using Tips = std::array<Tip, 2>;

inline constexpr unsigned kSourceTagBits = 5;
inline constexpr Nanos kLargestTip = kSecond;
/// Tags that differ prove that two devices do. Where they clash, a tip goes unused.
std::uint8_t source_tag(DeviceId claimant, DeviceId source);

struct RulerClaim {
  Interval<Nanos> bounds;
  /// The ruler's own reading when the news behind the bounds left it. It plays no part in any bound.
  std::int64_t origin = 0;
  Tips tips;

  /// Whether a claim can carry these bounds.
  [[nodiscard]] static constexpr bool fits(Interval<Nanos> bounds) {
    return bounds.earliest >= -kMaxCounter && bounds.earliest <= bounds.latest && bounds.latest <= kMaxTime &&
           bounds.width() <= kMaxCounter;
  }
};

using RulerClaims = std::array<std::optional<RulerClaim>, kMaxMembers>;

struct DatumClaim {
  GroupId group = 0;
  RulerClaims rulers;
};

/// "When my counter was exactly `at`, each ruler lay within these bounds."
struct Claim {
  DeviceId device = 0;
  BootId boot = 0;
  Nanos at = 0;
  std::optional<DatumClaim> followed;  ///< The group that the device follows.
  std::optional<DatumClaim> former;    ///< Another, which it is joining or leaving.
  std::optional<RulerClaim> truth;

  [[nodiscard]] const RulerClaim* find(Subject subject, std::size_t ruler) const;
};

/// A device's best guesses, less the middles of its claims. No bound depends on them.
struct Leans {
  Nanos datum = 0;
  Nanos truth = 0;
};

}  // namespace meshtime
