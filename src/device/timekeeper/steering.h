// Sets the mesh clock, steers it, and gives this oscillator its say in the ensemble.
#pragma once

#include "device/timekeeper/answers.h"

namespace meshtime {

/// Call each round, after the surveys.
void steer_clock(KeeperState& state, const Choice& choice, Counter now);
/// Call each round. True if the clock is further from mesh time than any slew could have taken it: the
/// counter jumped while no neighbour could see it.
bool clock_has_jumped(KeeperState& state, const Choice& choice, Counter now);
/// Saves the course of a binding certificate before the clock runs on it, as voters are already pledged to
/// it.
void remember_first_time(KeeperState& state, Counter now);
void take_part_in_ensemble(KeeperState& state, Nanos elapsed, Counter now);

}  // namespace meshtime
