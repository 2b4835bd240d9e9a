#include "device/bounds/baselines.h"

namespace meshtime {
namespace {

constexpr Nanos kBucket = 4 * kSecond;  // One sample is kept from each.
constexpr Nanos kShortest = 100 * kMillisecond;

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
  double least = 0;
  for (const Sample& sample : samples_) {
    const Nanos span = x - sample.x;
    if (span < kShortest || sample.since() < oldest) continue;
    const double seconds = static_cast<double>(span) * 1e-9;
    const double doubt_ppb = static_cast<double>(width + sample.y.width()) / seconds +
                             static_cast<double>(freedom.wander_ppb_s) * seconds;
    if (chosen == nullptr || doubt_ppb < least) {
      chosen = &sample;
      least = doubt_ppb;
    }
  }
  return chosen != nullptr ? std::optional(*chosen) : std::nullopt;
}

}  // namespace meshtime
