#include "host/monitor/readiness.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/base/error.h"
#include "host/monitor/place.h"

namespace meshtime::monitor {
namespace {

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
  const Place question(demand.place.value_or(""));
  const auto spells_out = [&](const DeviceView& view) { return Place(view.place).spells_out(question); };
  for (const std::string& name : demand.names) {
    if (std::ranges::count(mine.devices, name, &DeviceView::name) == 0)
      throw BadInput(fmt::format("the roster has no device '{}' in service", name));
  }
  if ((demand.place || demand.names.empty()) && std::ranges::none_of(mine.devices, spells_out))
    throw BadInput(fmt::format("no device has '{}' in its place", demand.place.value_or("")));

  Readiness ready;
  const DeviceView* first = nullptr;
  for (const DeviceView& view : mine.devices) {
    std::string obstacle = obstacle_of(view, mine, demand);
    const bool is_named = std::ranges::count(demand.names, view.name) > 0;
    if (!is_named && !(demand.place && Place(view.place).could_be(question))) {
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
    if (!obstacle.empty() && !is_named && !spells_out(view)) ready.may_be_elsewhere = true;
    ready.devices.emplace_back(&view, std::move(obstacle));
  }
  return ready;
}

}  // namespace meshtime::monitor
