// A search for the lie that does the most harm: it draws many, keeps the worst, and varies those.
#pragma once

#include <string>
#include <vector>

#include "lab/check/analysis.h"
#include "lab/world/scenario.h"

namespace meshtime::lab {

/// One liar, from a scenario's `settle_s`, or from its start, to its end.
struct Plot {
  std::string how;
  std::string role;        ///< One of `roles()`.
  std::uint64_t seed = 1;  ///< The scenario's, which decides who has the role.
  int variant = 1;
  double offset_us = 0;
  double ramp_ppm = 0;
};

/// `member`, `voter`, `relay` (beside the datum), `anchor`, `holder` (beside a device that stamps, and is
/// then destroyed), `upkeep` (a relay, while others are stopped, given new keys or revoked), `vehicle`, and
/// `league` (three that share no neighbourhood, for vehicles to pass between). Those that the mine lacks are
/// left out.
std::vector<std::string> roles(const Scenario& scenario);

/// The scenario's text with the plot's events and seed.
std::string scenario_text(const Scenario& scenario, const Plot& plot);

struct Harm {
  std::string broken;  ///< The kinds of violation, or what was thrown.
  double holdover_share = 0;
  double half_width_us = 0;
  double drag_ppm = 0;
  double stamp_wait_ms = 0;
  double current_ma = 0;  ///< Half-way from the median device's to the greatest.
  /// How near the sound intervals of a round came to missing each other: 0 if they share their middles, 1 if
  /// two only touch.
  double strain = 0;

  /// Grows with each of the others, so that a search can climb before any promise is broken.
  [[nodiscard]] double score() const;
};

Harm harm_of(const check::Analysis& analysis);

struct Catch {
  Plot plot;
  Harm harm;
};

struct HuntOptions {
  std::vector<std::string> lies;
  std::uint64_t seed = 1;
  std::size_t generations = 3;
  std::size_t threads = 1;
};

/// Tries each lie in each role, and then in every generation as many variations of the worst so far. Returns
/// the worst plot of each lie, the worst first. The same seed gives the same result on any number of threads.
std::vector<Catch> hunt(const Scenario& scenario, const HuntOptions& options);

}  // namespace meshtime::lab
