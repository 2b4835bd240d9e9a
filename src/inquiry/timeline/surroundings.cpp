#include "inquiry/timeline/surroundings.h"

#include <fmt/format.h>

#include <cmath>
#include <set>

#include "common/base/error.h"
#include "device/roster/format.h"
#include "host/provision/zones.h"
#include "inquiry/catalogue/search.h"
#include "inquiry/names.h"
#include "verify/standing.h"

namespace meshtime::inquiry {
namespace {

/// `roster move --since` gives its date to a place, which it enters just before the site.
TrueTime in_effect_from(const roster_format::Update& of_sites, DeviceId device, const Roster& newest) {
  for (const Move& move : newest.moves(device)) {
    if (move.version + 1 == of_sites.version) return move.since;
  }
  return of_sites.effective;
}

using SiteVisitor = std::function<void(DeviceId, const Site&)>;

/// Visits each site that one history gives a device at `from` or later, as a move may be entered long after
/// it was made. A site that was unknown is filled in only by a later one that says since when.
void for_sites_since(const Roster& newest, MeshTime from, const SiteVisitor& visit) {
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

/// Likewise on each branch that it has merged.
void for_entered_sites(const Roster& newest, MeshTime from, const SiteVisitor& visit) {
  for_sites_since(newest, from, visit);
  for (const RosterPtr& branch : newest.branches()) {
    for_sites_since(*branch, from, [&](DeviceId number, const Site& site) {
      if (site != Site()) visit(number_now(number, *branch, newest), site);
    });
  }
}

/// A move may be signed long before it is made. So a device may still be where its own stamps' roster says.
void for_each_site(const Judge& judge, Interval<MeshTime> during, const SiteVisitor& visit) {
  const Roster& newest = *judge.archive().roster();
  for_entered_sites(newest, during.earliest, visit);
  const Search search(judge, during);
  for (const DeviceId device : judge.archive().devices()) {
    if (!search.concerns(device)) continue;
    Volume volume = judge.archive().volume(device);
    const NoteBook notes = search.notes(device, judge.dossier(device), NoteUse::counting);
    std::set<Digest> seen;
    const auto take = [&](const Entry& entry) {
      const auto span = dated_span(entry, judge.flags().is_astray());
      if ((span && !span->overlaps(during)) ||
          !seen.insert(entry.terms.binding.value_or(RosterBinding{}).digest).second)
        return;
      const RosterPtr then = named_roster(entry, newest);
      if (then && then->site(device) != Site()) visit(issuer_now(entry, newest), then->site(device));
    };
    for (const auto& [log, places] : search.stamps(volume, device, notes))
      volume.walk(log, places, {.on_entry = take});
  }
}

}  // namespace

std::vector<DeviceId> devices_in(std::string_view zone, MeshTime from, const Roster& newest) {
  const ZonePath wanted = zone_path(zone);
  std::set<DeviceId> there;
  bool has_zones = false;
  for_entered_sites(newest, {}, [&](DeviceId device, const Site& site) {
    for (const std::string& each : site.zones) {
      has_zones = true;
      if (lies_in(zone_path(each), wanted) || lies_in(wanted, zone_path(each))) there.insert(device);
    }
  });
  if (has_zones && there.empty()) throw BadInput(fmt::format("the roster has no zone '{}'", zone));
  for_entered_sites(newest, from, [&](DeviceId device, const Site& site) {
    if (site.zones.empty()) there.insert(device);
  });
  return {there.begin(), there.end()};
}

std::vector<DeviceId> devices_near(const Entry& entry, double metres, Interval<MeshTime> during,
                                   const Judge& judge) {
  const Roster& newest = *judge.archive().roster();
  std::map<DeviceId, std::set<std::optional<Coordinates>>> positions;
  for_each_site(judge, during,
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
