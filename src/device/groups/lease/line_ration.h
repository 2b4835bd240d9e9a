// Limits what one member can make the whole mine relay.
#pragma once

#include "device/bounds/windows.h"
#include "device/wire/line_change.h"

namespace meshtime {

/// A line costs most of a segment, as every device must pass it on, and more if it is long. So a member has
/// its pieces, a few lines more at once, and one more every two minutes.
class LineRation {
 public:
  /// For a follower: whether to take the line. A member that overdraws is ignored for so long that it is
  /// replaced.
  bool take(const Line& line, const Line& last, MeshTime born, Counter now) {
    if (now < barred_until_) return false;
    const Nanos cost = kPerLine + std::ssize(encode_line(line, last, born)) * kSecond / 8;
    paid_until_ = std::max(paid_until_, now) + std::min(cost, kSegment - kSecond / 2);
    if (paid_until_ - now > kMostOwed) barred_until_ = paid_until_;
    return now >= barred_until_;
  }
  /// For the member: whether it can afford a line that could wait for its next piece.
  [[nodiscard]] bool has_spare(Counter now) const { return paid_until_ - now < kMostOwed / 2; }
  /// The same, and leave some for a line that saves the lease.
  [[nodiscard]] bool has_plenty(Counter now) const { return paid_until_ - now < kMostOwed / 4; }

 private:
  static constexpr Nanos kPerLine = 15 * kSecond;
  static constexpr Nanos kMostOwed = 16 * kPerLine;

  Counter paid_until_{-kMaxCounter};
  Counter barred_until_{-kMaxCounter};
};

}  // namespace meshtime
