// Large mines in trouble, as gateway 0 knows them. Only the reports of devices that are gone have an age.
#pragma once

#include "device/health/health.h"

namespace meshtime {

struct TroubledMine {
  RosterPtr roster;
  MineReport report;
};

/// 4,100 devices. The last 250 are cut off, 50 others are dead, 100 are wide and 100 too thin.
TroubledMine troubled_line();
/// Levels of 400, off one ramp. One fall has silenced the end of a drive on level 5, and beyond another, on
/// level 12, gateways still work and the devices keep a time of their own.
TroubledMine troubled_levels(DeviceId devices, bool with_coordinates);
/// A sound tunnel of 90 devices, with one gateway and a survey.
TroubledMine surveyed_tunnel();

}  // namespace meshtime
