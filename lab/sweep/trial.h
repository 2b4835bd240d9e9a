// From a seed: a small random mine, random faults, and then calm.
#pragma once

#include <cstdint>
#include <string>

#include "lab/world/scenario.h"

namespace meshtime::lab {

/// Which of the bounds' assumptions a trial breaks, if any.
enum class Excess : std::uint8_t { none, two_liars, hard_shock };

struct Trial {
  std::string settings;  ///< The scenario's tables and events.
  std::string layout_csv;
  Excess excess = Excess::none;
  double calm_from_s = 0;  ///< Every fault has ended by then.
  /// The half-width that the radio and crystals should allow, over and above what link biases cost.
  Nanos allowance = 0;

  /// Adds a new era, for every device that device 0 can reach, this long into the calm.
  void add_new_era(double after_s, double signer_off_s = 0);
  /// The whole scenario with this much calm. Figures are taken from its last `kVerdictSeconds`.
  [[nodiscard]] std::string toml(double calm_s, std::string_view layout_file = "layout.csv") const;
};

inline constexpr double kVerdictSeconds = 30;

/// The trial whose `toml(calm_s)` was saved as this scenario.
Trial saved_trial(const Scenario& scenario, double calm_s);
/// The faults are within the assumptions, but for one excess if `beyond`.
/// With `one_channel`, no mine has channels or the times that go with them.
Trial draw_trial(std::uint64_t seed, bool beyond, bool one_channel = false);
/// A mine of Linux computers with the ratings that `roster init` gives, and the faults that such hosts have.
Trial draw_installed_trial(std::uint64_t seed);
/// A mine that is larger than a fall, with gateways and often no survey, and an accident in it.
Trial draw_accident_trial(std::uint64_t seed);

}  // namespace meshtime::lab
