// What the files of the `meshtime roster` commands share.
#pragma once

#include "command.h"
#include "host/provision/mine.h"
#include "running_device.h"

namespace meshtime::cli {

/// For the authority, before the roster is sealed.
void add_roster_founding_commands(Commands& commands);
/// For the authority, before and after.
void add_roster_detail_commands(Commands& commands);
/// For the authority, afterwards.
void add_roster_update_commands(Commands& commands);
void add_roster_admit_commands(Commands& commands);
/// For use on a device.
void add_roster_device_commands(Commands& commands);
void add_roster_key_commands(Commands& commands);
void add_roster_survey_command(Commands& commands);
void add_roster_seat_commands(Commands& commands);
void add_roster_merge_command(Commands& commands);
void add_roster_show_command(Commands& commands);

Parameter mine_parameter();
/// This host's calendar, as TAI.
TrueTime calendar_now();
/// That, moved into the running device's bounds on true time, for an update that needs no device. Throws if
/// the device shows that the update would give the mine two histories.
TrueTime checked_date(const Arguments& arguments, const Mine& mine);
/// Throws if an archive holds a later roster than the authority's, as an update would then start a second
/// history.
void require_not_behind(const Roster& own, const Roster& archived);
/// `--date` if it is given, else this host's calendar.
TrueTime stated_date(const Arguments& arguments);
/// A time that has come, if the parameter is given.
std::optional<TrueTime> past_time(const Arguments& arguments, const std::string& parameter, TrueTime now);
std::string spare_advice(const std::string& file);
inline constexpr const char* kUnguardedSpare =
    "A copy of the authority's key could replace it. Once every device runs 0.7, end that with `meshtime "
    "roster spare --spare FILE --out FILE`.";
Parameter date_parameter();
Parameter alive_parameter();
/// The devices that a parameter names.
std::vector<DeviceId> named_devices(const Arguments& arguments, const std::string& parameter,
                                    const Roster& roster);
/// The same for DEVICE, where a name that no device in service has may be that of one which was shut out.
std::vector<DeviceId> named_devices_even_if_ended(const Arguments& arguments, const Roster& roster);
/// For a command that ends a device. Throws if `DEVICE` names one by a retired key, while it has a live one.
void require_keys_in_use(const Arguments& arguments, const Roster& roster);
CalendarKind parse_calendar(const std::string& word);
Nanos calendar_tick_from(const Arguments& arguments, const std::string& parameter);

/// Prints what a command did to the mine's roster, and what to do next. Returns the exit code.
int report_change(const Arguments& arguments, const Mine& mine, const std::string& what,
                  std::span<const DeviceId> devices = {}, bool installed = false);

}  // namespace meshtime::cli
