#include "inquiry/names.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "device/roster/format.h"
#include "inquiry/findings.h"
#include "inquiry/intake/sources.h"
#include "inquiry/issuers.h"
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

DeviceId issuer_now(const Entry& entry, const Roster& newest) {
  const DeviceId number = entry.log.device;
  for (const KeyTerm& term : newest.keys(number)) {
    const RosterPtr then = term.heir ? named_roster(entry, newest) : nullptr;
    if (then && then->entry(number).value_or(RosterEntry{}).key == term.key)
      return term.heir.value_or(number);
  }
  return number;
}

Whereabouts::Whereabouts(const Roster& newest, DeviceId device) : newest_(newest) {
  using namespace roster_format;
  const std::set<DeviceId> holders = holders_of(device, newest);
  for (std::uint32_t version = kFirstVersion + 1; version <= newest.version(); ++version) {
    Reader section(newest.section(version));
    const Update update = read_update(section).or_throw<BadInput>();
    for (Reader in(update.items); update.change == Change::place && !in.rest().empty();) {
      const ByteView item = in.raw(kPlaceItemBytes);
      if (const auto placed = Reader(item).word<DeviceId>(); holders.contains(placed))
        placings_.push_back(
            {placed, version, update.effective, update.effective < update.signed_at, read_place(item)});
    }
  }
}

std::vector<Whereabouts::Placing> Whereabouts::placings_after(const Entry& entry) const {
  std::vector<Placing> later;
  std::ranges::copy_if(placings_, std::back_inserter(later), [&](const Placing& each) {
    return each.version > entry.terms.roster_version && each.device == issuer_now(entry, newest_);
  });
  return later;
}

std::string Whereabouts::of(const Entry& entry, const Answer& answer) const {
  const RosterPtr then = named_roster(entry, newest_);
  std::string bound = then ? then->entry(entry.log.device).value_or(RosterEntry{}).place : "";
  std::string place = bound;
  std::optional<TrueTime> made =
      answer.true_interval ? std::optional(answer.true_interval->earliest) : std::nullopt;
  if (!made && answer.interval) made = TrueTime{answer.interval->earliest.ns};
  const std::vector<Placing> later = placings_after(entry);
  if (bound.empty() && !later.empty() && !later.front().moved) place = later.front().place;
  for (const Placing& each : later) {
    if (each.since <= made) place = each.place;
  }
  if (place == bound) return bound;
  return fmt::format("{} (entered later{})", place, bound.empty() ? "" : ", in place of " + bound);
}

std::string Whereabouts::caution(const Entry& entry, const Answer& answer) const {
  // One with no time at all may be from after any move.
  const MeshTime latest = answer.interval ? answer.interval->latest : kAllTime.latest;
  const std::string unmoved = of(entry, {});
  if (answer.true_interval ||
      (std::ranges::none_of(placings_after(entry), &Placing::moved) && of(entry, answer) == unmoved &&
       of(entry, {.interval = {{latest, latest}}}) == unmoved))
    return {};
  return "its device was moved, and with no true time it may have been at either place";
}

}  // namespace meshtime::inquiry
