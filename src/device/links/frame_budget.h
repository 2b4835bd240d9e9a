// Keeps a device to the roster's budget of time frames.
#pragma once

#include "device/mac/pace.h"

namespace meshtime {

/// Beacons leave a share of the budget for votes and maps. A device that carries more of those, as one near
/// the datum of a small mine does, pays with a beacon now and then. All who must pay do so in the same round:
/// one sweep that stops costs a round's age, but gaps scattered along every sweep would add up.
class FrameBudget {
 public:
  explicit FrameBudget(const MineRules& rules)
      : cost_(1000 * kSecond * 100 / (used_percent(rules) * rules.frames_per_ks)),
        frame_bytes_(rules.ratings.max_frame_bytes - 1) {}

  void spend(std::size_t bytes, Counter now) {
    const std::int64_t frames = divide_up(static_cast<std::int64_t>(bytes), frame_bytes_);
    paid_at_ = std::min(std::max(paid_at_, now) + frames * cost_, now + kMostOwed * cost_);
  }

  /// True if the beacon of that round is to be left out.
  [[nodiscard]] bool skips_turn(std::int64_t round, Counter now) const {
    return round % kTurnsForOneSkip == 0 && paid_at_ - now > kCredit * cost_;
  }

 private:
  static constexpr std::int64_t kUsedPercent = 99;  // The rest covers the credit, and news of the roster.
  static constexpr std::int64_t kCredit = 16;       // Frames: a round of votes.
  static constexpr std::int64_t kMostOwed = 256;
  static constexpr int kTurnsForOneSkip = 8;

  // Where beacons are enclosed, a skip loses two, and votes share frames, so the mean allows some to run
  // over.
  static std::int64_t used_percent(const MineRules& rules) {
    return Pace(rules).envelope_bytes != 0 ? 125 : kUsedPercent;
  }

  Nanos cost_;
  std::int64_t frame_bytes_;
  Counter paid_at_;  ///< When the budget will have covered all that has been sent.
};

}  // namespace meshtime
