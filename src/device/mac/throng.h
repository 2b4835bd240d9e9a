// Whether a crowd is really on the air. A liar can make one up from a name now and then, and ways that suit a
// crowd are easy for it to abuse. To keep this up, it must send more frames than a jam would take.
#pragma once

#include <optional>
#include <utility>

#include "common/base/deadline.h"
#include "device/mac/pace.h"

namespace meshtime {

class Throng {
 public:
  /// Call as a round begins, with how many were heard in the last. It `listens` throughout the new one, or
  /// that shows nothing.
  void review(std::int64_t voices, bool listens, const Pace& pace, Uptime now) {
    const auto since = std::exchange(listens_since_, listens ? std::optional(now) : std::nullopt);
    if (!since || now - *since < pace.period - pace.slot || now - *since > 2 * pace.period) return;
    if (voices > pace.slots / (is_there() ? 6 : 4)) {
      rounds_to_doubt_ = kQuietRounds;
    } else if (is_there()) {
      --rounds_to_doubt_;
    }
  }
  [[nodiscard]] bool is_there() const { return rounds_to_doubt_ > 0; }

 private:
  static constexpr int kQuietRounds = 2;

  std::optional<Uptime> listens_since_;
  int rounds_to_doubt_ = 0;
};

}  // namespace meshtime
