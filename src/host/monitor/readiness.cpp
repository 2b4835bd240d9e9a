#include "host/monitor/readiness.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "common/base/error.h"
#include "host/monitor/place.h"

namespace meshtime::monitor {
namespace {

using Readings = std::array<Place, 2>;

Readings readings_of(std::string_view text) {
  return {Place(text, Place::Metres::anywhere), Place(text, Place::Metres::at_an_end)};
}

bool in_some_reading(const Readings& place, bool (Place::*fits)(const Place&) const,
                     const Readings& question) {
  return std::ranges::any_of(place, [&](const Place& one) {
    return std::ranges::any_of(question, [&](const Place& other) { return (one.*fits)(other); });
  });
}

std::string obstacle_of(const DeviceView& view, const MineView& mine, const Demand& demand) {
  if (view.silent) return "it is silent";
  if (!view.heard || view.heard->news_age() > kOldestGo) return "there is no fresh news of it";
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

}  // namespace

Readiness judge_readiness(const MineView& mine, const Demand& demand) {
  const Readings question = readings_of(demand.place.value_or(""));
  const auto spells_out = [&](const DeviceView& view) {
    return in_some_reading(readings_of(view.place), &Place::spells_out, question);
  };
  for (const std::string& name : demand.names) {
    if (std::ranges::count(mine.devices, name, &DeviceView::name) == 0)
      throw BadInput(fmt::format("the roster has no device '{}' in service", name));
  }
  if ((demand.place || demand.names.empty()) && std::ranges::none_of(mine.devices, spells_out))
    throw BadInput(fmt::format("no device has '{}' in its place", demand.place.value_or("")));

  Readiness ready;
  const DeviceView* first = nullptr;
  std::multimap<std::size_t, const DeviceView*, std::greater<>> left_out;
  for (const DeviceView& view : mine.devices) {
    const Readings place = readings_of(view.place);
    std::string obstacle = obstacle_of(view, mine, demand);
    if (!in_some_reading(place, &Place::could_be, question) &&
        std::ranges::count(demand.names, view.name) == 0) {
      if (demand.place && !obstacle.empty()) left_out.emplace(place[0].likeness(question[0]), &view);
      continue;
    }
    if (demand.group && obstacle.empty()) {
      if (first == nullptr) first = &view;
      if (view.heard->health.group != first->heard->health.group)
        obstacle = "it is not in the group of " + first->name;
    }
    if (view.heard) ready.oldest_news = std::max(ready.oldest_news, view.heard->news_age());
    ready.go = ready.go && obstacle.empty();
    ready.devices.emplace_back(&view, std::move(obstacle));
  }
  for (const auto& [likeness, view] : left_out) ready.left_out.push_back(view);
  return ready;
}

}  // namespace meshtime::monitor
