// A trial's random faults.
#pragma once

#include "lab/sweep/dice.h"
#include "lab/sweep/trial.h"

namespace meshtime::lab {

/// Appends events for the trial's mine, which is `scenario`, and sets when the calm begins.
void add_faults(Trial& trial, const Scenario& scenario, Dice& dice);
/// The same, mostly with stalls, reboots, calendars that are set, and updates that are signed on a wrong
/// clock.
void add_faults_of_hosts(Trial& trial, const Scenario& scenario, Dice& dice);
/// The same, with alarms, cut cables, a liar's scheme, and a fall at the dead end of the last tunnel.
void add_accident(Trial& trial, const Scenario& scenario, Dice& dice);

}  // namespace meshtime::lab
