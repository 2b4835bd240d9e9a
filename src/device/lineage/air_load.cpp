#include "device/lineage/air_load.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kMaxRivals = 9;
constexpr double kSlowest = 8;
constexpr double kSpan = 275 * kMillisecond;
constexpr std::ptrdiff_t kIssuersInABlast = 4;
constexpr double kBusyRate = 4;  ///< Stamps a second.
/// A few neighbours often stamp together by chance, which calls for only a short wait.
constexpr double kGatherByChance = 3 * kMillisecond;
constexpr double kGatherPerRival = 46 * kMillisecond;

/// Above so many stamps a second of its own, each one more adds to the wait, up to a limit.
struct OwnGather {
  double free_rate = 0;
  double per_stamp = 0;
  double longest = 0;

  [[nodiscard]] double at(double rate) const {
    return std::clamp((rate - free_rate) * per_stamp, 0.0, longest);
  }
};
constexpr OwnGather kToSaveAir{30, 2 * kMillisecond, 100 * kMillisecond};
constexpr OwnGather kToSaveCharge{3, 20 * kMillisecond, 60 * kMillisecond};

}  // namespace

void FadingSum::add(double term, Counter now) {
  sum_ = at(now) + term;
  updated_ = now;
}

double FadingSum::at(Counter now) const {
  // Close to an exponential decay, and the same on every platform.
  const double age = static_cast<double>(std::max<Nanos>(0, now - updated_)) / static_cast<double>(span_);
  return sum_ / (1 + age * (1 + age / 2 * (1 + age / 3)));
}

AirLoad::AirLoad(const Ratings& ratings, bool on_battery)
    : slowness_(std::min(kSlowest, static_cast<double>(ratings.air_time(125)) / kMillisecond)),
      on_battery_(on_battery),
      span_(static_cast<Nanos>(std::max(1.0, slowness_) * kSpan)) {}

void AirLoad::on_frame(Nanos air_time, Counter now) {
  load_.add(static_cast<double>(air_time) / static_cast<double>(span_), now);
}

void AirLoad::on_rival(DeviceId issuer, Counter now) {
  std::erase_if(issuers_, [&](const auto& old) { return old.first == issuer; });
  if (issuers_.size() == kMaxRivals) issuers_.erase(issuers_.begin());
  issuers_.emplace_back(issuer, now);
}

int AirLoad::rivals(Counter now) const {
  const auto heard = std::count_if(issuers_.begin(), issuers_.end(),
                                   [&](const auto& issuer) { return now - issuer.second < span_; });
  return std::max(0, static_cast<int>(heard) - 1);
}

Counter AirLoad::awake_until() const {
  return std::ssize(issuers_) < kIssuersInABlast ? Counter{}
                                                 : (issuers_.end() - kIssuersInABlast)->second + span_;
}

bool AirLoad::is_busy(Counter now) const { return stamps_.at(now) > kBusyRate; }

Nanos AirLoad::gather_time(Counter now) const {
  const double rate = stamps_.at(now);
  const double own = on_battery_ ? kToSaveCharge.at(rate) : slowness_ * kToSaveAir.at(slowness_ * rate);
  const int many = rivals(now);
  const double crowd =
      slowness_ * many * (many + 1 >= kIssuersInABlast ? kGatherPerRival : many * kGatherByChance);
  return static_cast<Nanos>(std::max(own, crowd));
}

}  // namespace meshtime
