// `meshtime roster keygen` and `install`, which run on a device.
#include <fmt/core.h>

#include "common/base/error.h"
#include "host/ipc/connection.h"
#include "host/os/files.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"
#include "output.h"
#include "roster_commands.h"

namespace meshtime::cli {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kDaemonPatience = 10 * kSecond;
constexpr std::size_t kOfferBytes = std::size_t{64} << 10U;

int run_keygen(const Arguments& arguments) {
  const fs::path folder = arguments.device();
  const bool next = arguments.has("--next");
  if (next) read_key(folder / kKeyFile);
  make_folder(folder);
  const fs::path file = folder / (next ? kNextKeyFile : kKeyFile);
  const bool created = !exists(file);
  if (created) write_key(file, generate_key());
  const std::string key = to_hex(read_key(file).public_key);
  if (arguments.json()) {
    print(Json::object().set("key", key).set("file", file.string()).set("created", created));
  } else {
    fmt::print("{}\n", key);
  }
  return kYes;
}

/// The version that the folder's daemon holds afterwards. Absent if none runs.
std::optional<std::uint32_t> offer_to_daemon(const fs::path& folder, const Roster& roster) {
  std::optional<ipc::Connection> daemon;
  try {
    daemon.emplace(folder);
  } catch (const ipc::Unreachable&) {
    return std::nullopt;
  }
  // The first offer is empty, and only learns where the daemon is.
  for (Writer updates;;) {
    const ipc::ReplyBody reply = daemon->call(ipc::OfferRoster{updates.take()}, kDaemonPatience);
    if (const auto* refusal = std::get_if<ipc::Refusal>(&reply))
      throw NotProven("the daemon refused: " + refusal->reason);
    const std::uint32_t held = std::get<ipc::RosterTaken>(reply).version;
    if (held >= roster.version()) return held;
    updates = {};
    for (std::uint32_t version = held + 1; version <= roster.version() && updates.view().size() < kOfferBytes;
         ++version) {
      updates.raw(roster.section(version));
    }
  }
}

int run_install(const Arguments& arguments) {
  const fs::path folder = arguments.device();
  const RosterPtr roster = load_roster(arguments.text("ROSTER"));
  if (arguments.has("--authority"))
    require_authority(*roster, parse_public_key(arguments.text("--authority")));
  const PublicKey key = read_key(folder / kKeyFile).public_key;
  const auto device = find_device(*roster, key);
  if (!device)
    throw BadInput(fmt::format("this device's key, {}, is not in that roster: enrol it first", to_hex(key)));
  update_folder(folder, *roster);
  const std::uint32_t saved = load_roster(folder / kRosterFile)->version();
  const std::optional<std::uint32_t> running = offer_to_daemon(folder, *roster);
  if (arguments.json()) {
    print(Json::object()
              .set("device", *device)
              .set("authority", to_hex(roster->authority()))
              .set("version", saved)
              .set("daemon_version", running));
    return kYes;
  }
  fmt::print("Device {} holds roster version {} of the authority {}.\n", *device, saved,
             to_hex(roster->authority()));
  fmt::print("{}\n", running ? "Its daemon has it, and passes it on." : "Its daemon is not running.");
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
        {"--authority", Parameter::optional, "Refuse a roster that this public key did not sign"}},
       run_install});
}

}  // namespace meshtime::cli
