#include "roster_commands.h"

#include <fmt/core.h>

#include <cmath>

#include "common/base/error.h"
#include "common/utc/utc.h"
#include "host/os/host_clock.h"
#include "host/provision/device_list.h"
#include "newest_roster.h"
#include "output.h"

namespace meshtime::cli {

void add_roster_commands(Commands& commands) {
  commands.push_back({"roster", "Create a mine, enrol its devices, revoke them, and keep its voters alive"});
  add_roster_founding_commands(commands);
  add_roster_admit_commands(commands);
  add_roster_detail_commands(commands);
  add_roster_device_commands(commands);
  add_roster_update_commands(commands);
  add_roster_key_commands(commands);
  add_roster_survey_command(commands);
  add_roster_seat_commands(commands);
  add_roster_merge_command(commands);
  add_roster_show_command(commands);
}

Parameter mine_parameter() {
  return {"--mine", Parameter::required, "The folder with the authority's key and the mine's roster"};
}

TrueTime calendar_now() { return {tai_from_posix(read_clock(CLOCK_REALTIME))}; }

TrueTime checked_date(const Arguments& arguments, const Mine& mine) try {
  const auto running = mine.is_draft() ? nullptr : RunningDevice::find(arguments.device(), mine.roster());
  if (!running) return calendar_now();
  running->require_follower_of(mine.roster());
  require_none_ahead(mine.roster(), arguments.device());
  return running->correct(calendar_now());
} catch (const NotProven&) {
  throw;
} catch (const std::runtime_error& error) {
  warn(fmt::format("no device checks the roster or the clock: {}", error.what()));
  return calendar_now();
}

void require_not_behind(const Roster& own, const Roster& archived) {
  if (archived.version() <= own.version()) return;
  throw NotProven(
      fmt::format("the archive holds roster version {}, and the authority's folder only {}: first copy the "
                  "archive's roster into that folder",
                  archived.version(), own.version()));
}

Parameter date_parameter() {
  return {"--date", Parameter::optional, "The time now, if this computer's clock is not to be trusted"};
}

Parameter alive_parameter() {
  return {"--alive", Parameter::any_number,
          "A device that is switched on; repeat it for each. It replaces the census"};
}

TrueTime stated_date(const Arguments& arguments) {
  return arguments.has("--date") ? TrueTime{parse_time(arguments.text("--date"), zone()).earliest}
                                 : calendar_now();
}

std::optional<TrueTime> past_time(const Arguments& arguments, const std::string& parameter, TrueTime now) {
  if (!arguments.has(parameter)) return std::nullopt;
  const TrueTime time{parse_time(arguments.text(parameter), zone()).earliest};
  if (time > now) throw BadInput(parameter + " is in the future: an update cannot wait");
  return time;
}

std::string spare_advice(const std::string& file) {
  return fmt::format("Keep {} in another place than {}. Only it can replace that key if it is lost.", file,
                     kAuthorityKeyFile);
}

std::vector<DeviceId> named_devices(const Arguments& arguments, const std::string& parameter,
                                    const Roster& roster) {
  std::vector<DeviceId> devices;
  for (const std::string& text : arguments.list(parameter)) devices.push_back(resolve_device(roster, text));
  return devices;
}

void require_keys_in_use(const Arguments& arguments, const Roster& roster) {
  for (const std::string& text : arguments.list("DEVICE")) {
    const Bytes bytes = from_hex(text).value_or(Bytes{});
    if (bytes.size() != sizeof(PublicKey)) continue;
    const auto key = Reader(bytes).array<sizeof(PublicKey)>();
    const auto device = roster.holder(key);
    if (!device || is_live(roster, *device, key) || roster.keys(*device).front().ended) continue;
    throw BadInput(fmt::format(
        "that key is retired, so no device listens to it, and {} has a newer one. This would end all of that "
        "device's keys, and shut out the unit that is in service. If you mean that, name it by its number, "
        "{}",
        describe_device(roster, *device), *device));
  }
}

std::vector<DeviceId> named_devices_even_if_ended(const Arguments& arguments, const Roster& roster) {
  std::multimap<std::string, DeviceId> by_name;
  for (DeviceId device = 0; device < roster.size(); ++device)
    by_name.emplace(roster.entry(device).value_or(RosterEntry{}).name, device);
  std::vector<DeviceId> devices;
  for (const std::string& text : arguments.list("DEVICE")) {
    const bool is_one_name =
        by_name.count(text) == 1 && text.find_first_not_of("0123456789") != std::string::npos;
    devices.push_back(is_one_name ? by_name.find(text)->second : resolve_device(roster, text));
  }
  return devices;
}

CalendarKind parse_calendar(const std::string& word) {
  const auto* found = std::find(kCalendarKinds.begin(), kCalendarKinds.end(), word);
  if (found == kCalendarKinds.end())
    throw BadInput(fmt::format("a calendar is battery, saved or none, not '{}'", word));
  return static_cast<CalendarKind>(found - kCalendarKinds.begin());
}

Nanos calendar_tick_from(const Arguments& arguments, const std::string& parameter) {
  return std::llround(arguments.number(parameter, 1e-6, 60'000) * 1e6);
}

int report_change(const Arguments& arguments, const Mine& mine, const std::string& what,
                  std::span<const DeviceId> devices, bool installed) {
  const Roster& roster = mine.roster();
  const std::string file = mine.roster_file().string();
  const bool reseat_due = mine.reseat_due();
  if (arguments.json()) {
    Json numbers = Json::array();
    Json names = Json::array();
    for (const DeviceId device : devices) {
      numbers.push(device);
      names.push(roster.entry(device).value_or(RosterEntry{}).name);
    }
    print(Json::object()
              .set("roster", file)
              .set("authority", to_hex(roster.authority()))
              .set("version", roster.version())
              .set("era", roster.era().number)
              .set("devices", numbers)
              .set("names", names)
              .set("installed", installed)
              .set("reseat_due", reseat_due));
    return kYes;
  }
  fmt::print("{}\n", what);
  if (mine.is_draft()) {
    fmt::print("{} is a draft. Enrol the first devices, then run `meshtime roster seal`.\n", file);
  } else if (installed) {
    fmt::print("{} is at version {}. The running device has it, and passes it on.\n", file, roster.version());
  } else if (roster.version() == roster_format::kFirstVersion) {
    fmt::print(
        "{} is at version 1. Run `sudo meshtime roster install` with it on one device. "
        "Those that have run `meshtime join` fetch it from there, and any others need it too.\n",
        file);
  } else {
    fmt::print("{} is at version {}. Run `sudo meshtime roster install` with it on any running device.\n",
               file, roster.version());
  }
  if (reseat_due) fmt::print("The voters may no longer be a fair sample: see `meshtime roster reseat`.\n");
  return kYes;
}

}  // namespace meshtime::cli
