// `meshtime roster keygen` and `install`, which run on a device.
#include <fmt/core.h>

#include "common/base/error.h"
#include "era_check.h"
#include "host/ipc/connection.h"
#include "host/os/files.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"
#include "join_command.h"
#include "output.h"
#include "roster_commands.h"

namespace meshtime::cli {
namespace {

namespace fs = std::filesystem;

int run_keygen(const Arguments& arguments) {
  const fs::path folder = arguments.device();
  const bool next = arguments.has("--next");
  require_access_to_key(folder);
  if (next) read_key(folder / kKeyFile);
  make_folder(folder);
  const fs::path file = folder / (next ? kNextKeyFile : kKeyFile);
  const bool created = !exists(file);
  if (created) next ? write_key(file, generate_key()) : write_first_key(folder, generate_key());
  const std::string key = to_hex(read_key(file).public_key);
  if (arguments.json()) {
    print(Json::object().set("key", key).set("file", file.string()).set("created", created));
  } else {
    fmt::print("{}\n", key);
  }
  return kYes;
}

/// A daemon of an earlier release would not start again from an update that it cannot read.
void require_no_old_daemon(const fs::path& folder) {
  std::optional<ipc::Connection> daemon;
  try {
    const ipc::ReplyBody reply = daemon.emplace(folder).call(ipc::Now{}, 5 * kSecond);
    if (!std::holds_alternative<ipc::Refusal>(reply)) return;
  } catch (const BadInput&) {
    if (!daemon) return;
  } catch (const std::runtime_error&) {
    return;
  }
  throw NotProven(
      "the running daemon refuses this command, as one of an earlier release does: restart it first");
}

int run_install(const Arguments& arguments) {
  const fs::path folder = arguments.device();
  const RosterPtr roster = load_roster(arguments.text("ROSTER"));
  if (arguments.has("--authority"))
    require_authority(*roster, parse_public_key(arguments.text("--authority")));
  if (const auto pinned = pinned_authority(folder)) require_authority(*roster, *pinned);
  if (const auto signer = pinned_signer(folder);
      signer && awaits_roster(folder) && !has_signed(*roster, *signer))
    throw NotProven(
        fmt::format("the key {}, which `meshtime join` was given as --signer, has never signed that roster",
                    to_hex(*signer)));
  require_access_to_key(folder);
  const PublicKey key = read_key(folder / kKeyFile).public_key;
  const auto device = roster->holder(key);
  if (!device)
    throw BadInput(fmt::format("this device's key, {}, is not in that roster: enrol it first", to_hex(key)));
  require_no_old_daemon(folder);
  if (!arguments.has("--era-ahead") && roster->era().number > 0)
    require_no_era_ahead(*roster, folder, RunningDevice::find(folder, *roster).get());
  const bool was_asking = is_asking_to_join(folder);
  update_folder(folder, *roster);
  const std::uint32_t saved = load_roster(folder / kRosterFile)->version();
  const auto daemon = RunningDevice::find(folder, *roster);
  const std::uint32_t running = daemon ? daemon->offer(*roster, roster_format::kFirstVersion) : 0;
  if (arguments.json()) {
    print(Json::object()
              .set("device", *device)
              .set("name", roster->entry(*device).value_or(RosterEntry{}).name)
              .set("authority", to_hex(roster->authority()))
              .set("version", saved)
              .set("daemon_version", daemon ? Json(running) : Json()));
    return kYes;
  }
  fmt::print("This is {}. It holds roster version {} of the authority {}.\n",
             describe_device(*roster, *device), saved, to_hex(roster->authority()));
  print_line(daemon || was_asking ? "Its daemon has it, and passes it on." : "Its daemon is not running.");
  return kYes;
}

}  // namespace

void add_roster_device_commands(Commands& commands) {
  commands.push_back({"roster keygen",
                      "On a device: make its private key, if it has none, and print the public key",
                      {{"--next", Parameter::flag, "The key for a rotation"}},
                      run_keygen});
  commands.push_back(
      {"roster install",
       "On a device: take a roster. A running daemon spreads it to the whole mine",
       {{"ROSTER", Parameter::required, "A copy of the mine's roster file"},
        {"--authority", Parameter::optional, "Refuse a roster that this public key did not sign"},
        {"--era-ahead", Parameter::flag,
         "Take a new era that is dated ahead of the device's time, or if it has none, of its last"}},
       run_install});
}

}  // namespace meshtime::cli
