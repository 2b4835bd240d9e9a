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
  Trial trial;                        ///< As it was judged: with a new era, if it needed one...
  double calm_s = 0;                  ///< ...and after this much calm.
  std::uint64_t answers = 0;
  std::uint64_t stamps = 0;
  std::uint64_t violations = 0;    ///< An excess may cause some, until the calm's last seconds.
  bool time_lost = false;          ///< Only a new era is sure to mend the mine.
  bool flagged = false;            ///< Some device raised a flag.
  std::uint64_t late_stamps = 0;   ///< Those of the violations that are `not_clear`...
  std::uint64_t stuck_stamps = 0;  ///< ...and `stuck`.

  [[nodiscard]] bool broke_more_than_deadlines() const { return violations > late_stamps + stuck_stamps; }
};

/// A trial fails if a promise is broken, or if the mine has not mended by the end of the calm: one group,
/// synchronized, tight where two paths reach, issuing stamps, with no flag left standing.
/// It is given a new era only if it does not mend without, and nothing survived that could tell it the time.
TrialResult run_trial(const Trial& trial, const CoreFactory& cores = make_device);

/// Whether it fails by nothing but the backlog of the open bug R220, which a busy mine can form on a slow
/// radio, and by no more of that than is known.
bool shows_only_a_backlog(const TrialResult& result);

}  // namespace meshtime::lab
