#include "ensemble/rate_ensemble.h"

#include <cmath>
#include <vector>

#include "ensemble/averages.h"

namespace meshtime {
namespace {

constexpr double kTrackingSeconds = 20;
// Predictions follow slowly, so that a split long after a warming moves neither side.
constexpr double kForgetSeconds = 2 * 3600;
// They also fade, which in the end ties mesh time to the plain mean of the oscillators.
constexpr double kFadeSeconds = 30 * 24 * 3600;
constexpr double kRegionSeconds = 14;
constexpr double kInputCapPpb = 20'000;  // The cap on one oscillator's weight.
constexpr double kVoteCapPpb = 3'000;    // And on one voter's, either side of the median.
constexpr double kTurnGain = 0.7;

double share(Nanos elapsed, double seconds) {
  return std::clamp(static_cast<double>(elapsed) * 1e-9 / seconds, 0.0, 1.0);
}

}  // namespace

void RateEnsemble::measure(double mesh_ppb, bool tracking, Nanos elapsed) {
  double predicted = predicted_ppb_.value_or(mesh_ppb);
  predicted += (mesh_ppb - predicted) * share(elapsed, tracking ? kTrackingSeconds : kForgetSeconds);
  predicted -= predicted * share(elapsed, kFadeSeconds);
  predicted_ppb_ = predicted;
  input_ppb_ = std::clamp(predicted - mesh_ppb, -kInputCapPpb, kInputCapPpb);
}

void RateEnsemble::average(std::span<double> neighbours_ppb, std::size_t trim, Nanos elapsed) {
  if (!predicted_ppb_) return;
  const double around =
      neighbours_ppb.size() > 2 * trim ? trimmed_mean(neighbours_ppb, trim) : regional_ppb_.value_or(0);
  regional_ppb_ = around + (input_ppb_ - around) * share(elapsed, kRegionSeconds);
}

std::optional<std::int64_t> RateEnsemble::regional_ppb() const {
  return regional_ppb_ ? std::optional(std::llround(*regional_ppb_)) : std::nullopt;
}

std::int64_t turn_for(std::span<const Vote> votes, std::int64_t last_turn_ppb) {
  std::vector<double> regions;
  for (const Vote& vote : votes) {
    if (vote.regional_ppb) regions.push_back(static_cast<double>(*vote.regional_ppb));
  }
  if (regions.empty()) return 0;
  // Pulling the ends in, not dropping them, leaves the mean of a half-warmed mine where it is.
  const double middle = median(std::span(regions));
  const std::size_t pulled = (regions.size() + 5) / 8;
  const double low = std::max(regions[pulled], middle - kVoteCapPpb);
  const double high = std::min(regions[regions.size() - 1 - pulled], middle + kVoteCapPpb);
  for (double& region : regions) region = std::clamp(region, low, high);
  // The votes were cast before the last turn took effect.
  return std::llround(kTurnGain * (trimmed_mean(regions, 0) - static_cast<double>(last_turn_ppb)));
}

}  // namespace meshtime
