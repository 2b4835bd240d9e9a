#include "device/steering/rate_ensemble.h"

#include <cmath>
#include <vector>

#include "device/steering/averages.h"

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
// The datum wanders, and the votes are a span old. The devices around it show how far it has gone since, and
// it will go about as far again before the next certificate is half over.
constexpr double kCarryOn = 1.8;

double share(Nanos elapsed, double seconds) {
  return std::clamp(static_cast<double>(elapsed) * 1e-9 / seconds, 0.0, 1.0);
}

}  // namespace

void RateEnsemble::measure(double mesh_ppb, const Certificate& newest, Nanos elapsed) {
  const auto turn_ppb = static_cast<double>(newest.turn_ppb);
  if (regional_ppb_ && newest.charter.map != map_) *regional_ppb_ += turn_ppb - turn_ppb_;
  map_ = newest.charter.map;
  turn_ppb_ = turn_ppb;

  double predicted = predicted_ppb_.value_or(mesh_ppb);
  // A young prediction is the mean of all that was measured. The first measure alone is off alike across a
  // whole region, and a split would turn that into a difference of rate.
  enrolled_for_ += elapsed;
  const double memory = std::min(static_cast<double>(enrolled_for_) * 1e-9 / 2 + 1, kForgetSeconds);
  predicted += (mesh_ppb - predicted) * share(elapsed, newest.tracking ? kTrackingSeconds : memory);
  predicted -= predicted * share(elapsed, kFadeSeconds);
  predicted_ppb_ = predicted;
  input_ppb_ = turn_ppb + std::clamp(predicted - mesh_ppb, -kInputCapPpb, kInputCapPpb);
}

void RateEnsemble::average(std::span<double> neighbours_ppb, std::size_t trim, Nanos elapsed) {
  if (!predicted_ppb_) return;
  const double around = neighbours_ppb.size() > 2 * trim ? trimmed_mean(neighbours_ppb, trim)
                                                         : regional_ppb_.value_or(input_ppb_);
  regional_ppb_ = around + (input_ppb_ - around) * share(elapsed, kRegionSeconds);
}

std::optional<std::int64_t> RateEnsemble::regional_ppb(const Charter& charter) const {
  return regional_ppb_ && counts_turns_of(charter)
             ? std::optional(
                   std::clamp<std::int64_t>(std::llround(*regional_ppb_), -kMaxInputPpb, kMaxInputPpb))
             : std::nullopt;
}

std::optional<std::int64_t> turn_for(std::span<const Vote> votes, std::int64_t local_change_ppb, bool first) {
  std::vector<double> regions;
  for (const Vote& vote : votes) {
    if (vote.regional_ppb) regions.push_back(static_cast<double>(*vote.regional_ppb));
  }
  if (regions.empty()) return std::nullopt;
  // Pulling the ends in, not dropping them, leaves the mean of a half-warmed mine where it is.
  const double middle = median(std::span(regions));
  if (first) return std::llround(trimmed_mean(regions, regions.size() / 4));
  const std::size_t pulled = (regions.size() + 5) / 8;
  const double low = std::max(regions[pulled], middle - kVoteCapPpb);
  const double high = std::min(regions[regions.size() - 1 - pulled], middle + kVoteCapPpb);
  for (double& region : regions) region = std::clamp(region, low, high);
  return std::llround(trimmed_mean(regions, 0) + kCarryOn * static_cast<double>(local_change_ppb));
}

}  // namespace meshtime
