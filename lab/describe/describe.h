// Puts the world in the checker's terms, for the simulator and the emulator alike.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "lab/check/rows.h"
#include "lab/world/cast.h"
#include "lab/world/director.h"
#include "lab/world/power.h"

namespace meshtime::lab {

/// `portal` or `tunnel@metres`.
std::string text_of(const Layout& layout, Place place);

/// `mode` is `sim` or `run`.
check::Setup describe_setup(const Mine& mine, std::string mode);
check::Event describe_event(const Scenario& scenario, const Event& event,
                            std::span<const DeviceNumber> chosen);
std::vector<check::FaultRow> describe_faults(const Director& director);

/// Where the vehicles were at a few hundred instants up to `end`.
std::vector<check::Sighting> describe_vehicles(const Mine& mine, Nanos end);
/// The voters with which each of the roster's eras began.
std::vector<check::Seating> describe_seatings(const Cast& cast, const Roster& roster);

/// For each fixed device, the half-width that link bias and flight alone leave: that of second-best paths
/// from the `datum`, or of the best where no fault is tolerated. Absent where there are too few paths.
std::vector<std::optional<Nanos>> physical_limits(const Mine& mine, std::span<const DeviceNumber> datum,
                                                  Nanos at);

/// The note for a `new_era` event that could seat nobody.
std::string no_era_note(DeviceNumber device);

/// Absent for a device on mains, and for one that was never `running` from `settle_s` on.
std::optional<check::PowerRow> describe_power(const Scenario& scenario, DeviceNumber device, const Work& work,
                                              Nanos running);

}  // namespace meshtime::lab
