// The command that keeps one archive of the whole mine, from its running gateways.
#include <fmt/core.h>

#include <csignal>

#include "common/base/error.h"
#include "common/base/text.h"
#include "device/roster/signed_roster.h"
#include "exhibits.h"
#include "host/os/address_list.h"
#include "host/os/host_clock.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"
#include "mirror/mirror.h"
#include "output.h"

namespace meshtime::cli {
namespace {

using mirror::Standing;

/// A change is told once it has lasted this long.
constexpr Nanos kSettled = kSecond;

volatile std::sig_atomic_t stopping = 0;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

Json to_json(const Standing& standing) {
  Json lacking = Json::array();
  for (const auto& [gateway, why] : standing.lacking) {
    lacking.push(Json::object()
                     .set("device", gateway)
                     .set("name", standing.roster->entry(gateway).value_or(RosterEntry{}).name)
                     .set("why", why));
  }
  Json remarks = Json::array();
  for (const std::string& remark : standing.remarks) remarks.push(remark);
  return Json::object()
      .set("gateways", standing.read.size() + standing.lacking.size())
      .set("read", standing.read.size())
      .set("lacking", lacking)
      .set("remarks", remarks)
      .set("new_records", standing.records)
      .set("set_aside", standing.set_aside)
      .set("authority", to_hex(standing.roster->authority()));
}

void show(const Standing& standing, bool json) {
  if (json) return print(to_json(standing));
  print_row("Gateways", fmt::format("{} of {} read to the end", standing.read.size(),
                                    standing.read.size() + standing.lacking.size()));
  for (const auto& [gateway, why] : standing.lacking)
    print_row("Lacking", fmt::format("{}: {}", describe_device(*standing.roster, gateway), why));
  for (const std::string& remark : standing.remarks) print_row("Remark", remark);
  print_row("New", fmt::format("{} records", standing.records));
  if (standing.set_aside > 0)
    print_row("Set aside", fmt::format("{} damaged or forged; see `meshtime audit`", standing.set_aside));
  print_row("Authority", fmt::format("{}, roster version {}", to_hex(standing.roster->authority()),
                                     standing.roster->version()));
}

/// Null if it is stopped first.
RosterPtr first_roster(const mirror::Plan& plan) {
  if (plan.seeds.empty()) throw BadInput("a new mirror needs the address of a --gateway");
  const KeyPair key = read_key(plan.key_file);
  for (std::string told; stopping == 0; std::this_thread::sleep_for(std::chrono::seconds(1))) {
    try {
      return mirror::ask_for_roster(plan.seeds, key);
    } catch (const std::runtime_error& error) {
      if (!plan.follows) throw;
      if (std::exchange(told, error.what()) != error.what()) warn(told);
    }
  }
  return nullptr;
}

/// That of this host's device, if its roster has the key.
std::optional<PublicKey> authority_at_hand(const Arguments& arguments) try {
  const RosterPtr roster = load_roster(std::filesystem::path(arguments.device()) / kRosterFile);
  return roster->holder(read_key(given_key_file(arguments)).public_key) ? std::optional(roster->authority())
                                                                        : std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

/// A key's folder remembers its mine, as a device's does. So only a key that has never learnt of any takes
/// the word of whoever answers.
void hold_to_pinned_authority(const Arguments& arguments, const Roster& roster, bool is_hearsay) {
  const std::filesystem::path folder = absolute(given_key_file(arguments)).parent_path();
  std::optional<PublicKey> known = pinned_authority(folder);
  if (!known && is_hearsay && exists(folder / kRosterFile))
    known = load_roster(folder / kRosterFile)->authority();
  if (known && is_hearsay) require_authority(roster, *known);
  if (known) return;
  if (const auto at_hand = is_hearsay ? authority_at_hand(arguments) : std::nullopt) {
    require_authority(roster, *at_hand);
  } else if (is_hearsay) {
    warn(
        fmt::format("nothing says which mine this key is for, so it is taken to be that of the authority {}. "
                    "Give --authority to check that",
                    to_hex(roster.authority())));
  }
  try {
    // Any other folder may have the keys of several mines.
    if (given_key_file(arguments).filename() == kKeyFile) pin_authority(folder, roster.authority());
  } catch (const BadInput&) {  // NOLINT(bugprone-empty-catch): it may be read-only.
  }
}

/// False if it is stopped first.
bool prepare_archive(const Arguments& arguments, const mirror::Plan& plan) {
  const bool exists = inquiry::Archive::exists(plan.archive);
  RosterPtr roster = exists ? open_archive(arguments, "ARCHIVE").roster() : given_roster(arguments);
  const bool is_hearsay = !roster && !arguments.has("--authority");
  if (!roster) roster = first_roster(plan);
  if (!roster) return false;
  check_authority(arguments, *roster);
  (void)given_collector(arguments, *roster);
  hold_to_pinned_authority(arguments, *roster, is_hearsay);
  exists ? inquiry::Archive(plan.archive).keep_roster(roster)
         : inquiry::Archive::create(plan.archive, *roster);
  return true;
}

int run_mirror(const Arguments& arguments) {
  mirror::Plan plan{arguments.text("ARCHIVE"), {},
                    given_key_file(arguments), jobs_of(arguments),
                    arguments.has("--follow"), arguments.has("--relieve")};
  for (const std::string& address : arguments.list("--gateway"))
    plan.seeds.push_back(Address::parse(address, kGatewayPort));
  (void)std::signal(SIGPIPE, SIG_IGN);
  for (const int signal : {SIGINT, SIGTERM}) (void)std::signal(signal, [](int) { stopping = 1; });
  if (!prepare_archive(arguments, plan)) return kNo;

  const auto gist = [](const Standing& each) {
    return std::tuple(each.lacking, each.remarks, each.set_aside, each.read);
  };
  decltype(gist({})) shown;
  HostTime same_until = host_now();
  const Standing last = mirror::run(plan, [&](const Standing& standing) {
    if (gist(standing) != shown && plan.follows && host_now() > same_until + kSettled) {
      shown = gist(standing);
      show(standing, arguments.json());
      (void)std::fflush(stdout);
    }
    if (gist(standing) == shown) same_until = host_now();
    return stopping == 0;
  });
  show(last, arguments.json());
  return plan.follows || (last.lacking.empty() && !last.read.empty() && last.set_aside == 0) ? kYes : kNo;
}

}  // namespace

void add_mirror_command(Commands& commands) {
  commands.push_back(
      {"mirror",
       "Keep one archive of the whole mine, over the network, from its running gateways; safe to stop and "
       "run again",
       with_trust(
           {{"ARCHIVE", Parameter::required, "The archive's folder, which is made if need be"},
            {"--gateway", Parameter::words, "The address of a gateway. One is enough to find the rest"},
            {"--key", Parameter::required, "A collector's private key"},
            {"--follow", Parameter::flag, "Go on until stopped, and tell of each gateway that comes or goes"},
            // It bounds the gateways' disks. Off, as this archive becomes the last copy of what is older. Use
            // it once this archive is backed up. See journal/archive/retention.md.
            {"--relieve", Parameter::flag,
             "Let gateways give up what is older than their keep_days, once it is read back from this "
             "archive"},
            jobs_parameter()}),
       run_mirror});
}

}  // namespace meshtime::cli
