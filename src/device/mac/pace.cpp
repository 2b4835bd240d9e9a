#include "device/mac/pace.h"

#include "device/mac/frames.h"
#include "device/mac/radio.h"
#include "device/wire/bits.h"

namespace meshtime {
namespace {

constexpr std::int64_t kLongBeaconBytes = 270;  // At a junction, with room for long echoes.
constexpr std::int64_t kUsualBeaconBytes = 116;
constexpr std::size_t kTwoBeaconsBytes = 200;
constexpr std::int64_t kHandOverBytes = 160;
constexpr Nanos kShortestCellGap = 16 * kMillisecond;
constexpr std::int64_t kSlotsPerCell = 4;
constexpr std::int64_t kAttempts = 3;
constexpr std::int64_t kChannelsForEncores = 4;
constexpr Nanos kSlack = 10 * kMicrosecond;  // Covers the ticks and offsets of both counters.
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
  const Nanos frame = ratings.floor(bytes) * (ratings.max_frame_bytes < kUsualBeaconBytes ? 2 : 1);
  retuning = ratings.switch_ns + ratings.detect_ns;
  if (ratings.timed_frames) {
    notice = kTimedNotice + retuning + kSlack;
    attempts = kAttempts;
    attempt_gap = notice + kSlack;
  }
  answer_time = ratings.switch_ns + kAnswerGap + ratings.floor(kAnswerBytes) + kSlack;
  const Nanos spare = std::max(std::min(kBackOff, kBackOff / 2 + frame / 5), (attempts - 1) * attempt_gap);
  const Nanos room = std::max(frame + spare, kShortestSlot);
  const bool encloses = rules.frames_per_ks <= kEnclosingFramesPerKs && bytes >= kTwoBeaconsBytes;
  const std::int64_t percent = encloses ? kEnclosingBeaconPercent : kBeaconPercent;
  period = std::max(1000 * kSecond * 100 / (percent * rules.frames_per_ks), kFewestSlots * room);
  const std::int64_t cells = divide_up(period, std::max(kShortestCellGap, kSlotsPerCell * room));
  cell_gap = divide_up(period, cells * kAlertCells) * kAlertCells;
  period = cell_gap * cells;
  slots = std::min(period / room, kMaxSlots - 1);
  slot = period / slots;
  lateness = kLateness;
  const Nanos bend = drift(period, ratings.shock_ppb);
  claim_lag = bend > kMicrosecond ? 0 : bend > kMicrosecond / 8 ? 1 : 3;
  const Nanos parting = drift(static_cast<Nanos>(kEchoReach) * period, 2 * ratings.offset_ppb);
  format = {period, bits_to_bridge(parting / kTimeUnit),
            static_cast<std::size_t>(ratings.max_frame_bytes) - kTurnHeaderBytes};
  if (ratings.max_frame_bytes < kUsualBeaconBytes) {
    format.second_frame_bytes = static_cast<std::size_t>(ratings.max_frame_bytes) - 1;
    --format.frame_bytes;
  }
  cramped = ratings.max_frame_bytes < kHandOverBytes;
  if (cramped && ratings.timed_frames && ratings.channels >= kChannelsForEncores)
    encore_gap = slots / (kEncores + 1) * slot;
  format.sequels = encore_gap != 0;
  format.echo_shift = cramped ? 2 : 0;
  slow = period > kSecond;
  if (encloses) envelope_bytes = bytes - kTurnHeaderBytes;
  silence = std::max(5'500 * kMillisecond, 4 * period);
}

}  // namespace meshtime
