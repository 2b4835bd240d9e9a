#include "newest_roster.h"

#include <fmt/format.h>

#include <set>
#include <thread>

#include "common/base/error.h"
#include "device/roster/signed_roster.h"
#include "host/monitor/ask_mine.h"
#include "host/os/host_clock.h"
#include "host/provision/folder.h"
#include "output.h"
#include "running_device.h"

namespace meshtime::cli {
namespace {

constexpr Nanos kPatience = 30 * kSecond;

/// Absent if the folder has no roster of this mine that can be read.
std::optional<std::uint32_t> version_saved_in(const std::filesystem::path& folder, const Roster& roster) try {
  const RosterPtr saved = roster_or_its_copy(folder);
  return saved->authority() == roster.authority() ? std::optional(saved->version()) : std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

std::vector<DeviceId> gateways_of(const Roster& roster, const std::set<DeviceId>& excepted) {
  std::vector<DeviceId> gateways;
  for (DeviceId device = 0; const auto entry = roster.entry(device); ++device) {
    if (entry->gateway && !entry->revoked && !excepted.contains(device)) gateways.push_back(device);
  }
  return gateways;
}

bool is_ahead(const monitor::DeviceView& view, const Roster& roster) {
  return view.heard && view.heard->health.roster_version > roster.version();
}

/// Adds the devices whose reports are no older than `span`, and returns the names of those still to report.
std::vector<std::string> hear(const monitor::MineView& mine, const Roster& roster, Nanos span,
                              std::set<DeviceId>& settled) {
  std::vector<std::string> ahead;
  std::vector<std::string> awaited;
  for (const monitor::DeviceView& view : mine.devices) {
    if (settled.contains(view.device)) continue;
    if (is_ahead(view, roster)) {
      ahead.push_back(view.name);
    } else if (view.heard && view.heard->news_age() <= span) {
      settled.insert(view.device);
    } else {
      awaited.push_back(view.name);
    }
  }
  if (ahead.empty()) return awaited;
  throw NotProven(fmt::format(
      "these devices say that they hold a newer roster: {}. Recover from a copy of theirs; or, if that is "
      "false or they are gone for good, name each with --except",
      fmt::join(ahead, ", ")));
}

/// A device reports only to its nearest gateway.
std::string advice_on_gateways(const monitor::MineView& mine, const Roster& roster) {
  if (mine.gateways_out_of_touch.empty()) return "";
  return fmt::format(
      ". They may be reporting to a gateway that is out of touch ({}): check its cable, and `listen` and "
      "`peers` "
      "in `[gateway]`. Or run `meshtime mine` there, and except those that report to it with roster {}",
      fmt::join(mine.gateways_out_of_touch, ", "), roster.version());
}

/// False if the device is no gateway. An earlier report shows nothing, as an update may have come since.
bool await_reports(const Roster& roster, const std::filesystem::path& folder, std::set<DeviceId> settled,
                   Nanos timeout) {
  const HostTime began = host_now();
  for (bool told = false;; std::this_thread::sleep_for(std::chrono::seconds(1))) {
    const Nanos waited = host_now() - began;
    const auto mine = monitor::ask_mine(folder, monitor::kDefaultWithin, kPatience);
    if (!mine) return false;
    const std::vector<std::string> awaited = hear(*mine, roster, waited, settled);
    if (awaited.empty()) return true;
    if (!std::exchange(told, true))
      warn("waiting for every device to say which roster it holds: about a minute");
    if (waited < timeout) continue;
    throw NotProven(fmt::format(
        "nothing is signed, as these devices have not reported, and may hold a newer roster: {}. Bring them "
        "back in touch, or give a longer --timeout-s. Name with --except any that is gone for good, or that "
        "you know was given no later roster{}",
        fmt::join(awaited, ", "), advice_on_gateways(*mine, roster)));
  }
}

}  // namespace

void require_newest(const Roster& roster, const std::filesystem::path& folder,
                    std::span<const DeviceId> excepted, Nanos timeout) {
  if (RunningDevice::is_closed_to_user(folder)) {
    throw BadInput(
        fmt::format("this user may not ask the device in {} whether the roster is the newest: use sudo",
                    folder.string()));
  }
  const auto running = RunningDevice::find(folder, roster);
  if (running) running->require_follower_of(roster);
  if (version_saved_in(folder, roster) > roster.version())
    throw NotProven(fmt::format("{} holds a newer roster: recover from a copy of that", folder.string()));
  const std::set<DeviceId> left_out(excepted.begin(), excepted.end());
  if (running && await_reports(roster, folder, left_out, timeout)) return;
  if (const std::vector<DeviceId> gateways = gateways_of(roster, left_out); running && !gateways.empty()) {
    throw NotProven(
        fmt::format("only a gateway hears which roster every device holds, so run this on one: {}. Name with "
                    "--except any that is gone for good",
                    describe_devices(roster, gateways)));
  }
  warn(
      "nothing here shows which roster the mine's devices hold. If any has a newer one, do not install this");
}

void require_none_ahead(const Roster& roster, const std::filesystem::path& folder,
                        std::span<const DeviceId> leaving) {
  if (!ipc::is_after_0_3(folder, kPatience)) return;
  const auto mine = monitor::ask_mine(folder, monitor::kDefaultWithin, kPatience);
  // The cure of a fork signs on one side, which may be the shorter.
  if (!mine || mine->has("forked_roster")) return;
  std::vector<std::string> ahead;
  for (const monitor::DeviceView& view : mine->devices) {
    if (is_ahead(view, roster) && std::ranges::count(leaving, view.device) == 0) ahead.push_back(view.name);
  }
  if (ahead.empty()) return;
  const std::string problem = fmt::format(
      "these devices say that they hold a newer roster than the authority's folder: {}. If so, this gives "
      "the "
      "mine two histories, unless you first copy their roster into that folder",
      fmt::join(ahead, ", "));
  if (std::ssize(ahead) <= roster.rules().tolerated_faults) return warn(problem);
  throw NotProven(problem +
                  ". If not, or if they are gone for good, revoke them, or run this away from the gateways");
}

}  // namespace meshtime::cli
