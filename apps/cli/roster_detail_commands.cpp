// `meshtime roster enrol`, and the commands that change what it said: `rename`, `move`, `place`, `role`,
// `gateway` and `park`.
#include <fmt/format.h>

#include <numeric>

#include "common/base/error.h"
#include "common/base/text.h"
#include "enrolment.h"
#include "host/os/files.h"
#include "host/provision/list_changes.h"
#include "host/provision/new_zones.h"
#include "host/provision/sheet.h"
#include "host/provision/zones.h"
#include "output.h"
#include "seating.h"

namespace meshtime::cli {
namespace {

constexpr std::size_t kMostTold = 20;
constexpr const char* kZonesHelp = "Such as 'level-3/east; ramp'. With none, it counts as everywhere";
constexpr std::array kOptionsOfOne{"KEY", "--name", "--role", "--place", "--zones", "--x", "--y", "--z"};

std::optional<std::string_view> given(const Arguments& arguments, const std::string& name) {
  return arguments.has(name) ? std::optional<std::string_view>(arguments.text(name)) : std::nullopt;
}

std::string describe_amendments(const Roster& roster, const std::map<DeviceId, Details>& amended) {
  std::vector<std::string> lines;
  for (const auto& [device, details] : amended) {
    if (lines.size() == kMostTold) {
      lines.push_back(fmt::format("And {} more devices are changed.", amended.size() - kMostTold));
      break;
    }
    const std::string changes = describe_changes(details_of(roster, device), details);
    lines.push_back(changes.empty()
                        ? fmt::format("Nothing changes for {}.", describe_device(roster, device))
                        : fmt::format("Changed {}: {}.", describe_device(roster, device), changes));
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

Parameter new_zone_parameter() {
  return {"--new-zone", Parameter::any_number, "A zone that no device is in yet, and that is no slip"};
}

/// Returns a warning, or nothing.
std::string judge_zones(const Arguments& arguments, const Roster& roster,
                        const std::map<DeviceId, Details>& amended, std::vector<Details> changed = {},
                        bool from_list = false) {
  for (const auto& [device, details] : amended) changed.push_back(details);
  const std::vector<std::string> fresh =
      check_new_zones(roster, changed, {arguments.list("--new-zone"), from_list});
  if (fresh.empty() || from_list) return "";
  return fmt::format("no other device is in '{}': if that is misspelt, a GO will leave this one out",
                     zones_text(fresh));
}

ListChanges changes_for_one(const Arguments& arguments, const Roster& roster, const KnownKeys& known,
                            Enrolment& done) {
  const auto cell = [&](std::size_t index) { return given(arguments, kOptionsOfOne.at(index)); };
  const ListedDevice device =
      parse_device({cell(0), cell(1), cell(2), cell(3), cell(4), cell(5), cell(6), cell(7)}, known);
  if (!device.unheard.empty()) {
    done = {.warnings = {device.unheard}, .unheard = 1};
    return {};
  }
  // A key that is pasted twice must not turn one device into another.
  if (const auto held = roster.holder(device.details.entry.key);
      held && details_of(roster, *held).entry.name != device.details.entry.name) {
    throw BadInput(
        fmt::format("the key is already that of {}, with another name: see `meshtime roster rename`",
                    describe_device(roster, *held)));
  }
  return list_changes(roster, {&device, 1}, std::nullopt);
}

void stage_retirements(const Arguments& arguments, Mine& mine, std::span<const DeviceId> devices,
                       Enrolment& done) {
  if (devices.empty()) return;
  RosterPtr next = mine.authority(checked_date(arguments, mine)).withdraw(mine.roster(), devices);
  Seating seating(arguments, mine);
  guard_quorum(seating, *next, devices, "Retire fewer, and reseat in between");
  done.what = fmt::format("Retired {} for good.\n", describe_devices(mine.roster(), devices));
  done.changed = true;
  mine.stage(std::move(next));
}

/// Parking only says what is so, and is never refused.
void warn_of_parked_voters(const Roster& before, const Roster& after) {
  const auto on_duty = [](const Roster& roster) {
    return static_cast<std::size_t>(std::ranges::count_if(roster.voters(), [&](DeviceId voter) {
      const RosterEntry entry = roster.entry(voter).value_or(RosterEntry{});
      return !entry.parked && !entry.revoked;
    }));
  };
  if (after.version() != roster_format::kDraftVersion &&
      on_duty(after) < std::min(on_duty(before), after.quorum()))
    warn(
        fmt::format("only {} voters are left that are not parked, and a quorum is {}: run `meshtime roster "
                    "reseat` before you switch the others off",
                    on_duty(after), after.quorum()));
}

/// Also gives the spreadsheet's `rows`, and stages its retirements.
ListChanges changes_in_list(const Arguments& arguments, Mine& mine, const KnownKeys& known, Enrolment& done,
                            std::vector<ListedDevice>& rows) {
  const std::string& file = arguments.text("--csv");
  DeviceList list = read_device_list(file, known);
  rows = std::move(list.devices);
  if (!list.ignored_columns.empty())
    done.warnings.push_back(
        fmt::format("{}: ignoring the columns {}", file, fmt::join(list.ignored_columns, ", ")));
  try {
    for (const ListedDevice& row : rows) {
      if (list.of_requests && row.details.entry.name.empty())
        throw BadInput(on_line(row.line,
                               "anybody can ask to join. If this fingerprint is that of a device of "
                               "yours, give it a name. Otherwise delete the row"));
    }
    stage_retirements(arguments, mine, retired_by(mine.roster(), rows), done);
    const auto last = arguments.has("--overwrite")
                          ? std::nullopt
                          : std::optional(read_last_listed(mine.folder() / kListedFile));
    // The whole list must be sound before any of it counts.
    const ListChanges changes = list_changes(mine.roster(), rows, last);
    std::erase_if(rows, [&](const ListedDevice& row) {
      if (!row.unheard.empty() && !row.retired && ++done.unheard <= kMostTold)
        done.warnings.push_back(fmt::format("{}: {}", file, on_line(row.line, row.unheard)));
      return !row.unheard.empty();
    });
    return done.unheard == 0 ? changes : list_changes(mine.roster(), rows, last);
  } catch (const BadInput& error) {
    throw BadInput(fmt::format("{}: {}", file, error.what()));
  }
}

int run_enrol(const Arguments& arguments) {
  Mine mine(arguments.text("--mine"));
  const Enrolment done = enrol(arguments, mine);
  const std::string advice = "A new device's fingerprint needs `meshtime roster admit`";
  if (done.unheard > 0 && arguments.has("KEY")) throw BadInput(done.warnings.front() + ". " + advice);
  for (const std::string& line : done.warnings) warn(line);
  if (done.unheard > 0) warn(fmt::format("{} of the list are not enrolled. {}", done.unheard, advice));
  report_change(arguments, mine, done.what, done.fresh);
  return done.unheard > 0 ? kNo : kYes;
}

/// Has `edit` change the details of each DEVICE.
int amend(const Arguments& arguments, const std::function<void(Details&)>& edit,
          std::optional<TrueTime> since = {}) {
  Mine mine(arguments.text("--mine"));
  const RosterPtr before = mine.roster().at_version(mine.roster().version());
  const std::vector<DeviceId> devices = named_devices(arguments, "DEVICE", *before);
  std::map<DeviceId, Details> wanted;
  for (const DeviceId device : devices) edit(wanted[device] = details_of(*before, device));
  const auto is_moved = [&](const auto& each) {
    return each.second.site.zones != before->site(each.first).zones;
  };
  if (std::ranges::any_of(wanted, is_moved)) {
    if (const std::string doubt = judge_zones(arguments, *before, wanted); !doubt.empty()) warn(doubt);
  }
  mine.change(wanted, {}, checked_date(arguments, mine), since);
  warn_of_parked_voters(*before, mine.roster());
  return report_change(arguments, mine, describe_amendments(*before, wanted), devices);
}

int run_rename(const Arguments& arguments) {
  return amend(arguments, [&](Details& details) { details.entry.name = parse_name(arguments.text("NAME")); });
}

int run_place(const Arguments& arguments) {
  const auto edit = [&](Details& details) {
    details.entry.place = parse_place(arguments.text("PLACE"));
    if (!details.site.zones.empty())
      warn(fmt::format("for a GO it is still in {}: see `meshtime roster move`",
                       zones_text(details.site.zones)));
  };
  return amend(arguments, edit, past_time(arguments, "--since", calendar_now()));
}

// What is not said of the new site is unknown, and is not kept from the old one.
int run_move(const Arguments& arguments) {
  const auto text = [&](const char* name) { return given(arguments, name).value_or(""); };
  const Site site{parse_zones(text("ZONES")), parse_position({text("--x"), text("--y"), text("--z")})};
  const auto edit = [&](Details& details) {
    details.site = site;
    details.entry.place = parse_place(text("--place"));
  };
  return amend(arguments, edit, past_time(arguments, "--since", calendar_now()));
}

int run_role(const Arguments& arguments) {
  if (arguments.text("ROLE").empty()) throw BadInput("the role is empty");
  return amend(arguments, [&](Details& details) { parse_role(arguments.text("ROLE"), details.entry); });
}

int run_gateway(const Arguments& arguments) {
  return amend(arguments, [&](Details& details) { details.entry.gateway = !arguments.has("--off"); });
}

int run_park(const Arguments& arguments) {
  return amend(arguments, [&](Details& details) { details.entry.parked = !arguments.has("--off"); });
}

std::array<Parameter, 4> site_parameters() {
  return {{{"--place", Parameter::optional, "Where it is, in words; up to 60 bytes"},
           {"--x", Parameter::optional, "Its position, in metres on the mine's grid"},
           {"--y", Parameter::optional, "The same, for y"},
           {"--z", Parameter::optional, "The same, for z"}}};
}

}  // namespace

DeviceList read_device_list(const std::string& file, const KnownKeys& known) try {
  return parse_device_list(as_text(map_file(file, kMaxDeviceListBytes).bytes), known);
} catch (const BadInput& error) {
  throw BadInput(fmt::format("{}: {}", file, error.what()));
}

Enrolment enrol(const Arguments& arguments, Mine& mine, KnownKeys asking) {
  const auto is_given = [&](const char* name) { return arguments.has(name); };
  if (arguments.has("--csv") ? std::ranges::any_of(kOptionsOfOne, is_given) : !arguments.has("KEY"))
    throw BadInput("give either a KEY, with the device's details, or --csv FILE");
  const RosterPtr before = mine.roster().at_version(mine.roster().version());
  asking.merge(keys_of(*before));
  Enrolment done;
  std::vector<ListedDevice> rows;
  const auto [fresh, amended, stale] = arguments.has("KEY")
                                           ? changes_for_one(arguments, *before, asking, done)
                                           : changes_in_list(arguments, mine, asking, done, rows);
  for (const std::string& line : stale) done.warnings.push_back("the list is out of date: " + line);
  if (std::string doubt = judge_zones(arguments, *before, amended, fresh, arguments.has("--csv"));
      !doubt.empty())
    done.warnings.push_back(std::move(doubt));
  done.changed = done.changed || !fresh.empty() || !amended.empty();
  if (done.changed) mine.change(amended, fresh, checked_date(arguments, mine));
  warn_of_parked_voters(*before, mine.roster());
  if (!rows.empty()) note_listed(mine.folder() / kListedFile, rows);
  std::vector<DeviceId>& numbers = done.fresh;
  numbers.resize(fresh.size());
  std::iota(numbers.begin(), numbers.end(), before->size());
  std::string& what = done.what += describe_amendments(*before, amended) + (amended.empty() ? "" : "\n");
  if (numbers.size() > 1) what += fmt::format("Enrolled devices {} to {}.", numbers.front(), numbers.back());
  if (numbers.size() == 1) what += fmt::format("Enrolled {}.", describe_devices(mine.roster(), numbers));
  if (numbers.empty()) what += "No device is new.";
  return done;
}

std::vector<Parameter> enrolment_parameters(const std::string& key_help) {
  const auto [place, x, y, z] = site_parameters();
  return {
      mine_parameter(),
      {"KEY", Parameter::optional, key_help},
      {"--name", Parameter::optional, "For people; up to 31 bytes"},
      {"--role", Parameter::optional,
       "fixed (the default), anchor, gateway, anchor+gateway, vehicle or collector"},
      place,
      {"--zones", Parameter::optional, kZonesHelp},
      x,
      y,
      z,
      {"--csv", Parameter::optional,
       "A file with the columns key or fingerprint, name, role, place, zones, x, y, z, parked and retired"},
      {"--overwrite", Parameter::flag, "Let the file undo changes that were made without it"},
      new_zone_parameter(),
      alive_parameter()};
}

void add_roster_detail_commands(Commands& commands) {
  const char* which = "A device's name, number or public key";
  const Parameter one{"DEVICE", Parameter::required, which};
  const Parameter several{"DEVICE", Parameter::one_or_more, which};
  const auto [place, x, y, z] = site_parameters();
  const Parameter since{"--since", Parameter::optional, "When it was moved there, if that was before now"};
  commands.push_back({"roster enrol", "Add one device, or add and change devices from a spreadsheet",
                      enrolment_parameters("The public key that `join` or `roster keygen` printed"),
                      run_enrol});
  commands.push_back({"roster rename",
                      "Give a device another name",
                      {mine_parameter(), one, {"NAME", Parameter::required, "Up to 31 bytes"}},
                      run_rename});
  commands.push_back({"roster move",
                      "Replace a device's zones, position and place",
                      {mine_parameter(),
                       one,
                       {"ZONES", Parameter::required, kZonesHelp},
                       place,
                       x,
                       y,
                       z,
                       since,
                       new_zone_parameter()},
                      run_move});
  commands.push_back({"roster place",
                      "Say in words where a device is",
                      {mine_parameter(), one, {"PLACE", Parameter::required, "Up to 60 bytes"}, since},
                      run_place});
  commands.push_back(
      {"roster role",
       "Give a fixed device another role",
       {mine_parameter(), one, {"ROLE", Parameter::required, "fixed, anchor, gateway or anchor+gateway"}},
       run_role});
  commands.push_back({"roster gateway",
                      "Say that fixed devices have a cable to the archive",
                      {mine_parameter(), several, {"--off", Parameter::flag, "They no longer have"}},
                      run_gateway});
  commands.push_back({"roster park",
                      "Say that devices are switched off on purpose: no alarm, and no GO",
                      {mine_parameter(), several, {"--off", Parameter::flag, "They are back in service"}},
                      run_park});
}

}  // namespace meshtime::cli
