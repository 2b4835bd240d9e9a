#include "inquiry/timeline/surroundings.h"

#include <fmt/format.h>

#include <cmath>
#include <set>

#include "common/base/error.h"
#include "device/roster/format.h"
#include "host/provision/zones.h"
#include "inquiry/names.h"

namespace meshtime::inquiry {
namespace {

/// `roster move --since` gives its date to a place, which it enters just before the site.
TrueTime in_effect_from(const roster_format::Update& of_sites, DeviceId device, const Roster& newest) {
  for (const Move& move : newest.moves(device)) {
    if (move.version + 1 == of_sites.version) return move.since;
  }
  return of_sites.effective;
}

/// Visits each site that a device may have had at `from` or later, as a move may be entered long after it was
/// made. A site that was unknown is filled in only by a later one that says since when.
void for_each_site(const Roster& newest, MeshTime from,
                   const std::function<void(DeviceId, const Site&)>& visit) {
  std::map<DeviceId, Site> sites;
  roster_format::Update last;
  for_each_version(newest, roster_format::Change::site, [&](const Roster& version, const auto& next) {
    for (const auto& [device, site] : sites) {
      const bool is_unknown = site == Site();
      const TrueTime ended =
          is_unknown ? in_effect_from(last, device, newest) : last.signed_at.value_or(last.effective);
      // A device is enrolled first, and given its site under the same date.
      if (site != version.site(device) && ended.ns >= std::max(from.ns, newest.sealed().ns) &&
          (!is_unknown || ended > newest.keys(device).at(0).began))
        visit(device, site);
    }
    for (DeviceId device = 0; device < version.size(); ++device) sites[device] = version.site(device);
    last = next.value_or(last);
  });
  for (const auto& [device, site] : sites) visit(device, site);
}

}  // namespace

std::vector<DeviceId> devices_in(std::string_view zone, MeshTime from, const Roster& newest) {
  const ZonePath wanted = zone_path(zone);
  std::set<DeviceId> there;
  bool has_zones = false;
  for_each_site(newest, {}, [&](DeviceId device, const Site& site) {
    for (const std::string& each : site.zones) {
      has_zones = true;
      if (lies_in(zone_path(each), wanted) || lies_in(wanted, zone_path(each))) there.insert(device);
    }
  });
  if (has_zones && there.empty()) throw BadInput(fmt::format("the roster has no zone '{}'", zone));
  for_each_site(newest, from, [&](DeviceId device, const Site& site) {
    if (site.zones.empty()) there.insert(device);
  });
  return {there.begin(), there.end()};
}

std::vector<DeviceId> devices_near(const Entry& entry, double metres, MeshTime from, const Roster& newest) {
  std::map<DeviceId, std::set<std::optional<Coordinates>>> positions;
  for_each_site(newest, from,
                [&](DeviceId device, const Site& site) { positions[device].insert(site.position); });
  const DeviceId issuer = issuer_now(entry, newest);
  if (!*positions.at(issuer).rbegin())
    throw BadInput(fmt::format("the roster has no coordinates of {}", describe_device(newest, issuer)));
  const auto may_be_near = [&](const std::optional<Coordinates>& position) {
    return std::ranges::any_of(positions.at(issuer), [&](const std::optional<Coordinates>& centre) {
      if (!position || !centre) return true;
      const auto apart = [&](std::size_t axis) {
        return static_cast<double>(position->at(axis) - centre->at(axis)) / 1000;
      };
      return std::hypot(apart(0), apart(1), apart(2)) <= metres;
    });
  };
  std::vector<DeviceId> near;
  for (const auto& [device, its] : positions) {
    if (std::ranges::any_of(its, may_be_near)) near.push_back(device);
  }
  return near;
}

}  // namespace meshtime::inquiry
