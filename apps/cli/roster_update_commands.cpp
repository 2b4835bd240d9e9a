// `meshtime roster rotate`, `retire` and `revoke`.
#include <fmt/format.h>

#include "common/base/error.h"
#include "common/utc/utc.h"
#include "host/provision/device_list.h"
#include "host/provision/keys.h"
#include "output.h"
#include "roster_commands.h"

namespace meshtime::cli {
namespace {

std::vector<DeviceId> named_devices(const Arguments& arguments, const Roster& roster) {
  std::vector<DeviceId> devices;
  for (const std::string& text : arguments.list("DEVICE")) devices.push_back(resolve_device(roster, text));
  return devices;
}

TrueTime parse_past_time(const std::string& text) {
  const Nanos tai = parse_time(text, zone()).earliest;
  if (tai > calendar_now().ns) throw BadInput("--effective is in the future: a revocation cannot wait");
  return {tai};
}

int run_rotate(const Arguments& arguments) {
  Mine mine(arguments.text("--mine"));
  const NewKey next{resolve_device(mine.roster(), arguments.text("DEVICE")),
                    parse_public_key(arguments.text("KEY"))};
  mine.commit(mine.authority(calendar_now()).rotate(mine.roster(), {&next, 1}));
  return report_change(
      arguments, mine,
      fmt::format("Device {} has two live keys. End the old one with `meshtime roster retire` "
                  "once this update has spread.",
                  next.device),
      {&next.device, 1});
}

int run_retire(const Arguments& arguments) {
  Mine mine(arguments.text("--mine"));
  const std::vector<DeviceId> devices = named_devices(arguments, mine.roster());
  mine.commit(mine.authority(calendar_now()).retire(mine.roster(), devices));
  return report_change(arguments, mine,
                       fmt::format("Retired the old key of device {}.", fmt::join(devices, ", ")), devices);
}

int run_revoke(const Arguments& arguments) {
  Mine mine(arguments.text("--mine"));
  const std::vector<DeviceId> devices = named_devices(arguments, mine.roster());
  const TrueTime effective =
      arguments.has("--effective") ? parse_past_time(arguments.text("--effective")) : calendar_now();
  RosterPtr next = mine.authority(effective).revoke(mine.roster(), devices);
  const std::span<const DeviceId> voters = next->voters();
  const auto standing = static_cast<std::size_t>(std::count_if(
      voters.begin(), voters.end(), [&](DeviceId voter) { return !next->keys(voter).front().revoked; }));
  // Seats change only with a quorum's consent, so the mine could never recover from this.
  if (standing < next->quorum()) {
    throw BadInput(
        fmt::format("that would leave {} voters, and a quorum is {}. Revoke fewer and reseat in "
                    "between, or rotate the device to a new key and retire the old one",
                    standing, next->quorum()));
  }
  mine.commit(std::move(next));
  return report_change(
      arguments, mine,
      fmt::format("Revoked device {} from {}.", fmt::join(devices, ", "), format_utc(effective.ns)), devices);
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
  commands.push_back({"roster retire",
                      "End a rotation: stop accepting the old key",
                      {mine_parameter(), {"DEVICE", Parameter::one_or_more, which}},
                      run_retire});
  commands.push_back({"roster revoke",
                      "Shut a lost or stolen device out for good",
                      {mine_parameter(),
                       {"DEVICE", Parameter::one_or_more, which},
                       {"--effective", Parameter::optional,
                        "When it was last in safe hands, like 2027-01-31T06:26:00Z (default: now)"}},
                      run_revoke});
}

}  // namespace meshtime::cli
