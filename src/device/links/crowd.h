// Every fixed device that seems to be in range, whether or not it is a partner. Anybody can make these up.
// A vehicle counts other vehicles too.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "common/base/ids.h"
#include "common/base/time.h"

namespace meshtime {

class Crowd {
 public:
  struct Voice {
    DeviceId device = 0;
    std::int64_t slot = 0;
    Counter heard;
    bool moves = false;
  };

  /// It is dense from when more than `most` are heard, until a quarter fewer are.
  explicit Crowd(std::size_t most, bool moves = false)
      : most_(most), remembered_(moves ? kOnTheMove : kRemembered) {}

  void hear(const Voice& voice) {
    std::erase_if(voices_, [&](const Voice& each) {
      return each.device == voice.device || voice.heard < each.heard ||
             voice.heard - each.heard > remembered_;
    });
    if (voices_.size() == kMaxVoices) voices_.erase(voices_.begin());
    voices_.push_back(voice);
    dense_ = voices_.size() > (dense_ ? most_ * 3 / 4 : most_);
  }

  [[nodiscard]] bool dense() const { return dense_; }
  /// Whether it needs so many of a round's slots that it must pack them. A smaller one needs the gaps.
  [[nodiscard]] bool fills(std::int64_t slots) const {
    return std::ssize(voices_) * 100 > slots * kFullPercent;
  }
  /// None, unless it is dense.
  [[nodiscard]] std::int64_t heard_since(Counter since) const {
    return dense_ ? std::ranges::count_if(voices_, [&](const Voice& each) { return each.heard >= since; })
                  : 0;
  }
  [[nodiscard]] std::span<const Voice> voices() const { return voices_; }

 private:
  static constexpr std::int64_t kFullPercent = 44;
  static constexpr std::size_t kMaxVoices = 96;
  static constexpr Nanos kRemembered = 3'600 * kSecond;  // A sleeper hears the others only in its scans.

  static constexpr Nanos kOnTheMove = 15 * kSecond;

  std::size_t most_;
  Nanos remembered_;
  std::vector<Voice> voices_;  ///< The latest last.
  bool dense_ = false;
};

}  // namespace meshtime
