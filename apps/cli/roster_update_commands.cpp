// `meshtime roster rotate`, `calendar`, `spare` and `recover`.
#include <fmt/format.h>

#include "common/base/error.h"
#include "host/provision/device_list.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"
#include "newest_roster.h"
#include "output.h"
#include "roster_commands.h"
#include "seating.h"

namespace meshtime::cli {
namespace {

int run_rotate(const Arguments& arguments) {
  Mine mine(arguments.text("--mine"));
  const NewKey next{resolve_device(mine.roster(), arguments.text("DEVICE")),
                    parse_public_key(arguments.text("KEY"))};
  require_device_key(mine.roster(), next.key);
  RosterPtr rotated = mine.authority(checked_date(arguments, mine)).rotate(mine.roster(), {&next, 1});
  guard_seat(arguments, mine, next.device, false);
  mine.commit(std::move(rotated));
  return report_change(
      arguments, mine,
      fmt::format("There are two live keys for {}. End the old one with `meshtime roster retire` "
                  "once this update has spread.",
                  describe_device(mine.roster(), next.device)),
      {&next.device, 1});
}

int run_calendar(const Arguments& arguments) {
  Mine mine(arguments.text("--mine"));
  mine.rate_calendar(parse_calendar(arguments.text("KIND")), calendar_tick_from(arguments, "--tick-ms"),
                     checked_date(arguments, mine));
  return report_change(arguments, mine,
                       fmt::format("Rated the calendars as {}, with a tick of {} ms.", arguments.text("KIND"),
                                   arguments.text("--tick-ms")));
}

int run_spare(const Arguments& arguments) {
  Mine mine(arguments.text("--mine"));
  mine.make_spare(arguments.text("--out"), checked_date(arguments, mine),
                  arguments.has("--spare") ? arguments.text("--spare") : "");
  return report_change(
      arguments, mine,
      fmt::format("Made a spare key, in place of any other. {} {}", spare_advice(arguments.text("--out")),
                  mine.roster().spare_is_guarded() ? "Only it can name the next spare, so keep a copy too."
                                                   : kUnguardedSpare));
}

int run_recover(const Arguments& arguments) {
  const RosterPtr roster = load_roster(std::filesystem::path(arguments.text("--mine")) / kRosterFile);
  require_newest(*roster, arguments.device());
  const Mine mine = Mine::recover(arguments.text("--mine"), arguments.text("--spare"), calendar_now());
  return report_change(
      arguments, mine,
      fmt::format("A new {} signs from now on, and the old one no longer counts. The mine "
                  "is still known as {}. Give `meshtime join` --signer {} as well, so that the old key can "
                  "admit no new device. Put the spare key away again.",
                  kAuthorityKeyFile, to_hex(mine.roster().authority()), to_hex(mine.roster().signer())));
}

}  // namespace

void add_roster_update_commands(Commands& commands) {
  const char* which = "A device's name, number or public key";
  commands.push_back({"roster rotate",
                      "Give a device a new key, beside its old one",
                      {mine_parameter(),
                       {"DEVICE", Parameter::required, which},
                       {"KEY", Parameter::required, "The public key that `roster keygen --next` printed"}},
                      run_rotate});
  commands.push_back(
      {"roster calendar",
       "Rate what the worst device's calendar does in a power cut",
       {mine_parameter(),
        {"KIND", Parameter::required, "battery (it runs on), saved (it stands still) or none"},
        {"--tick-ms", Parameter::optional,
         "The coarsest calendar's resolution, plus the most that it steps, if that is known", "1000"}},
       run_calendar});
  commands.push_back(
      {"roster spare",
       "Make a spare key, which can replace the authority's if that is lost",
       {mine_parameter(),
        {"--out", Parameter::required, "The new file to write it to"},
        {"--spare", Parameter::optional,
         "The present spare key's file. Once that has signed, only a spare can replace a spare"}},
       run_spare});
  commands.push_back({"roster recover",
                      "Replace a lost authority key, by means of the spare",
                      {{"--mine", Parameter::required, "A folder with a copy of a running device's roster"},
                       {"--spare", Parameter::required, "The spare key's file"}},
                      run_recover});
}

}  // namespace meshtime::cli
