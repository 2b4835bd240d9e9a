// A device's answers, and the evidence behind them.
#pragma once

#include "device/evidence/grounds.h"
#include "device/timekeeper/state.h"

namespace meshtime {

/// The certificates that give the best answer at one reading.
struct Choice {
  const Filing* mine = nullptr;
  const Filing* group = nullptr;
  Grounds grounds;
  std::optional<MineWide> mine_wide;
};

Choice choose(const KeeperState& state, Counter at);
Answer answer_from(const KeeperState& state, const Choice& choice, Counter at);
Evidence evidence_from(const KeeperState& state, const Choice& choice, Counter at);

}  // namespace meshtime
