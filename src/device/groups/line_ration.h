// Limits what one member can make the whole mine relay.
#pragma once

#include "device/wire/line_change.h"

namespace meshtime {

/// Each line costs its bytes, as a change from the last. A sound member needs about a third of the ration.
class LineRation {
 public:
  /// For a follower: whether to take the line. A member that overdraws is ignored for so long that it is
  /// replaced.
  bool take(const Line& line, const Line& last, MeshTime born, Counter now) {
    if (now < barred_until_) return false;
    paid_until_ = std::max(paid_until_, now) + std::ssize(encode_line(line, last, born)) * kPerByte;
    if (paid_until_ - now > kMostOwed) barred_until_ = paid_until_;
    return now >= barred_until_;
  }
  /// For the member: whether it can afford a line that could wait for its next piece.
  [[nodiscard]] bool has_spare(Counter now) const { return paid_until_ - now < kMostOwed / 2; }

 private:
  static constexpr Nanos kPerByte = kSecond / 2;
  static constexpr Nanos kMostOwed = 300 * kPerByte;

  Counter paid_until_{-kMaxCounter};
  Counter barred_until_{-kMaxCounter};
};

}  // namespace meshtime
