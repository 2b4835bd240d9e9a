#include "host/monitor/readiness.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/base/error.h"
#include "host/monitor/witnesses.h"
#include "host/provision/zones.h"

namespace meshtime::monitor {
namespace {

std::string obstacle_of(const DeviceView& view, const MineView& mine, const Demand& demand) {
  if (view.parked) return "it is parked";
  if (view.silent) return "it is silent";
  if (!view.heard || view.heard->news_age() > kReportDue) return "there is no fresh news of it";
  if (view.has(Problem::flagged) && !view.accuser_at_fault) return view.advice;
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
  if (health.overloaded) return "it is refusing stamps, as they are asked for faster than they can be copied";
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
  std::set<std::string_view> seen;
  for (const DeviceView& view : mine.devices) {
    for (const std::string& zone : view.zones) {
      if (!seen.insert(zone).second) continue;
      for (ZonePath path = zone_path(zone); !path.empty() && lies_in(path, asked); path.pop_back()) {
        if (lies_in(asked, path)) return asked;
      }
    }
  }
  throw BadInput(fmt::format(
      "no device in service is in the zone '{}': `meshtime roster show --zones` lists them", place));
}

std::vector<ZonePath> known_zones(const MineView& mine, std::string place) {
  // With no zones, any words mean the whole mine.
  if (!zone_path(place).empty() &&
      std::ranges::all_of(mine.devices, [](const DeviceView& view) { return view.zones.empty(); }))
    return {zone_path(place)};
  std::ranges::replace(place, '\\', '/');
  std::vector<ZonePath> zones;
  for (const std::string& zone : parse_zones(place)) zones.push_back(known_zone(mine, zone));
  if (zones.empty()) throw BadInput("the place is empty: name a zone");
  return zones;
}

/// A device that is only known to be on a level may be in any part of it.
bool may_be_in(const DeviceView& view, const ZonePath& asked) {
  if (view.zones.empty()) return !view.parked;
  return std::ranges::any_of(view.zones, [&](const std::string& zone) {
    const ZonePath path = zone_path(zone);
    return lies_in(path, asked) || lies_in(asked, path);
  });
}

/// It is in the view's order. Each has whether it was named.
std::vector<std::pair<const DeviceView*, bool>> select(const MineView& mine, const Demand& demand) {
  const auto zones = demand.place ? known_zones(mine, *demand.place) : std::vector<ZonePath>();
  const std::set<std::string_view> names(demand.names.begin(), demand.names.end());
  std::set<std::string_view> unknown = names;
  std::map<std::pair<std::vector<std::string>, bool>, bool> is_there;  // Many devices share their zones.
  std::vector<std::pair<const DeviceView*, bool>> taken;
  for (const DeviceView& view : mine.devices) {
    if (names.contains(view.name)) {
      unknown.erase(view.name);
      taken.emplace_back(&view, true);
    } else if (demand.place) {
      const auto [there, added] = is_there.try_emplace({view.zones, view.parked});
      if (added)
        there->second = std::ranges::any_of(zones, [&](const auto& each) { return may_be_in(view, each); });
      if (there->second) taken.emplace_back(&view, false);
    }
  }
  if (!unknown.empty())
    throw BadInput(fmt::format("the roster has no device '{}' in service", *unknown.begin()));
  if (taken.empty()) throw BadInput("no device in service is there");
  return taken;
}

std::string fresh_obstacle_of(const DeviceView& view, const Response& response, Nanos now) {
  if (view.parked) return "it is parked";
  if (!response.answer)
    return fmt::format("{}{}", view.silent ? "it is silent, and " : "", describe(response.lack));
  if (now - response.asked_at <= kAnswerLasts) return "";
  return response.lack == Response::Lack::no_answer
             ? fmt::format(
                   "its last answer is over {} s old. If many are, ask a smaller zone, or add a gateway",
                   kAnswerLasts / kSecond)
             : std::string(describe(response.lack));
}

/// What its neighbours leave open.
std::string doubt_about(const DeviceView& view, const MineView& mine, const Witnesses& witnesses,
                        const Roll& roll, Nanos now) {
  const bool unplaced = view.neighbours.empty() && mine.has("starting");
  if (unplaced || !witnesses.of(view).is_met(roll, now - kAnswerLasts))
    return "too few of its neighbours answered, and only they know whether it is flagged or cloned";
  if (witnesses.is_heard_in_two_places(view))
    return "it has started in a new place, and is still heard in the old one: it may be running twice";
  return "";
}

}  // namespace

std::vector<DeviceId> devices_to_ask(const MineView& mine, const Demand& demand) {
  std::vector<DeviceId> devices;
  for (const auto& [view, is_named] : select(mine, demand)) {
    if (!view->parked) devices.push_back(view->device);
  }
  return devices;
}

Readiness judge_readiness(const MineView& mine, const Demand& demand, const Roll& roll, Nanos now) {
  Readiness ready;
  const DeviceView* first = nullptr;
  const Response unasked;
  const Witnesses witnesses(mine);
  for (const auto& [view, is_named] : select(mine, demand)) {
    const Response& response = roll.contains(view->device) ? roll.at(view->device) : unasked;
    std::string obstacle = fresh_obstacle_of(*view, response, now);
    if (obstacle.empty()) obstacle = obstacle_of(*view, mine, demand);
    if (obstacle.empty()) obstacle = doubt_about(*view, mine, witnesses, roll, now);
    if (demand.group && obstacle.empty()) {
      if (first == nullptr) first = view;
      if (view->health()->group != first->health()->group)
        obstacle = "it is not in the group of " + first->name;
    }
    if (view->heard)
      ready.oldest_news =
          std::max(ready.oldest_news, response.answer ? now - response.asked_at : view->heard->news_age());
    ready.go = ready.go && obstacle.empty();
    if (!is_named && view->zones.empty()) ++ready.without_zone;
    ready.devices.emplace_back(view, std::move(obstacle));
  }
  auto taken = ready.devices.begin();
  for (const DeviceView& view : mine.devices) {
    if (taken != ready.devices.end() && taken->first == &view) {
      ++taken;
    } else if (demand.place && !obstacle_of(view, mine, demand).empty()) {
      ready.left_out.push_back(&view);
    }
  }
  return ready;
}

}  // namespace meshtime::monitor
