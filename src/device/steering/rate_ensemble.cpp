#include "device/steering/rate_ensemble.h"

#include <cmath>

#include "device/steering/averages.h"

namespace meshtime {
namespace {

constexpr double kTrackingSeconds = 20;
constexpr Nanos kEnrolment = 60 * kSecond;
// Predictions fade, which in the end ties mesh time to the plain mean of the oscillators.
constexpr double kFadeSeconds = 30 * 24 * 3600;
constexpr double kRegionSeconds = 14;
constexpr double kInputCapPpb = 20'000;  // The cap on one oscillator's weight.
// And on one voter's, either side of the median. Nine of 21 can then move the mean by 0.77 ppm.
constexpr double kVoteCapPpb = 1'800;

double share(Nanos elapsed, double seconds) {
  return std::clamp(static_cast<double>(elapsed) * 1e-9 / seconds, 0.0, 1.0);
}

}  // namespace

void RateEnsemble::update(const Sighting& sighting, Nanos elapsed) {
  const auto turn_ppb = static_cast<double>(sighting.turn_ppb);
  if (sighting.map != map_) regional_ppb_ += turn_ppb - turn_ppb_;
  map_ = sighting.map;
  turn_ppb_ = turn_ppb;
  const bool surrounded = sighting.regions_ppb.size() > 2 * sighting.liars;
  const double around = surrounded ? trimmed_mean(sighting.regions_ppb, sighting.liars) : 0;

  // A newcomer predicts what gives it the input of those around it. It takes the mean of many measures, as
  // the first is off alike across a whole region, and a split would turn that into a difference of rate.
  const bool enrolling = enrolled_for_ < kEnrolment;
  enrolled_for_ += elapsed;
  const double fitting = sighting.mesh_ppb + (sighting.tracking ? 0 : around);
  double predicted = predicted_ppb_.value_or(fitting);
  if (enrolling)
    predicted += (fitting - predicted) * share(elapsed, static_cast<double>(enrolled_for_) * 1e-9 / 2 + 1);
  if (!enrolling && sighting.tracking) predicted += (fitting - predicted) * share(elapsed, kTrackingSeconds);
  predicted_ppb_ = predicted - predicted * share(elapsed, kFadeSeconds);

  const double input = turn_ppb + std::clamp(predicted - sighting.mesh_ppb, -kInputCapPpb, kInputCapPpb);
  const double mean = enrolling ? input : surrounded ? turn_ppb + around : regional_ppb_;
  regional_ppb_ = mean + (input - mean) * share(elapsed, kRegionSeconds);
}

void RateEnsemble::resume(std::int64_t predicted_ppb) {
  enrol_afresh();
  predicted_ppb_ = static_cast<double>(predicted_ppb);
  enrolled_for_ = kEnrolment;
}

std::optional<std::int64_t> RateEnsemble::prediction_ppb() const {
  if (enrolled_for_ < kEnrolment || !predicted_ppb_) return std::nullopt;
  return std::clamp<std::int64_t>(std::llround(*predicted_ppb_), -kMaxRatePpb, kMaxRatePpb);
}

std::optional<std::int64_t> RateEnsemble::regional_ppb(std::uint32_t map) const {
  if (enrolled_for_ < kEnrolment || map != map_) return std::nullopt;
  return std::clamp<std::int64_t>(std::llround(regional_ppb_), -kMaxTurnPpb, kMaxTurnPpb);
}

// Pulling the ends in, not dropping them, leaves the mean of a half-warmed mine where it is.
double mean_of_regions(std::vector<double> regions_ppb) {
  const double middle = median(std::span(regions_ppb));
  const std::size_t pulled = (regions_ppb.size() + 5) / 8;
  const double low = std::max(regions_ppb[pulled], middle - kVoteCapPpb);
  const double high = std::min(regions_ppb[regions_ppb.size() - 1 - pulled], middle + kVoteCapPpb);
  for (double& region : regions_ppb) region = std::clamp(region, low, high);
  return trimmed_mean(regions_ppb, 0);
}

}  // namespace meshtime
