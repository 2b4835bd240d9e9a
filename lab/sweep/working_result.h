// What became of a working mine.
#pragma once

#include <string>
#include <vector>

#include "lab/check/figures.h"

namespace meshtime::lab {

struct WorkingResult {
  check::Figures calm;   ///< Until the accident.
  check::Figures whole;  ///< With it.
  double neighbours_p50 = 0;
  double neighbours_max = 0;
  /// Of the answers in calm, those within 200 us or three times the physical limit.
  double tight_share = 0;
  std::size_t not_issued = 0;       ///< In calm.
  std::vector<std::string> broken;  ///< The kinds of breach, at any time.

  /// Whether it did its job in calm.
  [[nodiscard]] bool served() const { return tight_share >= 0.99 && not_issued == 0; }
};

WorkingResult judge_working_mine(check::Outcome outcome, Nanos calm_until);

}  // namespace meshtime::lab
