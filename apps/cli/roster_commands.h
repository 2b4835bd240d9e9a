// What the files of the `meshtime roster` commands share.
#pragma once

#include "command.h"
#include "host/provision/mine.h"

namespace meshtime::cli {

/// For the authority, before the roster is sealed.
void add_roster_founding_commands(Commands& commands);
/// For the authority, afterwards.
void add_roster_update_commands(Commands& commands);
/// For use on a device.
void add_roster_device_commands(Commands& commands);
void add_roster_reseat_command(Commands& commands);
void add_roster_show_command(Commands& commands);

Parameter mine_parameter();
/// This host's calendar, as TAI.
TrueTime calendar_now();
/// Prints what a command did to the mine's roster, and what to do next. Returns the exit code.
int report_change(const Arguments& arguments, const Mine& mine, const std::string& what,
                  std::span<const DeviceId> devices = {});

}  // namespace meshtime::cli
