// What the writer and the reader of beacons share: field widths, and the MAC.
#pragma once

#include "device/wire/beacon.h"
#include "device/wire/bits.h"

namespace meshtime::layout {

inline constexpr unsigned kSequenceBits = 8;
inline constexpr unsigned kEchoedBits = 3;
inline constexpr unsigned kAttemptBits = 2;
inline constexpr unsigned kNoAttempt = kLastAttempt + 1;
inline constexpr unsigned kNeedBits = 2;
inline constexpr unsigned kTagBits = 8;
inline constexpr int kUsualCount = 15;      ///< Of low bits.
inline constexpr unsigned kNamingBits = 2;  ///< And one more for the last two.
inline constexpr unsigned kCheckBits = 48;
inline constexpr unsigned kSaltBits = 16;
inline constexpr unsigned kShunnedBits = 6;
inline constexpr unsigned kAlarmBits = 2;
inline constexpr unsigned kNamedBits = 2;
inline constexpr Nanos kTipUnit = 64;
inline constexpr std::size_t kShortMacBytes = 4;
inline constexpr std::size_t kLongMacBytes = 6;
inline constexpr Nanos kPhaseUnit = 16 * kMicrosecond;
inline constexpr std::int64_t kMaxOffset = std::int64_t{1} << 46U;  ///< Of a reading from `at`, or a lean.
inline constexpr std::int64_t kMaxLag = std::int64_t{1} << 40U;     ///< Of an origin, and of a sequence.
inline constexpr std::int64_t kMaxShift = 48;
inline constexpr std::size_t kTruthPart = 2;
static_assert(kNamedPerBeacon + 1 == 1U << kNamedBits);
static_assert(kNoAttempt + 1 == 1U << kAttemptBits);
static_assert(kLoudestAlarm == 1U << kAlarmBits);
static_assert(kEchoReach == 1U << kEchoedBits);

/// The orders of the Exp-Golomb fields.
enum Order : unsigned {
  kDevice = 10,
  kHighSequence = 4,
  kSlot = 6,
  kPhase = 14,
  kEchoCount = 3,
  kHolding = 0,
  kSentCount = 1,
  kCount = 2,
  kRounds = 0,
  kEchoTime = 21,
  kSentTime = 14,
  kDepth = 9,
  kShift = 0,
  kWidth = 12,
  kWidthStep = 8,
  kLag = 4,
  kLagStep = 2,
  kTip = 4,
  kLean = 8,
  kPayloadSize = 4,
  kAhead = 3,
  kGainCount = 0,
  kExtraKind = 0,
  kExtraSize = 2,
};

/// A field in a coarser unit has smaller numbers.
constexpr unsigned order_at(Order order, unsigned shift) { return order - std::min(shift, 2U); }
constexpr Nanos tip_unit(unsigned shift) { return std::max(kTipUnit, kTimeUnit << shift); }

/// How a datum's group is named.
enum class Naming : std::uint8_t {
  absent,
  as_followed,  ///< In the beacon that the receiver holds,
  as_last,      ///< or see `Reference::last_group`.
  /// By `check_of`. A receiver that knows the group and its rulers by other means can rebuild the claim. The
  /// MACs leave it out, so that any other receiver can still read the rest.
  by_check,
  in_full,
};

/// Of a group's name and the middles of its rulers, after the salt. A liar that founds two groups cannot
/// know the salt or the claim's instant beforehand, so it cannot make one group pass for the other.
std::uint64_t check_of(const Reference::Part& part, std::uint64_t salt, std::int64_t at,
                       const Scheme& scheme);

constexpr std::size_t mac_bytes(bool is_short) { return is_short ? kShortMacBytes : kLongMacBytes; }

/// Where the sender's counter should be at a later beacon.
std::int64_t expected_at(const Reference& earlier, std::uint64_t sequence, const BeaconFormat& format);

/// The MACs of one beacon. Each covers the bytes before the MACs, everything that was left out of them for
/// the receiver to rebuild, and one echo.
class Macs {
 public:
  Macs(ByteView covered, const Reference& rebuilt);
  /// `received` is in `kTimeUnit`.
  std::uint64_t of(const Echo& echo, std::int64_t received, const Scheme& scheme);

 private:
  Bytes message_;
};

}  // namespace meshtime::layout
