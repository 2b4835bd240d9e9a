#include "inquiry/names.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "device/roster/format.h"
#include "inquiry/findings.h"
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

Whereabouts::Whereabouts(const Roster& newest, DeviceId device) : newest_(newest) {
  using namespace roster_format;
  for (std::uint32_t version = kFirstVersion + 1; version <= newest.version(); ++version) {
    Reader section(newest.section(version));
    const Update update = read_update(section).or_throw<BadInput>();
    for (Reader in(update.items); update.change == Change::place && !in.rest().empty();) {
      const ByteView item = in.raw(kPlaceItemBytes);
      if (Reader(item).word<DeviceId>() == device)
        placings_.push_back(
            {version, update.effective, update.effective < update.signed_at, read_place(item)});
    }
  }
}

std::string Whereabouts::of(const Entry& entry, const Answer& answer) const {
  const RosterPtr then = named_roster(entry, newest_);
  std::string bound = then ? then->entry(entry.log.device).value_or(RosterEntry{}).place : "";
  std::string place = bound;
  std::optional<TrueTime> made =
      answer.true_interval ? std::optional(answer.true_interval->earliest) : std::nullopt;
  if (!made && answer.interval) made = TrueTime{answer.interval->earliest.ns};
  const auto next = std::ranges::upper_bound(placings_, entry.terms.roster_version, {}, &Placing::version);
  if (bound.empty() && next != placings_.end() && !next->moved) place = next->place;
  for (auto later = next; later != placings_.end(); ++later) {
    if (later->since <= made) place = later->place;
  }
  if (place == bound) return bound;
  return fmt::format("{} (entered later{})", place, bound.empty() ? "" : ", in place of " + bound);
}

std::string Whereabouts::caution(const Entry& entry, const Answer& answer) const {
  const auto moved_since = [&](const Placing& each) {
    return each.moved && each.version > entry.terms.roster_version;
  };
  // One with no time at all may be from after any move.
  const MeshTime latest = answer.interval ? answer.interval->latest : kAllTime.latest;
  const std::string unmoved = of(entry, {});
  if (answer.true_interval || (std::ranges::none_of(placings_, moved_since) && of(entry, answer) == unmoved &&
                               of(entry, {.interval = {{latest, latest}}}) == unmoved))
    return {};
  return "its device was moved, and with no true time it may have been at either place";
}

}  // namespace meshtime::inquiry
