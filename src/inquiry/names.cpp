#include "inquiry/names.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "inquiry/sources.h"
#include "verify/standing.h"

namespace meshtime::inquiry {
namespace {

/// A device that was replaced may have passed its name on, and one's name may be another's number.
std::vector<DeviceId> named(std::string_view name, const Roster& roster) {
  std::vector<DeviceId> devices;
  for (DeviceId device = 0; device < roster.size() && !name.empty(); ++device) {
    if (name == std::to_string(device) || name == roster.entry(device).value_or(RosterEntry{}).name)
      devices.push_back(device);
  }
  return devices;
}

}  // namespace

std::vector<DeviceId> parse_devices(std::string_view text, const Roster& roster) {
  std::vector<DeviceId> devices = named(text, roster);  // A name may hold a comma.
  if (!devices.empty()) return devices;
  for (std::string name : split_text(text, ',')) {
    name.erase(0, name.find_first_not_of(' '));
    name.erase(name.find_last_not_of(' ') + 1);
    const std::vector<DeviceId> found = named(name, roster);
    if (found.empty())
      throw BadInput(fmt::format("no device in the roster has the name or number '{}'", name));
    devices.insert(devices.end(), found.begin(), found.end());
  }
  return devices;
}

std::string place_of(const Entry& entry, std::size_t index, const Roster& newest) {
  const auto place_in = [&](const Roster& roster) {
    return roster.entry(entry.log.device).value_or(RosterEntry{}).place;
  };
  const RosterPtr then = newest.at_version(entry.terms.roster_version);
  std::string bound = then ? place_in(*then) : "";
  std::string place = bound;
  const std::vector<Move> moves = newest.moves(entry.log.device);
  const auto made = earliest_instant(entry.stamps.at(index).answer);
  if (bound.empty() && moves.empty()) place = place_in(newest);
  for (const Move& move : moves) {
    if (move.version > entry.terms.roster_version && move.since <= made) place = move.place;
  }
  if (place == bound) return bound;
  return fmt::format("{} (entered later{})", place, bound.empty() ? "" : ", in place of " + bound);
}

}  // namespace meshtime::inquiry
