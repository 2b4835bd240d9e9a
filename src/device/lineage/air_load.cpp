#include "device/lineage/air_load.h"

#include <algorithm>

#include "device/lineage/tune.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxRivals = 9;
constexpr double kSlowest = 8;
constexpr double kSpan = 275 * kMillisecond;
/// Two neighbours often stamp together by chance, which calls for only a short wait.
constexpr double kRivalsByChance = 0.7;
constexpr double kQuietLoad = 0.2;
/// Above this many stamps a second, each one more adds to the wait, up to a limit.
constexpr double kFreeRate = 30;
constexpr double kGatherPerStamp = 2 * kMillisecond;
constexpr double kLongestOwnGather = 100 * kMillisecond;
/// Rounds fail this often on a quiet radio too. Each 2% beyond it counts as a rival.
constexpr double kUsualFailures = 0.6;
constexpr double kRivalsPerFailureShare = 0;
/// So many rounds are assumed to have gone well, so that one failure means nothing.
constexpr double kAssumedRounds = 2;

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

void AirLoad::on_round(bool failed, Counter now) {
  rounds_.add(1, now);
  if (failed) failed_rounds_.add(1, now);
}

double AirLoad::rivals(Counter now) const {
  const auto heard = std::count_if(issuers_.begin(), issuers_.end(),
                                   [&](const auto& issuer) { return now - issuer.second < span_; });
  // When the air is at its worst few rivals are heard at all, but this device's own rounds fail.
  const double failures = failed_rounds_.at(now) / (rounds_.at(now) + kAssumedRounds);
  return std::max({0.0, static_cast<double>(heard - 1),
                   (failures - T("uf", kUsualFailures)) * T("rpf", kRivalsPerFailureShare)});
}

bool AirLoad::quiet(Counter now) const { return load(now) < kQuietLoad && rivals(now) == 0; }

Counter AirLoad::awake_until() const {
  const auto kRivalsToStayAwake = static_cast<std::size_t>(T("awk", 4));
  return issuers_.size() < kRivalsToStayAwake
             ? Counter{}
             : (issuers_.end() - static_cast<std::ptrdiff_t>(kRivalsToStayAwake))->second + span_;
}

Nanos AirLoad::gather_time(Counter now) const {
  const double rate = stamps_.at(now);
  const double own = on_battery_ ? std::clamp((rate - T("brate", 3)) * T("bgat", 20) * kMillisecond, 0.0,
                                              T("bmax", 120) * kMillisecond)
                                 : slowness_ * std::clamp((slowness_ * rate - kFreeRate) * kGatherPerStamp,
                                                          0.0, kLongestOwnGather);
  const double many = rivals(now);
  const double crowd =
      slowness_ * (many > 2 ? T("gat", 34) * many : T("gat2", 6) * many * many) * kMillisecond;
  return static_cast<Nanos>(std::max(own, crowd));
}

}  // namespace meshtime
