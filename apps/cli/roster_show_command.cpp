// `meshtime roster show`.
#include <fmt/format.h>

#include <numeric>

#include "common/base/error.h"
#include "device/roster/items.h"
#include "device/roster/rules.h"
#include "host/provision/device_list.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"
#include "host/provision/zones.h"
#include "output.h"
#include "roster_commands.h"

namespace meshtime::cli {
namespace {

using roster_format::Change;

std::string_view standing_of(const Roster& roster, DeviceId device) {
  const std::vector<KeyTerm> held = roster.keys(device);
  if (held.front().revoked) return "revoked";
  if (held.front().ended) return "retired";
  return held.size() > 1 && !held[1].ended ? "rotating" : "good";
}

struct Step {
  std::string_view change = "found";
  std::vector<DeviceId> devices;  ///< Those changed; for a change of seats, the new voters.
  TrueTime effective;
  std::optional<TrueTime> signed_at;
};

Step step_to(const Roster& roster, std::uint32_t version) {
  if (version == roster_format::kFirstVersion) return {.effective = roster.sealed()};
  constexpr std::array<std::string_view, 21> kNames{
      "enrol", "rotate",  "retire", "revoke",  "reseat",   "era",   "calendar",
      "place", "gateway", "spare",  "recover", "withdraw", "zones", "survey",
      "cover", "rename",  "role",   "branch",  "merge",    "spare", "other"};
  Reader section(roster.section(version));
  const roster_format::Update update = roster_format::read_update(section).or_throw<BadInput>();
  Step step{kNames.at(std::min(static_cast<std::size_t>(update.change), kNames.size()) - 1),
            {},
            update.effective,
            update.signed_at};
  const Change change = update.change;
  if (change == Change::enrol) {
    step.devices.resize(update.items.size() / roster_format::kEntryBytes);
    std::iota(step.devices.begin(), step.devices.end(), roster.at_version(version - 1)->size());
  } else if (change != Change::calendar && change != Change::carry && change <= Change::merge &&
             !names_a_key(change)) {
    for (roster_format::Items items(change, update.items); items.next();)
      step.devices.push_back(items.device());
  }
  return step;
}

Json to_json(std::span<const DeviceId> devices) {
  Json list = Json::array();
  for (const DeviceId device : devices) list.push(device);
  return list;
}

Json to_json(const MineRules& rules) {
  const Ratings& rated = rules.ratings;
  return Json::object()
      .set("offset_ppb", rated.offset_ppb)
      .set("shock_ppb", rated.shock_ppb)
      .set("wander_ppb_s", rated.wander_ppb_s)
      .set("vehicle_wander_ppb_s", rated.vehicle_wander_ppb_s)
      .set("tick_ns", Json::nanos(rated.tick_ns))
      .set("fixed_delay_ns", Json::nanos(rated.fixed_delay_ns))
      .set("bit_rate", rated.bit_rate)
      .set("max_frame_bytes", rated.max_frame_bytes)
      .set("channels", rated.channels)
      .set("switch_ns", Json::nanos(rated.switch_ns))
      .set("detect_ns", Json::nanos(rated.detect_ns))
      .set("timed_frames", rated.timed_frames)
      .set("tolerated_faults", rules.tolerated_faults)
      .set("frames_per_ks", rules.frames_per_ks)
      .set("calendar", kCalendarKinds.at(static_cast<std::size_t>(rules.calendar)))
      .set("calendar_tick_ns", Json::nanos(rules.calendar_tick));
}

void print_json(const Roster& roster, bool due) {
  Json devices = Json::array();
  for (DeviceId device = 0; const auto entry = roster.entry(device); ++device) {
    const Site site = roster.site(device);
    Json zones = Json::array();
    for (const std::string& zone : site.zones) zones.push(zone);
    const auto metres = [&](std::size_t axis) {
      return site.position ? Json(static_cast<double>(site.position->at(axis)) / 1e3) : Json();
    };
    devices.push(Json::object()
                     .set("device", device)
                     .set("name", entry->name)
                     .set("place", entry->place)
                     .set("zones", zones)
                     .set("x", metres(0))
                     .set("y", metres(1))
                     .set("z", metres(2))
                     .set("parked", entry->parked)
                     .set("role", role_of(*entry))
                     .set("standing", standing_of(roster, device))
                     .set("key", to_hex(entry->key)));
  }
  Json history = Json::array();
  for (std::uint32_t version = roster_format::kFirstVersion; version <= roster.version(); ++version) {
    const Step step = step_to(roster, version);
    Json json = Json::object()
                    .set("version", version)
                    .set("effective_ns", Json::nanos(step.effective.ns))
                    .set("change", step.change)
                    .set("devices", to_json(step.devices));
    history.push(step.signed_at ? json.set("signed_ns", Json::nanos(step.signed_at->ns)) : json);
  }
  print(Json::object()
            .set("authority", to_hex(roster.authority()))
            .set("signer", to_hex(roster.signer()))
            .set("spare", roster.spare() ? Json(to_hex(*roster.spare())) : Json())
            .set("spare_is_guarded", roster.spare_is_guarded())
            .set("version", roster.version())
            .set("head", to_hex(roster.head()))
            .set("rules", to_json(roster.rules()))
            .set("sealed_ns", Json::nanos(roster.sealed().ns))
            .set("era", roster.era().number)
            .set("era_date_ns", Json::nanos(roster.era().date.ns))
            .set("seating", roster.seating())
            .set("voters", to_json(roster.voters()))
            .set("quorum", roster.quorum())
            .set("faulty_voters", roster.faulty_voters())
            .set("reseat_due", due)
            .set("devices", devices)
            .set("history", history));
}

void print_summary(const Roster& roster, bool due) {
  const MineRules& rules = roster.rules();
  const Ratings& rated = rules.ratings;
  const auto thousandths = [](std::int64_t value) { return static_cast<double>(value) / 1e3; };
  std::map<std::string_view, int> counts;
  for (DeviceId device = 0; auto entry = roster.entry(device); ++device) {
    ++counts[standing_of(roster, device)];
    if (entry->revoked) continue;
    if (entry->parked) ++counts["parked"];
    if (std::exchange(entry->gateway, false)) ++counts["gateway"];
    ++counts[role_of(*entry)];
  }
  print_row("authority", to_hex(roster.authority()));
  if (roster.signer() != roster.authority())
    print_row("signed now by", to_hex(roster.signer()) + ", which `meshtime join` takes as --signer");
  print_row("spare key", roster.spare()
                             ? to_hex(*roster.spare())
                             : "none, so a lost key cannot be replaced: run `meshtime roster spare`");
  if (roster.spare() && !roster.spare_is_guarded()) print_row("", kUnguardedSpare);
  print_row("version",
            roster.version() == roster_format::kDraftVersion ? "draft" : std::to_string(roster.version()));
  print_row("devices",
            fmt::format("{} fixed, {} anchors, {} vehicles, {} collectors; {} revoked", counts["fixed"],
                        counts["anchor"], counts["vehicle"], counts["collector"], counts["revoked"]));
  if (counts["gateway"] > 0) print_row("gateways", std::to_string(counts["gateway"]));
  for (const char* state : {"parked", "retired"}) {
    if (counts[state] > 0) print_row(state, std::to_string(counts[state]));
  }
  print_row("era", fmt::format("{}, from {}", roster.era().number, zone().format(roster.era().date.ns)));
  if (counts["rotating"] > 0)
    print_row("rotating", fmt::format("{} with an old key to retire", counts["rotating"]));
  print_row("voters", fmt::format("{}, quorum {}, up to {} faulty{}", roster.voters().size(), roster.quorum(),
                                  roster.faulty_voters(), due ? "; a reseat is due" : ""));
  print_row("oscillators",
            fmt::format("offset {} ppm, shock {} ppm, wander {} ppb/s (vehicles {}), tick {} ns",
                        thousandths(rated.offset_ppb), thousandths(rated.shock_ppb), rated.wander_ppb_s,
                        rated.vehicle_wander_ppb_s, rated.tick_ns));
  print_row("calendars",
            fmt::format("{}, tick {} ms", kCalendarKinds.at(static_cast<std::size_t>(rules.calendar)),
                        static_cast<double>(rules.calendar_tick) / 1e6));
  print_row("frames", fmt::format("fixed delay {} us, bit rate {}, up to {} bytes, {} a second",
                                  thousandths(rated.fixed_delay_ns), rated.bit_rate, rated.max_frame_bytes,
                                  thousandths(rules.frames_per_ks)));
  print_row("channels", fmt::format("{}, switch {} us, detect {} us, {} frames", rated.channels,
                                    thousandths(rated.switch_ns), thousandths(rated.detect_ns),
                                    rated.timed_frames ? "timed" : "no timed"));
  print_row("liars", fmt::format("{} tolerated in each neighbourhood", rules.tolerated_faults));
}

void print_devices(const Roster& roster) {
  constexpr std::string_view kRow = "{:>7}  {:<14}  {:<8}  {:<5}  {:<64}  {:<20}  {:<20}  {}\n";
  fmt::print("\n");
  fmt::print(kRow, "device", "role", "standing", "voter", "key", "name", "zones", "place");
  for (DeviceId device = 0; const auto entry = roster.entry(device); ++device) {
    fmt::print(kRow, device, role_of(*entry),
               entry->parked && !entry->revoked ? "parked" : standing_of(roster, device),
               is_voter(roster, device) ? "yes" : "", to_hex(entry->key), printable(entry->name),
               printable(zones_text(roster.site(device).zones)), printable(entry->place));
  }
}

void print_zones(const Roster& roster) {
  fmt::print("\ndevices  zone\n");
  for (const auto& [name, devices] : count_zones(roster))
    fmt::print("{:>7}  {}\n", devices,
               name.empty() ? "(none, so they count as everywhere)" : printable(name));
}

void print_history(const Roster& roster) {
  constexpr std::string_view kRow = "{:>7}  {:<30}  {:<30}  {:<8}  {}\n";
  fmt::print("\n");
  fmt::print(kRow, "version", "signed", "effective", "change", "devices");
  for (std::uint32_t version = roster_format::kFirstVersion; version <= roster.version(); ++version) {
    const Step step = step_to(roster, version);
    fmt::print(kRow, version, step.signed_at ? zone().format(step.signed_at->ns) : "",
               zone().format(step.effective.ns), step.change, describe_devices(roster, step.devices));
  }
}

int run_show(const Arguments& arguments) {
  if (arguments.has("ROSTER") && arguments.has("--mine")) throw BadInput("give either ROSTER or --mine");
  std::filesystem::path file = arguments.has("--mine") ? arguments.text("--mine") : arguments.device();
  file = arguments.has("ROSTER") ? std::filesystem::path(arguments.text("ROSTER")) : file / kRosterFile;
  RosterPtr roster = load_roster_or_draft(file);
  if (arguments.has("--authority"))
    require_authority(*roster, parse_public_key(arguments.text("--authority")));
  if (arguments.has("--at-version")) {
    roster = roster->at_version(
        static_cast<std::uint32_t>(arguments.integer("--at-version", 1, roster->version())));
  }
  const bool due = reseat_due(*roster, file.parent_path());
  if (arguments.json()) {
    print_json(*roster, due);
    return kYes;
  }
  print_summary(*roster, due);
  if (arguments.has("--devices")) print_devices(*roster);
  if (arguments.has("--zones")) print_zones(*roster);
  if (arguments.has("--history")) print_history(*roster);
  return kYes;
}

}  // namespace

void add_roster_show_command(Commands& commands) {
  commands.push_back({"roster show",
                      "Check a roster and describe it",
                      {{"ROSTER", Parameter::optional, "A roster file (default: the device's)"},
                       {"--mine", Parameter::optional, "Show the roster in this authority's folder"},
                       {"--devices", Parameter::flag, "List every device"},
                       {"--zones", Parameter::flag, "List every zone"},
                       {"--history", Parameter::flag, "List every version"},
                       {"--at-version", Parameter::optional, "Show it as it was at this version"},
                       {"--authority", Parameter::optional, "Exit with 1 unless this public key signed it"}},
                      run_show});
}

}  // namespace meshtime::cli
