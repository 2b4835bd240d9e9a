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

/// The unit of `RulerClaim::gain`. A finer one would cost more in bits than it saves in width.
inline constexpr std::int64_t kGainUnitPpb = 2 * kPpm;
inline constexpr std::int16_t kMaxGain = 1'000;
/// A gain holds until this long after its beacon was due to leave.
inline constexpr Nanos kGainLasts = 2 * kSecond;
/// `Claim::ahead` is a multiple of this.
inline constexpr Nanos kAheadUnit = Nanos{1} << 20U;
inline constexpr Nanos kMaxAhead = Nanos{1} << 35U;

struct RulerClaim {
  Interval<Nanos> bounds;
  /// The ruler's own reading when the news behind the bounds left it. It plays no part in any bound.
  std::int64_t origin = 0;
  Tips tips;
  /// From the claim's instant on, the ruler's mean rate exceeds the counter's by at most this.
  std::optional<std::int16_t> gain;

  /// The bounds, moved along at that rate. See `Claim` for when each edge still holds.
  [[nodiscard]] constexpr Interval<Nanos> moved(Nanos by) const {
    const Nanos rise = by + scale_down(by, gain.value_or(0) * kGainUnitPpb, kSecond);
    return {bounds.earliest + rise, bounds.latest + rise + 1};
  }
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

/// "When my counter was exactly `at`, each ruler lay within these bounds." A claim with a gain says more.
/// Moved along at that rate, its upper edge holds throughout, and its lower edge holds again at `leaves`.
struct Claim {
  DeviceId device = 0;
  BootId boot = 0;
  Nanos at = 0;
  std::optional<DatumClaim> followed;  ///< The group that the device follows.
  std::optional<DatumClaim> former;    ///< Another, which it is joining or leaving.
  std::optional<RulerClaim> truth;
  Nanos ahead = 0;

  /// When its beacon was due to leave, if it says so.
  [[nodiscard]] Nanos leaves() const { return at + ahead; }
  [[nodiscard]] const RulerClaim* find(Subject subject, std::size_t ruler) const;
};

/// A device's best guesses, less the middles of its claims. No bound depends on them.
struct Leans {
  Nanos datum = 0;
  Nanos truth = 0;
};

}  // namespace meshtime
