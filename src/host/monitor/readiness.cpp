#include "host/monitor/readiness.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/base/error.h"
#include "host/provision/zones.h"

namespace meshtime::monitor {
namespace {

std::string obstacle_of(const DeviceView& view, const MineView& mine, const Demand& demand) {
  if (view.parked) return "it is parked";
  if (view.silent) return "it is silent";
  if (!view.heard || view.heard->news_age() > kReportDue) return "there is no fresh news of it";
  if (view.has(Problem::flagged) && !view.flagged_from_afar) return view.advice;
  // Any roster but the gateway's may be of another era, whose times compare with no others.
  for (const Problem problem : {Problem::cloned, Problem::disk_failing, Problem::forked_roster,
                                Problem::old_roster, Problem::newer_roster}) {
    if (view.has(problem)) return view.advice;
  }
  if (mine.roster_in_doubt) {
    return "others hold roster updates that this gateway lacks, which may move, add or revoke devices: see "
           "`meshtime mine --attention`";
  }
  const Health& health = view.heard->health;
  const std::optional<Nanos>& half_width = demand.group ? health.group_half_width : health.half_width;
  if (!half_width || (!demand.group && health.status != Status::synchronized))
    return fmt::format("{}: {}", name(health.status), describe(health.reason));
  return *half_width > demand.within
             ? fmt::format("its half-width is up to {} us", *half_width / kMicrosecond)
             : "";
}

/// Throws unless a device is in the zone, as a slip must not narrow the question.
ZonePath known_zone(const MineView& mine, const std::string& place) {
  ZonePath asked = zone_path(place);
  if (asked.empty()) throw BadInput("the place is empty: name a zone");
  bool has_zones = false;
  for (const DeviceView& view : mine.devices) {
    for (const std::string& zone : view.zones) {
      for (ZonePath path = zone_path(zone); !path.empty() && lies_in(path, asked); path.pop_back()) {
        if (lies_in(asked, path)) return asked;
      }
      has_zones = true;
    }
  }
  if (!has_zones) return asked;
  throw BadInput(fmt::format(
      "no device in service is in the zone '{}': `meshtime roster show --zones` lists them", place));
}

/// A device that is only known to be on a level may be in any part of it.
bool may_be_in(const DeviceView& view, const ZonePath& asked) {
  if (view.zones.empty()) return !view.parked;
  return std::ranges::any_of(view.zones, [&](const std::string& zone) {
    const ZonePath path = zone_path(zone);
    return lies_in(path, asked) || lies_in(asked, path);
  });
}

}  // namespace

Readiness judge_readiness(const MineView& mine, const Demand& demand) {
  for (const std::string& name : demand.names) {
    if (std::ranges::count(mine.devices, name, &DeviceView::name) == 0)
      throw BadInput(fmt::format("the roster has no device '{}' in service", name));
  }
  const ZonePath zone = demand.place ? known_zone(mine, *demand.place) : ZonePath();

  Readiness ready;
  const DeviceView* first = nullptr;
  for (const DeviceView& view : mine.devices) {
    std::string obstacle = obstacle_of(view, mine, demand);
    const bool is_named = std::ranges::count(demand.names, view.name) > 0;
    if (!is_named && !(demand.place && may_be_in(view, zone))) {
      if (demand.place && !obstacle.empty()) ready.left_out.push_back(&view);
      continue;
    }
    if (demand.group && obstacle.empty()) {
      if (first == nullptr) first = &view;
      if (view.heard->health.group != first->heard->health.group)
        obstacle = "it is not in the group of " + first->name;
    }
    if (view.heard) ready.oldest_news = std::max(ready.oldest_news, view.heard->news_age());
    ready.go = ready.go && obstacle.empty();
    if (!is_named && view.zones.empty()) ++ready.without_zone;
    ready.devices.emplace_back(&view, std::move(obstacle));
  }
  if (ready.devices.empty()) throw BadInput("no device in service is there");
  return ready;
}

}  // namespace meshtime::monitor
