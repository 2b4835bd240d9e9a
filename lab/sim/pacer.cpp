#include "lab/sim/pacer.h"

#include <algorithm>

namespace meshtime::lab {
namespace {

constexpr double kTrialSeconds = 0.08;
constexpr double kLongestStintSeconds = 1;
constexpr double kWorthMoreThreads = 1.05;

}  // namespace

Pacer::Pacer(std::size_t most)
    : most_(most), settled_(std::min<std::size_t>(most, 4)), hands_(settled_), stint_s_(kTrialSeconds) {}

void Pacer::note(std::uint64_t steps, double seconds) {
  steps_ += static_cast<double>(steps);
  seconds_ += seconds;
  const bool trial = hands_ != settled_;
  if (seconds_ < (trial ? kTrialSeconds : stint_s_)) return;
  const double rate = steps_ / seconds_;
  steps_ = seconds_ = 0;
  if (!trial) {
    settled_rate_ = rate;
    if (settled_ == 1 || settled_ == most_) upward_ = settled_ == 1;
    const std::size_t stride = (settled_ + 2) / 3;
    hands_ = upward_ ? std::min(most_, settled_ + stride) : settled_ - stride;
  } else if (upward_ ? rate > settled_rate_ * kWorthMoreThreads : rate > settled_rate_) {
    settled_ = hands_;
    stint_s_ = kTrialSeconds;
  } else {
    hands_ = settled_;
    upward_ = !upward_;
    stint_s_ = std::min(2 * stint_s_, kLongestStintSeconds);
  }
}

}  // namespace meshtime::lab
