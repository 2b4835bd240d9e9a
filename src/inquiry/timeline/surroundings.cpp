#include "inquiry/timeline/surroundings.h"

#include <fmt/format.h>

#include <cmath>
#include <set>

#include "common/base/error.h"
#include "device/roster/format.h"
#include "host/provision/zones.h"
#include "inquiry/names.h"

namespace meshtime::inquiry {

std::vector<DeviceId> devices_in(std::string_view zone, const Roster& newest) {
  const ZonePath wanted = zone_path(zone);
  std::set<DeviceId> there;
  bool has_zones = false;
  const auto take = [&](const Roster& version) {
    for (DeviceId device = 0; device < version.size(); ++device) {
      for (const std::string& each : version.site(device).zones) {
        has_zones = true;
        if (lies_in(zone_path(each), wanted) || lies_in(wanted, zone_path(each))) there.insert(device);
      }
    }
  };
  take(newest);
  for (std::uint32_t version = roster_format::kFirstVersion + 1; version <= newest.version(); ++version) {
    Reader in(newest.section(version));
    if (roster_format::read_update(in).value.change != roster_format::Change::site) continue;
    if (const RosterPtr before = newest.at_version(version - 1)) take(*before);
  }
  if (has_zones && there.empty()) throw BadInput(fmt::format("the roster has no zone '{}'", zone));
  for (DeviceId device = 0; device < newest.size(); ++device) {
    if (newest.site(device).zones.empty()) there.insert(device);
  }
  return {there.begin(), there.end()};
}

std::vector<DeviceId> devices_near(const Entry& entry, double metres, const Roster& newest) {
  const RosterPtr then = newest.at_version(entry.terms.roster_version);
  const auto position_of = [&](DeviceId device) {
    const auto known = then && device < then->size() ? then->site(device).position : std::nullopt;
    return known ? known : newest.site(device).position;
  };
  const DeviceId issuer = issuer_now(entry, newest);
  const auto centre = position_of(issuer);
  if (!centre)
    throw BadInput(fmt::format("the roster has no coordinates of {}", describe_device(newest, issuer)));
  std::vector<DeviceId> near;
  for (DeviceId device = 0; device < newest.size(); ++device) {
    const Coordinates position = position_of(device).value_or(*centre);
    const auto apart = [&](std::size_t axis) {
      return static_cast<double>(position.at(axis) - centre->at(axis)) / 1000;
    };
    if (std::hypot(apart(0), apart(1), apart(2)) <= metres) near.push_back(device);
  }
  return near;
}

}  // namespace meshtime::inquiry
