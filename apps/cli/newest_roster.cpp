#include "newest_roster.h"

#include <fmt/format.h>

#include "common/base/error.h"
#include "device/roster/signed_roster.h"
#include "host/monitor/ask_mine.h"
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

bool is_ahead(const monitor::DeviceView& view, const Roster& roster) {
  return view.heard && view.heard->health.roster_version > roster.version();
}

}  // namespace

void require_newest(const Roster& roster, const std::filesystem::path& folder) {
  if (RunningDevice::is_closed_to_user(folder)) {
    throw BadInput(
        fmt::format("this user may not ask the device in {} whether the roster is the newest: use sudo",
                    folder.string()));
  }
  const auto running = RunningDevice::find(folder, roster);
  if (running) running->require_follower_of(roster);
  if (version_saved_in(folder, roster) > roster.version())
    throw NotProven(fmt::format("{} holds a newer roster: recover from a copy of that", folder.string()));
  if (running) require_none_ahead(roster, folder);
}

void require_none_ahead(const Roster& roster, const std::filesystem::path& folder,
                        std::span<const DeviceId> leaving) {
  ipc::Connection daemon(folder);
  const auto seen = monitor::ask_mine(daemon, folder, kPatience);
  const auto mine = seen ? std::optional(seen->judge(monitor::kDefaultWithin)) : std::nullopt;
  // Once it has forked, one merge takes in whatever else is signed.
  if (!mine || mine->has("forked_roster")) return;
  std::vector<std::string> ahead;
  for (const monitor::DeviceView& view : mine->devices) {
    if (is_ahead(view, roster) && std::ranges::count(leaving, view.device) == 0) ahead.push_back(view.name);
  }
  if (ahead.empty()) return;
  const std::string problem = fmt::format(
      "these devices say that they hold a newer roster than the authority's folder: {}. If so, this gives "
      "the "
      "mine two histories, unless you first take theirs with `meshtime roster merge`",
      fmt::join(ahead, ", "));
  if (std::ssize(ahead) <= roster.rules().tolerated_faults) return warn(problem);
  throw NotProven(problem +
                  ". If not, or if they are gone for good, retire them, or run this away from the gateways");
}

}  // namespace meshtime::cli
