#include "roster_commands.h"

#include <fmt/core.h>

#include "common/utc/utc.h"
#include "host/os/host_clock.h"
#include "output.h"

namespace meshtime::cli {

void add_roster_commands(Commands& commands) {
  commands.push_back({"roster", "Create a mine, enrol its devices, and rotate or revoke their keys"});
  add_roster_founding_commands(commands);
  add_roster_device_commands(commands);
  add_roster_update_commands(commands);
  add_roster_reseat_command(commands);
  add_roster_show_command(commands);
}

Parameter mine_parameter() {
  return {"--mine", Parameter::required, "The folder with the authority's key and the mine's roster"};
}

TrueTime calendar_now() { return {tai_from_posix(read_clock(CLOCK_REALTIME))}; }

int report_change(const Arguments& arguments, const Mine& mine, const std::string& what,
                  std::span<const DeviceId> devices) {
  const Roster& roster = mine.roster();
  const std::string file = mine.roster_file().string();
  const bool reseat_due = next_voters(roster).has_value();
  if (arguments.json()) {
    Json numbers = Json::array();
    for (const DeviceId device : devices) numbers.push(device);
    print(Json::object()
              .set("roster", file)
              .set("authority", to_hex(roster.authority()))
              .set("version", roster.version())
              .set("devices", numbers)
              .set("reseat_due", reseat_due));
    return kYes;
  }
  fmt::print("{}\n", what);
  if (mine.is_draft()) {
    fmt::print("{} is a draft. Enrol the first devices, then run `meshtime roster seal`.\n", file);
  } else if (roster.version() == roster_format::kFirstVersion) {
    fmt::print("{} is at version 1. Run `meshtime roster install` with it on each device.\n", file);
  } else {
    fmt::print(
        "{} is at version {}. Run `meshtime roster install` with it on any running device, and on each "
        "new one.\n",
        file, roster.version());
  }
  if (reseat_due) fmt::print("The voters are no longer a fair sample: see `meshtime roster reseat`.\n");
  return kYes;
}

}  // namespace meshtime::cli
