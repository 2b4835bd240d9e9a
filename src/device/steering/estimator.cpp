#include "device/steering/estimator.h"

#include <cstdlib>

namespace meshtime {
namespace {

constexpr double kFirstRateDoubtPpb = 100'000;
constexpr double kWildestRatePpb = 1'000'000;
constexpr double kRateNoise = 15.0 * 15.0;  // ppb squared for each second
constexpr double kLeastNoiseNs = 300;
constexpr double kNoiseShare = 0.02;   // Of the usual half-width, most of which is a steady bias.
constexpr double kSurpriseSigmas = 4;  // A miss beyond this is taken for a shock.
constexpr double kDriftSigmas = 1.2;
constexpr double kShockSeconds = 2;
constexpr double kWidening = 0.03;
constexpr double kFastestWidening = 0.04;  // Each second.
constexpr double kShockRounds = 4;
constexpr double kMissShare = 1.2;
constexpr double kLearning = 0.1;
constexpr Nanos kLostBy = kMillisecond;

double square(double value) { return value * value; }

}  // namespace

void Estimator::observe(Nanos x, Interval<Nanos> y) {
  if (trend_ && x <= trend_->x) return;
  const auto half_width = static_cast<double>(y.half_width());
  const Nanos expected = trend_ ? trend_->at(x) : 0;
  if (!trend_ || std::abs(y.middle() - expected) > y.half_width() + kLostBy + (x - trend_->x) / 2000) {
    trend_ = Trend{x, y.middle(), 0};
    variance_ = square(kLeastNoiseNs + half_width);
    covariance_ = 0;
    rate_variance_ = square(kFirstRateDoubtPpb);
    usual_half_width_ = half_width;
    usual_miss_ = 0;
    mean_miss_ = 0;
    return;
  }

  const double dt = static_cast<double>(x - trend_->x) * 1e-9;
  const double shock_seconds = std::max(kShockSeconds, kShockRounds * dt);
  variance_ += dt * (2 * covariance_ + dt * (rate_variance_ + dt * kRateNoise / 3));
  covariance_ += dt * (rate_variance_ + dt * kRateNoise / 2);
  rate_variance_ += dt * kRateNoise;

  // Earlier intervals that were much wider may all have been off the same way.
  if (half_width < usual_half_width_ / 2) {
    variance_ += square(usual_half_width_);
    rate_variance_ += square(usual_half_width_ / shock_seconds);
  }
  // An interval wider than usual has lost one edge, so its middle may be off by up to the difference.
  // The usual width follows only slowly, so that through congestion the trend coasts.
  usual_half_width_ += std::min(
      half_width - usual_half_width_,
      std::min(kWidening * (half_width - usual_half_width_), kFastestWidening * dt * usual_half_width_ + 1));
  const double sigma = std::max(kLeastNoiseNs + kNoiseShare * usual_half_width_, kMissShare * usual_miss_);
  const double excess = half_width - usual_half_width_;
  const double noise = square(sigma + std::min(excess, 2 * sigma));
  const double excused = std::max(0.0, excess - 2 * sigma);
  const auto apart = static_cast<double>(y.middle() - expected);
  usual_miss_ +=
      kLearning * (std::min({std::abs(apart - mean_miss_), 3 * sigma, usual_half_width_}) - usual_miss_);
  if (std::abs(apart) < excused) {
    trend_ = Trend{x, expected, trend_->ppb};
    return;
  }
  const double miss = apart - std::copysign(excused, apart);
  const auto allow_for = [&](double error, double seconds) {
    variance_ += square(error);
    covariance_ += square(error) / seconds / 2;
    rate_variance_ += square(error / seconds);
    mean_miss_ = 0;
  };
  mean_miss_ += kLearning * (miss - mean_miss_);
  if (square(miss) > square(kSurpriseSigmas) * (variance_ + noise)) {
    allow_for(miss, shock_seconds);
  } else if (square(mean_miss_) > square(kDriftSigmas) * (variance_ + noise)) {
    // A shock that is small beside the noise shows only as misses that keep to one side.
    allow_for(mean_miss_, dt / kLearning);
  }

  const double gain = variance_ / (variance_ + noise);
  const double rate_gain = covariance_ / (variance_ + noise);
  trend_ = Trend{x, expected + std::llround(gain * miss),
                 std::clamp(trend_->ppb + rate_gain * miss, -kWildestRatePpb, kWildestRatePpb)};
  rate_variance_ = std::max(0.0, rate_variance_ - rate_gain * covariance_);
  covariance_ -= gain * covariance_;
  variance_ -= gain * variance_;
}

}  // namespace meshtime
