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

using Names = std::multimap<std::string, DeviceId, std::less<>>;

/// Every name that a device has had, and its number. A name may have passed on, or be another's number.
Names names_in(const Roster& newest) {
  std::set<std::pair<std::string, DeviceId>> names;
  for_each_version(newest, roster_format::Change::rename, [&](const Roster& version, const auto&) {
    for (DeviceId device = 0; device < version.size(); ++device)
      names.insert(
          {{std::to_string(device), device}, {version.entry(device).value_or(RosterEntry{}).name, device}});
  });
  std::erase_if(names, [](const auto& each) { return each.first.empty(); });
  return {names.begin(), names.end()};
}

std::vector<DeviceId> named(std::string_view name, const Names& names) {
  std::vector<DeviceId> devices;
  for (auto [each, end] = names.equal_range(name); each != end; ++each) devices.push_back(each->second);
  return devices;
}

std::string marked(const std::string& text, const std::string& bound) {
  if (text == bound) return bound;
  return fmt::format("{} (entered later{})", text, bound.empty() ? "" : ", in place of " + bound);
}

roster_format::Update update_of(const Roster& newest, std::uint32_t version) {
  Reader section(newest.section(version));
  return roster_format::read_update(section).or_throw<BadInput>();
}

/// `roster move` enters a site, and then a place.
bool changes_site(const Roster& newest, std::uint32_t version, DeviceId device) {
  if (version <= roster_format::kFirstVersion ||
      update_of(newest, version).change != roster_format::Change::site)
    return false;
  return newest.at_version(version)->site(device) != newest.at_version(version - 1)->site(device);
}

}  // namespace

void for_each_version(const Roster& newest, roster_format::Change change, const VersionVisitor& visit) {
  for (std::uint32_t version = roster_format::kFirstVersion + 1; version <= newest.version(); ++version) {
    const roster_format::Update update = update_of(newest, version);
    if (const RosterPtr before = update.change == change ? newest.at_version(version - 1) : nullptr)
      visit(*before, update);
  }
  visit(newest, std::nullopt);
}

std::vector<DeviceId> parse_devices(std::string_view text, const Roster& roster) {
  const Names names = names_in(roster);
  std::vector<DeviceId> devices = named(text, names);  // A name may hold a comma.
  if (!devices.empty()) return devices;
  for (std::string name : split_text(text, ',')) {
    name.erase(0, name.find_first_not_of(' '));
    name.erase(name.find_last_not_of(' ') + 1);
    const std::vector<DeviceId> found = named(name, names);
    if (found.empty())
      throw BadInput(fmt::format("no device in the roster has the name or number '{}'", name));
    devices.insert(devices.end(), found.begin(), found.end());
  }
  return devices;
}

DeviceId number_now(DeviceId number, const Roster& then, const Roster& newest) {
  for (const KeyTerm& term : newest.keys(number)) {
    if (term.heir && then.entry(number).value_or(RosterEntry{}).key == term.key) return *term.heir;
  }
  return number;
}

DeviceId issuer_now(const Entry& entry, const Roster& newest) {
  const DeviceId number = entry.log.device;
  const bool was_shared =
      std::ranges::any_of(newest.keys(number), [](const KeyTerm& each) { return each.heir.has_value(); });
  const RosterPtr then = was_shared ? named_roster(entry, newest) : nullptr;
  return then ? number_now(number, *then, newest) : number;
}

std::string issuer_name(const Entry& entry, const Roster& newest) {
  const RosterPtr then = named_roster(entry, newest);
  const std::string bound = then ? then->entry(entry.log.device).value_or(RosterEntry{}).name : "";
  const std::string name = newest.entry(issuer_now(entry, newest)).value_or(RosterEntry{}).name;
  return bound.empty() ? name : marked(name, bound);
}

std::string describe_issuer(DeviceId issuer, const std::string& name) {
  return fmt::format("device {}{}", issuer, name.empty() ? "" : " (" + printable(name) + ")");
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
        placings_.push_back({placed, version, update.effective, update.effective < update.signed_at,
                             changes_site(newest, version - 1, placed), read_place(item)});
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
  const std::string bound = then ? then->entry(entry.log.device).value_or(RosterEntry{}).place : "";
  std::string place = bound;
  std::optional<TrueTime> made =
      answer.true_interval ? std::optional(answer.true_interval->earliest) : std::nullopt;
  if (!made && answer.interval) made = TrueTime{answer.interval->earliest.ns};
  const std::vector<Placing> later = placings_after(entry);
  if (bound.empty() && !later.empty() && !later.front().moved && !later.front().with_a_site)
    place = later.front().place;
  for (const Placing& each : later) {
    if (each.since <= made) place = each.place;
  }
  return marked(place, bound);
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
