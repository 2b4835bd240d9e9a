// Every oscillator's lasting say in the rate of mesh time.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "device/wire/datum.h"

namespace meshtime {

/// A device's input is how much faster its oscillator runs, against mesh time, than it predicted. Neighbours
/// average their inputs into a regional mean, and the datum steers the mine's mean of those to zero. Means
/// are kept with the group's turns added back, so that steering does not disturb what it steers by.
///
/// A prediction is made once, and never follows mesh time afterwards. So whatever liars add to the mean stays
/// in the sound devices' inputs, and cannot build up.
class RateEnsemble {
 public:
  /// One round's view of the followed group.
  struct Sighting {
    double mesh_ppb = 0;  ///< Its natural rate against this oscillator.
    std::uint32_t map = 0;
    std::int64_t turn_ppb = 0;
    bool tracking = false;          ///< It follows true time, which a prediction may safely follow too.
    std::span<double> regions_ppb;  ///< The neighbours' means, less the turns. They are reordered.
    std::size_t liars = 0;
  };

  void update(const Sighting& sighting, Nanos elapsed);
  /// Starts again as a newcomer, which leaves the mean where it is.
  void enrol_afresh() { *this = {}; }
  /// Takes up the prediction of an earlier start, so that a rate which young links mismeasure is put right.
  void resume(std::int64_t predicted_ppb);
  /// Absent until it is made.
  [[nodiscard]] std::optional<std::int64_t> prediction_ppb() const;
  /// With the turns of the groups on that map. Absent until the prediction is made.
  [[nodiscard]] std::optional<std::int64_t> regional_ppb(std::uint32_t map) const;

 private:
  std::optional<double> predicted_ppb_;
  Nanos enrolled_for_ = 0;
  double regional_ppb_ = 0;
  std::uint32_t map_ = 0;
  double turn_ppb_ = 0;
};

/// The mean of the voters' regional means, with none counting for much more than the middle one.
double mean_of_regions(std::vector<double> regions_ppb);

}  // namespace meshtime
