// Every oscillator's lasting say in the rate of mesh time.
#pragma once

#include <optional>
#include <span>

#include "device/wire/certificate.h"

namespace meshtime {

/// A device's input is how much faster its oscillator runs, against mesh time, than it predicted. Neighbours
/// average their inputs into a regional mean, and certificates steer the mine's mean of those to zero. Means
/// are stated with the group's turns added back, so that steering does not disturb what it steers by.
class RateEnsemble {
 public:
  /// `mesh_ppb` is the natural rate of mesh time against this oscillator. While mesh time tracks an anchor,
  /// the prediction follows it closely, so that the rate holds when the anchor is lost.
  void measure(double mesh_ppb, const Certificate& newest, Nanos elapsed);
  /// One round of averaging. Reorders the values.
  void average(std::span<double> neighbours_ppb, std::size_t trim, Nanos elapsed);
  /// Starts again as a newcomer, whose input is zero.
  void enrol_afresh() { *this = {}; }

  /// Whether the regional mean is stated as this group's devices state theirs.
  [[nodiscard]] bool counts_turns_of(const Charter& charter) const { return map_ == charter.map; }
  /// Absent unless it is.
  [[nodiscard]] std::optional<std::int64_t> regional_ppb(const Charter& charter) const;

 private:
  std::optional<double> predicted_ppb_;
  Nanos enrolled_for_ = 0;
  double input_ppb_ = 0;
  std::optional<double> regional_ppb_;
  std::uint32_t map_ = 0;  ///< Of the groups whose turns are in those two.
  double turn_ppb_ = 0;
};

/// The sum of turns that makes the mine's mean input zero, or nothing if no vote has a regional mean.
/// `local_change_ppb` is how far the mean around the datum has moved since the votes were cast.
/// Before the mine has a time (`first`), votes carry plain means of oscillators, which lie much further
/// apart.
std::optional<std::int64_t> turn_for(std::span<const Vote> votes, std::int64_t local_change_ppb, bool first);

}  // namespace meshtime
