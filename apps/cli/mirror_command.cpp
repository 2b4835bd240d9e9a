// The command that keeps one archive of the whole mine, from its running gateways.
#include <fmt/core.h>
#include <sys/stat.h>

#include <csignal>
#include <set>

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

namespace fs = std::filesystem;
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

uid_t owner_of(const fs::path& path) {
  struct stat found {};
  return stat(path.c_str(), &found) == 0 ? found.st_uid : static_cast<uid_t>(-1);
}

/// Absent unless the folder has a roster that lists the key.
std::optional<PublicKey> authority_in(const fs::path& folder, const PublicKey& key) try {
  const RosterPtr roster = load_roster(folder / kRosterFile);
  return roster->holder(key) ? std::optional(roster->authority()) : std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

/// The mine that the key is for, by this host's own files. Anybody can list a public key in a roster, so
/// whoever answers at an address proves nothing.
PublicKey authority_at_hand(const Arguments& arguments) {
  const fs::path file = absolute(given_key_file(arguments)).lexically_normal();
  const fs::path folder = file.parent_path();
  if (const auto pinned = pinned_authority(folder)) return *pinned;
  if (exists(folder / kRosterFile)) return load_roster(folder / kRosterFile)->authority();
  const PublicKey key = read_key(file).public_key;
  if (const auto of_this_host = authority_in(arguments.device(), key)) return *of_this_host;
  std::set<PublicKey> beside;
  std::error_code unlisted;
  for (const fs::path& other : fs::directory_iterator(folder.parent_path(), unlisted)) {
    const auto its = owner_of(other) == owner_of(file) ? authority_in(other, key) : std::nullopt;
    if (its) beside.insert(*its);
  }
  if (beside.size() != 1)
    throw BadInput("nothing says which mine this key is for: give --roster or --authority the first time");
  return *beside.begin();
}

/// A key's folder remembers its mine, as a device's does. Any other folder may have the keys of several.
void remember_authority(const fs::path& key_file, const Roster& roster) try {
  const fs::path folder = absolute(key_file).parent_path();
  if (key_file.filename() == kKeyFile && !pinned_authority(folder)) pin_authority(folder, roster.authority());
} catch (const BadInput&) {  // NOLINT(bugprone-empty-catch): it may be read-only.
}

/// False if it is stopped first.
bool prepare_archive(const Arguments& arguments, const mirror::Plan& plan) {
  const bool exists = inquiry::Archive::exists(plan.archive);
  RosterPtr roster = exists ? open_archive(arguments, "ARCHIVE").roster() : given_roster(arguments);
  const auto known =
      roster || arguments.has("--authority") ? std::nullopt : std::optional(authority_at_hand(arguments));
  if (!roster) roster = first_roster(plan);
  if (!roster) return false;
  check_authority(arguments, *roster);
  if (known) require_authority(*roster, *known);
  if (const auto pinned = exists ? std::nullopt : pinned_authority(absolute(plan.key_file).parent_path()))
    require_authority(*roster, *pinned);
  (void)given_collector(arguments, *roster);
  remember_authority(plan.key_file, *roster);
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
