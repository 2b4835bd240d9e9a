// One device's crystal and calendar, as functions of true time.
#pragma once

#include <cstddef>
#include <vector>

#include "common/base/random.h"
#include "lab/world/scenario.h"

namespace meshtime::lab {

/// Depends only on the seed, the device and the events applied, never on which instants were asked about.
/// Not thread-safe.
class Oscillator {
 public:
  Oscillator(const OscillatorSettings& settings, std::uint64_t seed, DeviceNumber device, bool vehicle);
  Oscillator(const Scenario& scenario, DeviceNumber device);

  /// Takes an event that chose this device; kinds that do not touch clocks are ignored. Nothing changes
  /// before `event.from`, so it may be applied early.
  void apply(const Happening& event);

  /// The reading at `at`, of a counter that started from zero at `started`.
  [[nodiscard]] Counter counter(Nanos started, Nanos at) const;
  /// The first instant, from `not_before` on, at which the counter reads `reading` or more.
  [[nodiscard]] Nanos when(Nanos started, Counter reading, Nanos not_before) const;
  /// When a timer that is set `now` for that reading rings. A watchdog rings it if it is far too late.
  [[nodiscard]] Nanos alarm(Nanos started, Counter reading, Nanos now) const;
  /// What the calendar reads when the device starts at `at`.
  [[nodiscard]] CalendarTime calendar(Nanos at) const;
  /// How much faster than true time it runs.
  [[nodiscard]] double rate_ppm(Nanos at) const;

 private:
  /// A span in which the rate changes evenly. `gained` is nanoseconds ahead of true time, without jumps.
  struct Piece {
    Nanos from = 0;
    Nanos to = 0;
    double gained = 0;
    double jumped = 0;
    double rate = 0;
    double slope = 0;

    [[nodiscard]] double gained_at(Nanos at) const;
  };
  /// What an event does to this crystal.
  struct Effect {
    Nanos from = 0;
    Nanos to = 0;
    double slope = 0;
    double rate_step = 0;
    double excess_rate = 0;
    double jump = 0;
    Nanos calendar_step = 0;
  };
  /// The rate's own random walk, as far as it has been drawn.
  struct Wander {
    Random random{0};
    double first_rate = 0;
    double strayed = 0;
    double slope = 0;
    Nanos redraw = 0;
  };

  void start_over();
  void extend() const;
  const Piece& piece_at(Nanos at) const;
  double ahead(Nanos at) const;
  double missed_while_off(Nanos at) const;

  OscillatorSettings settings_;
  std::uint64_t seed_;
  DeviceNumber device_;
  bool vehicle_;
  mutable Piece current_;
  mutable Nanos started_ = -1;
  mutable double ahead_at_start_ = 0;
  mutable Wander wander_;
  mutable std::vector<Piece> pieces_;
  std::vector<Effect> effects_;
  std::vector<std::pair<Nanos, Nanos>> off_;  ///< When the device has no power, in order of beginning.
};

}  // namespace meshtime::lab
