#include "host/provision/details.h"

#include <fmt/format.h>

#include "common/base/error.h"
#include "device/roster/builder.h"
#include "host/provision/sheet.h"
#include "host/provision/zones.h"

namespace meshtime {

Details details_of(const Roster& roster, DeviceId device) {
  return {roster.entry(device).value_or(RosterEntry{}), roster.site(device)};
}

std::string_view name_of(Detail detail) {
  constexpr std::array<std::string_view, kDetails.size()> kNames{"name",  "role",     "place",
                                                                 "zones", "position", "parked"};
  return kNames.at(static_cast<std::size_t>(detail));
}

std::string text_of(Detail detail, const Details& details) {
  const auto& [entry, site] = details;
  switch (detail) {
    case Detail::name:
      return entry.name;
    case Detail::role:
      return std::string(role_of(entry));
    case Detail::place:
      return entry.place;
    case Detail::zones:
      return zones_text(site.zones);
    case Detail::parked:
      return entry.parked ? "yes" : "no";
    case Detail::position:
      break;
  }
  if (!site.position) return "";
  const auto [x, y, z] = *site.position;
  return fmt::format("{}, {}, {}", metres_text(x), metres_text(y), metres_text(z));
}

void copy_detail(Detail detail, const Details& from, Details& to) {
  if (detail == Detail::name) to.entry.name = from.entry.name;
  if (detail == Detail::place) to.entry.place = from.entry.place;
  if (detail == Detail::zones) to.site.zones = from.site.zones;
  if (detail == Detail::position) to.site.position = from.site.position;
  if (detail == Detail::parked) to.entry.parked = from.entry.parked;
  if (detail == Detail::role) parse_role(role_of(from.entry), to.entry);
}

std::string describe_changes(const Details& before, const Details& after) {
  std::vector<std::string> changes;
  for (const Detail detail : kDetails) {
    if (const std::string now = text_of(detail, after); now != text_of(detail, before))
      changes.push_back(fmt::format("{} '{}'", name_of(detail), printable(now)));
  }
  return fmt::to_string(fmt::join(changes, ", "));
}

void parse_role(std::string_view role, RosterEntry& entry) {
  std::string word = as_keyword(role);
  std::erase_if(word, [](char letter) { return letter == '+' || letter == ',' || letter == '/'; });
  const bool both = word == "anchorgateway" || word == "gatewayanchor";
  entry.vehicle = word == "vehicle" || word == "collector";
  entry.anchor = word == "anchor" || both;
  entry.collector = word == "collector";
  entry.gateway = word == "gateway" || both;
  if (word.empty() || both || word == role_of(entry)) return;
  throw BadInput(fmt::format(
      "the role must be fixed, anchor, gateway, anchor+gateway, vehicle or collector, not '{}'", role));
}

std::string_view role_of(const RosterEntry& entry) {
  if (entry.collector) return "collector";
  if (entry.vehicle) return "vehicle";
  if (entry.gateway) return entry.anchor ? "anchor+gateway" : "gateway";
  return entry.anchor ? "anchor" : "fixed";
}

void require_device_key(const Roster& roster, const PublicKey& key) {
  if (key == roster.authority() || key == roster.signer() || key == roster.spare())
    throw BadInput(fmt::format("{} is a key of the mine's authority, not of a device", to_hex(key)));
}

std::string parse_name(std::string_view name) { return checked_text("name", name, kMaxNameBytes); }
std::string parse_place(std::string_view place) { return checked_text("place", place, kMaxPlaceBytes); }

RosterPtr with_details(const RosterAuthority& signer, const Roster& roster,
                       const std::map<DeviceId, Details>& wanted) {
  std::vector<NewPlace> places;
  std::map<DeviceId, std::string> names;
  std::map<DeviceId, RosterEntry> roles;
  std::vector<DeviceId> cabled;
  std::vector<DeviceId> uncabled;
  Sites sites;
  for (const auto& [device, details] : wanted) {
    const auto& [entry, site] = details;
    const Details held = details_of(roster, device);
    if (entry.place != held.entry.place) places.push_back({device, entry.place});
    if (entry.name != held.entry.name) names[device] = entry.name;
    const unsigned flipped = roster_format::flags_of(entry) ^ roster_format::flags_of(held.entry);
    if (flipped == roster_format::kGateway) (entry.gateway ? cabled : uncabled).push_back(device);
    if ((flipped & ~roster_format::kGateway) != 0) roles[device] = entry;
    if (site != held.site) sites[device] = site;
  }
  RosterPtr next = signer.rename(*signer.place(*signer.set_sites(roster, sites), places), names);
  next = signer.set_gateways(*signer.set_gateways(*next, uncabled, false), cabled, true);
  return signer.set_roles(*next, roles);
}

}  // namespace meshtime
