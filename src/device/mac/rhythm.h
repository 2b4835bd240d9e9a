// When another device speaks and listens, as far as its frames have shown. No bound depends on it.
#pragma once

#include <array>

#include "device/mac/hopping.h"
#include "device/steering/estimator.h"

namespace meshtime {

/// A clock that has broken its rating must be heard to be flagged, so it is followed and sought up to this
/// rate.
inline constexpr std::int64_t kWildPpb = 5'000 * kPpm;

/// The first x from `from` on at which the clock is `phase` past a multiple of `step`.
Nanos next_phase(const Trend& clock, Nanos phase, Nanos step, Nanos from);

/// What a frame shows of its sender's two clocks, at the instant at which it was meant to be handed over.
struct Sighting {
  Uptime at;
  std::int64_t slot = 0;
  /// How far into its round it was. Rounds go by group time, so that neighbours keep in step.
  Nanos round = 0;
  Nanos uptime = 0;    ///< Up to whole cycles.
  bool exact = false;  ///< Otherwise the frame may have waited for the air.
};

class Rhythm {
 public:
  void observe(const Sighting& sighting, const Trend& own, const Pace& pace, const Hopping& hopping);

  [[nodiscard]] bool known() const { return known_; }
  [[nodiscard]] std::int64_t slot() const { return seen_[0].slot; }
  [[nodiscard]] Uptime observed() const { return seen_[0].at; }
  [[nodiscard]] bool exact() const { return seen_[0].exact; }
  /// Its uptime has leapt, or run as no sound crystal does, and has not been seen to run soundly since.
  [[nodiscard]] bool wild() const { return wild_; }
  /// This device's own clock may be the wild one.
  void suspect() { wild_ = true; }
  /// Its clock for rounds, which is taken to run at the rate of this device's unless it has shown another.
  [[nodiscard]] Trend rounds(const Trend& own) const {
    return {best_.at.ns, best_.round, own.ppb + (skewed_ ? skew_ppb_ : 0)};
  }
  [[nodiscard]] Trend uptime() const { return {best_.at.ns, best_.uptime, uptime_ppb_}; }
  /// How much later than this device's its rounds start.
  [[nodiscard]] Nanos lag(const Trend& own, const Pace& pace) const {
    return centred(own.at(best_.at.ns) - best_.round, pace.period);
  }
  /// How far its turns or its cells are from where `other` has them.
  [[nodiscard]] Nanos distance(const Rhythm& other, const Trend& own, const Pace& pace,
                               const Hopping& hopping) const;

 private:
  void note_skew(const Sighting& sighting, const Trend& own, const Pace& pace);
  void note_wildness(const Sighting& sighting, Nanos tolerance, const Pace& pace, const Hopping& hopping);

  std::array<Sighting, 3> seen_{};   ///< The latest first.
  Sighting best_;                    ///< Of those, the one that waited least for the air.
  std::array<Sighting, 2> marks_{};  ///< The rate of its uptime is measured from the first.
  double uptime_ppb_ = 0;
  Sighting skew_from_;
  double skew_ppb_ = 0;  ///< By which its rounds gained on this device's, between the last two sightings.
  bool skewed_ = false;  ///< That was much, twice running.
  bool wild_ = false;
  bool known_ = false;
};

}  // namespace meshtime
