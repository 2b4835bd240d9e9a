// Every oscillator's lasting say in the rate of mesh time.
#pragma once

#include <optional>
#include <span>

#include "wire/certificate.h"

namespace meshtime {

/// A device's input is how much faster its oscillator runs, against mesh time, than it predicted. Neighbours
/// average their inputs into a regional mean, and certificates steer the mine's mean of those to zero.
class RateEnsemble {
 public:
  /// `mesh_ppb` is the natural rate of mesh time against this oscillator. While mesh time tracks an anchor,
  /// the prediction follows it closely, so that the rate holds when the anchor is lost.
  void measure(double mesh_ppb, bool tracking, Nanos elapsed);
  /// One round of averaging. Reorders the values.
  void average(std::span<double> neighbours_ppb, std::size_t trim, Nanos elapsed);
  /// Starts again as a newcomer, whose input is zero.
  void enrol_afresh() { *this = {}; }

  [[nodiscard]] std::optional<std::int64_t> regional_ppb() const;

 private:
  std::optional<double> predicted_ppb_;
  double input_ppb_ = 0;
  std::optional<double> regional_ppb_;
};

/// The change of rate for the certificate after one with these votes, which itself turned by `last_turn_ppb`.
std::int64_t turn_for(std::span<const Vote> votes, std::int64_t last_turn_ppb);

}  // namespace meshtime
