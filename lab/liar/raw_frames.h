// What liars that work on raw frames share: reading a neighbour's turn, and sending a frame at a chosen
// instant.
#pragma once

#include <algorithm>
#include <deque>
#include <map>

#include "device/mac/frames.h"
#include "device/mac/hopping.h"
#include "device/wire/beacon_reader.h"
#include "device/wire/envelope.h"
#include "lab/world/liar.h"

namespace meshtime::lab {

/// Whose beacon a message claims to be.
inline std::optional<Outline> outline_in(ByteView beacon, const Pace& pace) {
  return outline_of(open_envelope(beacon).own, 0, pace.format);
}

/// Holds frames until they are due. They leave at that very instant where the radio can do that.
class Launcher {
 public:
  explicit Launcher(const MineRules& rules)
      : timed_(rules.ratings.timed_frames), notice_(Pace(rules).notice) {}

  void add(Counter when, Bytes frame, std::uint8_t channel) {
    if (due_.size() < kMostHeld)
      due_.emplace(when, OutgoingFrame{.bytes = std::move(frame), .channel = channel});
  }
  [[nodiscard]] Counter next_timer() const {
    return due_.empty() ? Counter::never() : due_.begin()->first - (timed_ ? 2 * notice_ : 0);
  }
  void release(Counter now, std::vector<AirFrame>& out) {
    for (; next_timer() <= now; due_.erase(due_.begin())) {
      auto& [when, frame] = *due_.begin();
      if (timed_ && when >= now + notice_) {
        frame.departure = Departure::timed;
        frame.at = when;
      }
      out.push_back({std::move(frame)});
    }
  }

 private:
  static constexpr std::size_t kMostHeld = 256;

  bool timed_;
  Nanos notice_;
  std::multimap<Counter, OutgoingFrame> due_;
};

/// Two liars that pass beacons on must not keep one going for ever.
class Repeats {
 public:
  bool is_repeat(ByteView beacon, const Scheme& scheme) {
    const std::uint64_t name = name_of(beacon, scheme);
    if (std::ranges::count(seen_, name) > 0) return true;
    seen_.push_back(name);
    if (seen_.size() > kRemembered) seen_.pop_front();
    return false;
  }

 private:
  static constexpr std::size_t kRemembered = 256;
  std::deque<std::uint64_t> seen_;
};

}  // namespace meshtime::lab
