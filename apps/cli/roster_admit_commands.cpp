// `meshtime roster pending` and `admit`: the authority's side of `meshtime join`.
#include <fmt/format.h>

#include <thread>

#include "common/base/error.h"
#include "common/base/text.h"
#include "enrolment.h"
#include "era_check.h"
#include "host/os/files.h"
#include "host/os/host_clock.h"
#include "output.h"
#include "seating.h"

namespace meshtime::cli {
namespace {

constexpr std::size_t kMostShown = 200;
constexpr std::size_t kMostNeighboursShown = 3;

using Request = ipc::Newcomers::Request;

void print_requests(std::span<const Request> requests, const Roster& roster) {
  if (requests.empty()) return print_line("No device is asking to join.");
  fmt::print("{:<31}{:<12}{}\n", "fingerprint", "last heard", "by");
  for (const auto& [key, age, heard_by] : requests.first(std::min(requests.size(), kMostShown))) {
    const auto shown = std::span(heard_by).first(std::min(heard_by.size(), kMostNeighboursShown));
    fmt::print(
        "{:<31}{:<12}{}{}\n", fingerprint_of(key), fmt::format("{} s ago", age / kSecond),
        describe_devices(roster, shown),
        shown.size() < heard_by.size() ? fmt::format(" and {} more", heard_by.size() - shown.size()) : "");
  }
  if (requests.size() > kMostShown)
    fmt::print("And {} more. Name a fingerprint to look for it.\n", requests.size() - kMostShown);
  print_line("Anybody can ask. Admit only a fingerprint that was read on the device itself.");
}

Json to_json(std::span<const Request> requests) {
  Json all = Json::array();
  for (const auto& [key, age, heard_by] : requests) {
    Json devices = Json::array();
    for (const DeviceId device : heard_by) devices.push(device);
    all.push(Json::object()
                 .set("fingerprint", fingerprint_of(key))
                 .set("key", to_hex(key))
                 .set("age_s", age / kSecond)
                 .set("heard_by", devices));
  }
  return Json::object().set("pending", all);
}

void save_requests(const std::string& file, std::span<const Request> requests) {
  // It may be the mine's own list, or one that has been filled in.
  if (std::filesystem::exists(file)) throw BadInput(file + " exists already: name a new file");
  std::string text = "fingerprint,name,role,zones,place,x,y,z,heard_by,key\n";
  for (const auto& [key, age, heard_by] : requests)
    text += fmt::format("{},,,,,,,,{},{}\n", fingerprint_of(key), fmt::join(heard_by, " "), to_hex(key));
  publish_file(file, bytes_of(text), Publish::replace);
}

int run_pending(const Arguments& arguments) {
  const std::string sought =
      arguments.has("FINGERPRINT") ? parse_fingerprint(arguments.text("FINGERPRINT")) : "";
  RunningDevice gateway(arguments.device());
  auto heard = gateway.newcomers();
  if (!heard) throw NotProven("this device is no gateway, and only gateways hear who asks to join");
  const RosterPtr roster = gateway.roster();
  const KnownKeys enrolled = keys_of(*roster);
  std::erase_if(heard->requests, [&](const Request& request) {
    const std::string fingerprint = fingerprint_of(request.key);
    return enrolled.contains(fingerprint) || (!sought.empty() && fingerprint != sought);
  });
  if (arguments.has("--csv")) save_requests(arguments.text("--csv"), heard->requests);
  arguments.json() ? print(to_json(heard->requests)) : print_requests(heard->requests, *roster);
  return !sought.empty() && heard->requests.empty() ? kNo : kYes;
}

/// Absent if there is nobody to ask.
std::optional<KnownKeys> keys_asking(const Arguments& arguments, RunningDevice* running) {
  KnownKeys asking;
  if (arguments.has("--pending")) {
    for (const ListedDevice& row : read_device_list(arguments.text("--pending")).devices) {
      if (row.unheard.empty()) asking.emplace(fingerprint_of(row.details.entry.key), row.details.entry.key);
    }
    return asking;
  }
  const auto heard = running != nullptr ? running->newcomers() : std::nullopt;
  if (!heard) return std::nullopt;
  for (const Request& request : heard->requests) asking.emplace(fingerprint_of(request.key), request.key);
  return asking;
}

Enrolment replace_unit(const Arguments& arguments, Mine& mine, KnownKeys known) {
  for (const Parameter& other : enrolment_parameters("")) {
    if (other.name != "--mine" && arguments.has(other.name) != (other.name == "KEY"))
      throw BadInput("--replaces goes with one fingerprint or key, and keeps the device's details");
  }
  const Roster& roster = mine.roster();
  const DeviceId device = resolve_device(roster, arguments.text("--replaces"));
  const std::string who = describe_device(roster, device);
  known.merge(keys_of(roster));
  const ListedDevice unit = parse_device({.key = arguments.text("KEY")}, known);
  if (!unit.unheard.empty()) return {.warnings = {unit.unheard}, .unheard = 1};
  const NewKey fresh{device, unit.details.entry.key};
  require_device_key(roster, fresh.key);
  if (const auto holder = roster.holder(fresh.key)) {
    if (is_live(roster, device, fresh.key)) return {fmt::format("That unit is {} already.", who)};
    throw BadInput("that key is, or once was, that of " + describe_device(roster, *holder));
  }
  const RosterAuthority authority = mine.authority(checked_date(arguments, mine));
  guard_seat(arguments, mine, device, true);
  mine.commit(authority.retire(*authority.rotate(roster, {&fresh, 1}), {&device, 1}));
  return {
      fmt::format("The new unit is {}. The old unit's key is retired, and its records stay trusted.", who),
      {device},
      true};
}

/// How far a command that waits has come.
struct Admission {
  HostTime deadline;
  std::vector<DeviceId> admitted;
  bool found_gateway = false;

  [[nodiscard]] bool may_wait() const { return found_gateway && host_now() < deadline; }
};

/// Absent if there is more to wait for.
std::optional<int> admit_those_heard(const Arguments& arguments, Admission& admission) {
  Mine mine(arguments.text("--mine"));
  if (mine.is_draft())
    throw BadInput("the roster is a draft: `meshtime roster enrol` the first devices, and seal it");
  const auto running = RunningDevice::find(arguments.device(), mine.roster());
  if (running) require_no_era_ahead(mine.roster(), arguments.device(), running.get());
  const std::optional<KnownKeys> asking = keys_asking(arguments, running.get());
  if (!asking && admission.may_wait()) return std::nullopt;  // The gateway is restarting.
  admission.found_gateway = asking.has_value();
  const Enrolment done =
      (arguments.has("--replaces") ? replace_unit : enrol)(arguments, mine, asking.value_or(KnownKeys()));
  admission.admitted.insert(admission.admitted.end(), done.fresh.begin(), done.fresh.end());
  if (running) running->offer(mine.roster());
  if (done.unheard > 0 && admission.may_wait()) {
    if (done.changed && !arguments.json()) print_line(done.what);
    (void)std::fflush(stdout);
    return std::nullopt;
  }
  const std::string advice = asking ? "See `meshtime roster pending`, or wait with --timeout-s"
                                    : "No gateway of this mine runs here, so give --pending FILE, or the key";
  if (done.unheard > 0 && arguments.has("KEY")) throw NotProven(done.warnings.front() + ". " + advice);
  for (const std::string& line : done.warnings) warn(line);
  if (done.unheard > 0) warn(fmt::format("{} of the list are not admitted yet. {}", done.unheard, advice));
  report_change(arguments, mine, done.what, admission.admitted, running != nullptr);
  return done.unheard > 0 ? kNo : kYes;
}

int run_admit(const Arguments& arguments) {
  Admission admission{host_now() + arguments.seconds("--timeout-s")};
  // Those in a new heading are heard only once the ones before them have joined.
  for (;; std::this_thread::sleep_for(std::chrono::seconds(1))) {
    try {
      if (const std::optional<int> result = admit_those_heard(arguments, admission)) return *result;
    } catch (const ipc::Unreachable&) {
      if (!admission.may_wait()) throw;
    }
  }
}

}  // namespace

void add_roster_admit_commands(Commands& commands) {
  commands.push_back(
      {"roster pending",
       "On a gateway: list the devices that ask to join",
       {{"FINGERPRINT", Parameter::optional, "Only this one. Exit 1 if it has not been heard"},
        {"--csv", Parameter::optional, "Also write them to this new file, for `roster admit`"}},
       run_pending});
  std::vector<Parameter> admit =
      enrolment_parameters("The fingerprint or the key that `meshtime join` printed");
  admit.insert(
      admit.end(),
      {{"--replaces", Parameter::optional, "The device whose number and details this new unit takes over"},
       {"--pending", Parameter::optional, "Away from a gateway: a file from `roster pending --csv`"},
       {"--timeout-s", Parameter::optional, "Wait this long for devices that have not been heard yet", "0"}});
  commands.push_back(
      {"roster admit", "Let in one device that asks to join, or a spreadsheet of them", admit, run_admit});
}

}  // namespace meshtime::cli
