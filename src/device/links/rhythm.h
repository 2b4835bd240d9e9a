// When another device speaks and listens, as far as its beacons have shown. No bound depends on it.
#pragma once

#include <array>
#include <optional>

#include "device/links/pace.h"
#include "device/steering/estimator.h"

namespace meshtime {

/// The time by which a device counts its rounds, against this device's counter. Rounds start at multiples of
/// the period. In a group it is group time, so neighbours keep in step.
using RoundClock = Trend;

constexpr Nanos remainder_of(Nanos time, Nanos step) { return (time % step + step) % step; }
/// The same, but between -step / 2 and step / 2.
constexpr Nanos centred(Nanos time, Nanos step) { return remainder_of(time + step / 2, step) - step / 2; }

/// The first reading from `from` on at which the clock is `phase` past a multiple of `step`.
Counter next_phase(const RoundClock& clock, Nanos phase, Nanos step, Counter from);

class Rhythm {
 public:
  /// Takes a beacon that began at `began`.
  void observe(const BeaconTiming& timing, Counter began, const RoundClock& own, const Pace& pace);

  [[nodiscard]] bool sleeps() const { return timing_.sleeps; }
  [[nodiscard]] std::int64_t slot() const { return timing_.slot; }
  [[nodiscard]] Counter observed() const { return {seen_[0].x}; }
  /// Its clock, up to whole rounds. It is taken to run at the rate of this device's.
  [[nodiscard]] RoundClock clock(const RoundClock& own) const { return {best_.x, best_.y, own.ppb}; }
  /// How much later than this device's its rounds start.
  [[nodiscard]] Nanos lag(const RoundClock& own, const Pace& pace) const {
    return centred(own.at(best_.x) - best_.y, pace.period);
  }
  /// For a few rounds after a jump, the clock from before: the beacon that showed it may have been relayed.
  [[nodiscard]] std::optional<RoundClock> former(const RoundClock& own, const Pace& pace, Counter now) const;

 private:
  /// At the reading x it was at least y into its round.
  struct Sighting {
    Nanos x = 0;
    Nanos y = 0;
  };

  BeaconTiming timing_;
  std::array<Sighting, 3> seen_{};  ///< The latest first.
  Sighting best_;                   ///< Of those, the one that waited least for the air.
  std::optional<Sighting> former_;
  bool known_ = false;
};

}  // namespace meshtime
