// Runs a trial and judges it.
#pragma once

#include <string>
#include <vector>

#include "lab/sim/simulation.h"
#include "lab/sweep/trial.h"

namespace meshtime::lab {

/// A mine has 300 s to mend.
inline constexpr double kLongestCalmSeconds = 300 + kVerdictSeconds;

struct TrialResult {
  std::vector<std::string> failures;  ///< One line for each kind. Empty if the trial passed.
  double calm_s = 0;                  ///< The calm of the run that was judged, for `Trial::toml`.
  std::uint64_t answers = 0;
  std::uint64_t stamps = 0;
  std::uint64_t violations = 0;  ///< An excess may cause some, until the calm's last seconds.
  bool flagged = false;          ///< Some device raised a flag.
};

/// A trial fails if a promise is broken, or if the mine has not mended by the end of the calm: one group,
/// synchronized, tight where two paths reach, issuing stamps, with no flag left standing.
TrialResult run_trial(const Trial& trial, const CoreFactory& cores = make_device);

}  // namespace meshtime::lab
