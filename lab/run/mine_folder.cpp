#include "lab/run/mine_folder.h"
#include "lab/check/table_writer.h"

#include <fmt/core.h>

#include <chrono>
#include <fstream>
#include <thread>

#include "common/base/error.h"
#include "host/ipc/connection.h"
#include "host/os/files.h"
#include "host/os/folder.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"
#include "host/store/store.h"
#include "lab/device/cable.h"
#include "lab/run/logbook.h"
#include "lab/world/cast.h"

namespace meshtime::lab::processes {
namespace {

namespace fs = std::filesystem;

constexpr const char* kOldDisks = "old-disks";
constexpr const char* kAuthorityFile = "authority.key";
constexpr const char* kCollectorFile = "collector.key";
constexpr const char* kClockFile = "clock";
constexpr Nanos kStartPatience = 10 * kSecond;

bool locked(const fs::path& folder) {
  try {
    lock_folder(folder, Hold::shared);
    return false;
  } catch (const BadInput&) {
    return fs::is_directory(folder);
  }
}

bool held_by_a_lab(const fs::path& folder) {
  return fs::exists(folder / kLogbookFile) && locked(folder / kDevicesFolder);
}

/// Polls for up to `kStartPatience`.
bool comes_true(const std::function<bool()>& condition) {
  const HostTime deadline = host_now() + kStartPatience;
  while (!condition()) {
    if (host_now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  return true;
}

bool answers(const fs::path& device_folder) {
  try {
    ipc::Connection(device_folder).call(ipc::Now{}, kSecond);
    return true;
  } catch (const ipc::Unreachable&) {
    return false;
  }
}

}  // namespace

MineFolder::MineFolder(const fs::path& path) : path_(fs::absolute(path)) {
  if (held_by_a_lab(path_)) throw BadInput("another lab is running in " + path.string());
  std::error_code error;
  fs::create_directories(path_ / kDevicesFolder, error);
  if (error) throw BadInput("cannot make the folder " + path.string() + ": " + error.message());
  lock_ = lock_folder(path_ / kDevicesFolder, Hold::exclusive);
}

fs::path MineFolder::of(DeviceNumber device) const { return path_ / kDevicesFolder / std::to_string(device); }

fs::path MineFolder::old_disk(DeviceNumber device, std::uint32_t kill) const {
  return path_ / kOldDisks / fmt::format("{}-{}", device, kill);
}

void MineFolder::clear() const {
  const bool occupied = !fs::is_empty(path_ / kDevicesFolder) || fs::exists(path_ / kRosterFile) ||
                        fs::exists(path_ / kAuthorityFile) || fs::exists(path_ / kOldDisks) ||
                        fs::exists(path_ / kClockFile) || fs::exists(path_ / kArchiveFolder);
  if (occupied && !fs::exists(path_ / kLogbookFile)) {
    throw BadInput(path_.string() +
                   " holds devices or a roster that the lab did not make: use another folder");
  }
  for (const auto& device : fs::directory_iterator(path_ / kDevicesFolder)) fs::remove_all(device);
  for (const char* name : {kOldDisks, kRosterFile, kAuthorityFile, kCollectorFile, kArchiveFolder})
    fs::remove_all(path_ / name);
  // A run that is stopped writes no report, and must not seem to have written the last one.
  if (occupied) {
    for (const char* name : {"report.json", "report.html"}) fs::remove(path_ / name);
  }
}

void MineFolder::provision(const Scenario& scenario, std::span<const DeviceNumber> devices) const {
  const Cast cast(scenario);
  const Scheme& scheme = ed25519();
  const fs::path roster = path_ / kRosterFile;
  fs::remove(path_ / kClockFile);
  if (!fs::exists(path_ / kAuthorityFile)) write_key(path_ / kAuthorityFile, cast.authority(scheme));
  if (scenario.mirrored && !fs::exists(path_ / kCollectorFile))
    write_key(path_ / kCollectorFile, cast.collector(scheme));
  if (!fs::exists(roster)) {
    save_roster(roster, *cast.roster(scheme));
  }
  for (const DeviceNumber device : devices) {
    const fs::path folder = of(device);
    fs::create_directory(folder);
    await_stopped(folder);
    for (const char* stale : {kStartFile, kPidFile}) fs::remove(folder / stale);
    // A link, so that every process maps the same pages.
    if (!fs::exists(folder / kRosterFile)) fs::create_hard_link(roster, folder / kRosterFile);
    if (!fs::exists(folder / kKeyFile)) write_first_key(folder, cast.key_of(device, scheme));
  }
  sync_folder(path_ / kDevicesFolder);
}

void MineFolder::publish_clock(HostTime origin, double speed) const {
  const std::string line = fmt::format(R"({{"version":1,"start_ns":"{}","origin_ns":"{}","speed":{}}})",
                                       kStart.ns, origin.ns, speed);
  // It is of no use after a power cut, and a sync would leave it stale for longer.
  const fs::path draft = path_ / "clock.new";
  check::write_file(draft, line + "\n");
  fs::rename(draft, path_ / kClockFile);
}

void MineFolder::keep_old_disk(DeviceNumber device, std::uint32_t kill) const {
  const fs::path copy = old_disk(device, kill);
  if (!fs::create_directories(copy)) return;
  for (const fs::path& name : files_of_store(kStoreFile)) {
    if (fs::exists(of(device) / name)) fs::copy_file(of(device) / name, copy / name);
  }
}

void MineFolder::strike(DeviceNumber device, std::uint32_t kill, const Happening& event) const {
  const fs::path copy = old_disk(device, kill);
  if (event.to == kForever) {
    fs::remove_all(of(device));
  } else if (event.disk == DiskFate::empty || (event.disk == DiskFate::old && fs::exists(copy))) {
    for (const fs::path& name : files_of_store(kStoreFile)) {
      fs::remove(of(device) / name);
      if (fs::exists(copy / name) && fs::exists(of(device))) fs::rename(copy / name, of(device) / name);
    }
  }
  fs::remove_all(copy);
}

void await_stopped(const fs::path& device_folder) {
  if (comes_true([&] { return !locked(device_folder); })) return;
  throw BadInput(device_folder.string() + " is in use by a daemon: stop the mine first");
}

void start_again(const fs::path& device_folder) {
  if (answers(device_folder)) return;
  if (!held_by_a_lab(fs::canonical(device_folder).parent_path().parent_path())) {
    throw BadInput("no lab is running the mine of " + device_folder.string() + ": start it with `up`");
  }
  const fs::path request = device_folder / kStartFile;
  if (!std::ofstream(request)) throw BadInput("cannot write " + request.string());
  const bool started = comes_true([&] { return answers(device_folder); });
  fs::remove(request);
  if (started) return;
  throw NotProven("the device did not start: it is frozen, an event of the scenario holds it off, or " +
                  (device_folder / kLogFile).string() + " says why");
}

}  // namespace meshtime::lab::processes
