#include "device/bounds/baselines.h"

#include <cmath>

namespace meshtime {
namespace {

constexpr Nanos kBucket = 4 * kSecond;  // One sample is kept from each.
constexpr Nanos kShortest = 100 * kMillisecond;

/// How much doubt a sample leaves about the rate.
template <class Real>
Real doubt_ppb(const Sample& sample, Nanos x, Nanos width, const Freedom& freedom) {
  const Real seconds = static_cast<Real>(x - sample.x) * static_cast<Real>(1e-9);
  return static_cast<Real>(width + sample.y.width()) / seconds +
         static_cast<Real>(freedom.wander_ppb_s) * seconds;
}

}  // namespace

void Baselines::add(const Sample& sample) {
  if (!samples_.empty() && sample.x < samples_.back().x - kBucket) samples_.clear();
  if (!samples_.empty() && sample.x <= samples_.back().x) return;
  if (samples_.empty() || sample.x - bucket_start_ >= kBucket) {
    std::erase_if(samples_, [&](const Sample& old) { return sample.x - old.x > memory_; });
    samples_.push_back(sample);
    bucket_start_ = sample.x;
  } else if (sample.y.width() < samples_.back().y.width() - samples_.back().y.width() / 8) {
    samples_.back() = sample;
  }
}

std::optional<Sample> Baselines::best(Nanos x, Nanos width, const Freedom& freedom, Nanos oldest) const {
  const Sample* chosen = nullptr;
  float least = 0;
  for (const Sample& sample : samples_) {
    if (x - sample.x < kShortest || sample.since() < oldest) continue;
    // A small processor has only floats in hardware, so doubles are kept for close calls.
    const auto doubt = doubt_ppb<float>(sample, x, width, freedom);
    const bool close = chosen != nullptr && std::abs(doubt - least) <= 1e-5F * std::abs(least);
    if (chosen == nullptr ||
        (close ? doubt_ppb<double>(sample, x, width, freedom) < doubt_ppb<double>(*chosen, x, width, freedom)
               : doubt < least)) {
      chosen = &sample;
      least = doubt;
    }
  }
  return chosen != nullptr ? std::optional(*chosen) : std::nullopt;
}

}  // namespace meshtime
