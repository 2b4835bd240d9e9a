// `meshtime join`, which prepares a new device's folder. Its daemon then does the asking.
#include "join_command.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "command.h"
#include "common/base/error.h"
#include "common/base/text.h"
#include "device/roster/signed_roster.h"
#include "host/ipc/connection.h"
#include "host/os/files.h"
#include "host/os/folder.h"
#include "host/os/host_clock.h"
#include "host/provision/fingerprint.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"
#include "output.h"

namespace meshtime::cli {
namespace {

namespace fs = std::filesystem;

struct JoinState {
  std::string word;
  std::string sentence;
};

/// Makes the key and pins the authority, unless that was done before. A refusal changes nothing.
void prepare(const fs::path& folder, const PublicKey& authority, const std::optional<PublicKey>& signer) {
  if (exists(folder / kRosterFile) || exists(folder / kRosterCopyFile)) {
    const RosterPtr roster = roster_or_its_copy(folder);
    if (const PublicKey held = roster->authority(); held != authority) {
      throw BadInput(
          fmt::format("this device belongs to the mine of {}. To move it to another, collect its "
                      "records and empty its whole folder",
                      to_hex(held)));
    }
    if (signer && !has_signed(*roster, *signer))
      warn(
          "this device already has a roster, which that signer has never signed: it is behind, or a replaced "
          "key's");
    return;
  }
  make_folder(folder);
  const auto lock = lock_file(folder / kRosterLockFile);
  if (!exists(folder / kKeyFile)) write_first_key(folder, generate_key());
  if (read_key(folder / kKeyFile).public_key == authority)
    throw BadInput(
        "that is this device's own key: give the authority's, which `meshtime roster show` prints");
  pin_authority(folder, authority, signer);
}

/// False unless the folder is that of the packaged service.
bool start_service(const fs::path& folder) {
  std::error_code missing;
  if (!equivalent(folder, "/var/lib/meshtime", missing) || !fs::exists("/run/systemd/system")) return false;
  std::array<std::string, 5> words{"systemctl", "enable", "--quiet", "--now", "meshtimed.service"};
  std::array<char*, words.size() + 1> argv{};
  std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });
  pid_t child = 0;
  int status = 1;
  if (posix_spawnp(&child, argv[0], nullptr, nullptr, argv.data(), environ) == 0) waitpid(child, &status, 0);
  if (status != 0)
    throw NotProven("the service did not start: `sudo -u meshtime meshtimed --check` says why");
  // systemctl syncs nothing, and the installer may switch the unit off as soon as this returns.
  for (const fs::path& path : {fs::path("/etc/systemd/system"), fs::path("/etc/meshtime"), folder}) {
    const Descriptor held(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (held && syncfs(held.get()) != 0) throw_errno("cannot save " + path.string());
  }
  return true;
}

std::optional<JoinState> ask_newcomer(const fs::path& folder) try {
  const Descriptor daemon = connect_local(folder / ipc::kJoiningSocketFile, SOCK_STREAM);
  pollfd reply{.fd = daemon.get(), .events = POLLIN};
  poll(&reply, 1, 5'000);
  std::string line(4'096, '\0');
  line.resize(
      static_cast<std::size_t>(std::max<ssize_t>(recv(daemon.get(), line.data(), line.size(), 0), 0)));
  const std::size_t space = line.find(' ');
  if (space == std::string::npos) return std::nullopt;
  return JoinState{line.substr(0, space), line.substr(space + 1)};
} catch (const std::system_error&) {
  return std::nullopt;
}

JoinState state_in(const fs::path& folder) {
  if (awaits_roster(folder)) {
    return ask_newcomer(folder).value_or(JoinState{
        "stopped", "Its daemon is not running. Once you start meshtimed, that asks the neighbours."});
  }
  const DeviceFiles files = load_device(folder);
  const std::string who = describe_device(*files.roster, files.device);
  try {
    const ipc::Connection daemon(folder);
    return {"joined", fmt::format("It has joined as {}, and is running.", who)};
  } catch (const ipc::Unreachable&) {
    return {"stopped", fmt::format("It has joined as {}, but its daemon is not running.", who)};
  }
}

int run_join(const Arguments& arguments) {
  const fs::path folder = arguments.device();
  const bool to_the_end = arguments.has("--wait");
  const HostTime deadline = host_now() + arguments.seconds("--timeout-s");
  require_access_to_key(folder);
  if (arguments.has("--authority")) {
    prepare(folder, parse_public_key(arguments.text("--authority")),
            arguments.has("--signer") ? std::optional(parse_public_key(arguments.text("--signer")))
                                      : std::nullopt);
  } else if (arguments.has("--signer") || (!pinned_authority(folder) && !exists(folder / kRosterFile))) {
    throw BadInput("give the mine's --authority, which `meshtime roster show` prints");
  }
  const PublicKey key = read_key(folder / kKeyFile).public_key;
  if (!arguments.json()) {
    print_row("Fingerprint", fingerprint_of(key));
    print_row("Key", to_hex(key));
  }
  bool expected = start_service(folder) || to_the_end;
  JoinState state;
  bool done = false;
  for (std::string told;; std::this_thread::sleep_for(std::chrono::milliseconds(200))) {
    state = state_in(folder);
    const bool stopped = state.word == "stopped";
    expected = expected || !stopped;
    done = state.word == "joined" || !expected || (!to_the_end && state.word == "asked");
    const bool ends = done || host_now() >= deadline;
    if (!arguments.json() && (!stopped || ends) && std::exchange(told, state.sentence) != state.sentence)
      print_line(state.sentence);
    (void)std::fflush(stdout);
    if (ends) break;
  }
  if (arguments.json()) {
    print(Json::object()
              .set("fingerprint", fingerprint_of(key))
              .set("key", to_hex(key))
              .set("state", state.word)
              .set("detail", state.sentence));
  }
  return done ? kYes : kNo;
}

}  // namespace

void require_access_to_key(const fs::path& folder) {
  if (eaccess((folder / kKeyFile).c_str(), R_OK) != 0 && errno == EACCES)
    throw BadInput(fmt::format("this user may not read the key in {}: use sudo", folder.string()));
}

bool is_asking_to_join(const fs::path& folder) { return awaits_roster(folder) && ask_newcomer(folder); }

void add_join_command(Commands& commands) {
  commands.push_back(
      {"join",
       "On a new device: make its key, show its fingerprint, and ask its neighbours to let it in",
       {{"--authority", Parameter::optional,
         "The public key that `roster init` printed. Leave it out to see how far the device has come"},
        {"--signer", Parameter::optional,
         "After `roster recover`, the key that signs now. The key that it replaced then cannot admit the "
         "device"},
        {"--wait", Parameter::flag, "Stay until it has been admitted and runs, not only until it has asked"},
        {"--timeout-s", Parameter::optional, "Exit 1 after this long. The daemon goes on asking", "300"}},
       run_join});
}

}  // namespace meshtime::cli
