#include "device/links/pace.h"

#include "device/wire/bits.h"

namespace meshtime {
namespace {

constexpr std::int64_t kLongBeaconBytes = 270;  // At a junction, with room for long echoes.
constexpr std::size_t kTwoBeaconsBytes = 200;
constexpr std::int64_t kHandOverBytes = 160;
constexpr Nanos kWindowGap = 40 * kMillisecond;
constexpr std::int64_t kBeaconPercent = 88;  // Of the budget. Votes and beacons out of turn have the rest.
constexpr std::int64_t kEnclosingBeaconPercent = 86;  // There, few beacons are left out to pay for votes.
constexpr std::int64_t kEnclosingFramesPerKs = 1000;
constexpr std::int64_t kFewestSlots = 64;        // Enough for every device within two hops, at a junction.
constexpr Nanos kBackOff = 1500 * kMicrosecond;  // Lets the sweep catch up after a beacon has waited.
constexpr Nanos kShortestSlot = 2500 * kMicrosecond;  // A host's timers can be a millisecond late.
constexpr Nanos kLateness = 10 * kMillisecond;

}  // namespace

Pace::Pace(const MineRules& rules) {
  const Ratings& ratings = rules.ratings;
  const auto bytes = static_cast<std::size_t>(std::min(kLongBeaconBytes, ratings.max_frame_bytes));
  const Nanos frame = ratings.floor(bytes);
  const Nanos room = std::max(frame + std::min(kBackOff, kBackOff / 2 + frame / 5), kShortestSlot);
  const bool encloses = rules.frames_per_ks <= kEnclosingFramesPerKs && bytes >= kTwoBeaconsBytes;
  const std::int64_t percent = encloses ? kEnclosingBeaconPercent : kBeaconPercent;
  period = std::max(1000 * kSecond * 100 / (percent * rules.frames_per_ks), kFewestSlots * room);
  const std::int64_t windows = period / std::max(kWindowGap, 8 * room);
  window_gap = divide_up(period, std::max<std::int64_t>(windows, 1));
  period = window_gap * std::max<std::int64_t>(windows, 1);
  slots = std::min(period / room, kMaxSlots - 1);
  slot = period / slots;
  lateness = kLateness;
  linger = ratings.floor(static_cast<std::size_t>(ratings.max_frame_bytes)) + lateness / 2;
  const Nanos bend = drift(period, ratings.shock_ppb);
  claim_lag = bend > kMicrosecond ? 0 : bend > kMicrosecond / 8 ? 1 : 3;
  const Nanos parting = drift(static_cast<Nanos>(kEchoReach) * period, 2 * ratings.offset_ppb);
  format = {period, bits_to_bridge(parting / kTimeUnit),
            static_cast<std::size_t>(ratings.max_frame_bytes) - 1};
  cramped = ratings.max_frame_bytes < kHandOverBytes;
  slow = period > kSecond;
  if (encloses) envelope_bytes = bytes - 1;
  silence = std::max(5'500 * kMillisecond, 4 * period);
}

}  // namespace meshtime
