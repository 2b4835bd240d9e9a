#include "host/monitor/falls.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <unordered_map>

namespace meshtime::monitor {

namespace {

using Views = std::unordered_map<DeviceId, const DeviceView*>;

double distance_between(const DeviceView& a, const DeviceView& b) {
  if (!a.position || !b.position) return HUGE_VAL;
  const auto along = [&](std::size_t axis) {
    return static_cast<double>(a.position->at(axis) - b.position->at(axis));
  };
  return std::hypot(along(0), along(1), along(2));
}

/// Witnesses some way back have lost links too, and one of those may be to a device that has died by itself.
Edge shortest_link(const std::vector<DeviceId>& witnesses, const Views& views) {
  const auto is_gone = [&](DeviceId each) {
    return views.contains(each) && views.at(each)->current() == nullptr;
  };
  std::map<DeviceId, std::ptrdiff_t> lost_by;
  std::vector<Edge> links;
  for (const DeviceId witness : witnesses) {
    for (const DeviceId lost : views.at(witness)->current()->lost) {
      if (!views.contains(lost)) continue;
      ++lost_by[lost];
      links.push_back({witness, lost});
    }
  }
  if (links.empty()) return {witnesses[0], witnesses[0]};
  return std::ranges::min(links, {}, [&](const Edge& link) {
    const DeviceView& near = *views.at(link[0]);
    const DeviceView& far = *views.at(link[1]);
    const auto gone_too = std::ranges::count_if(far.neighbours, is_gone);
    const bool died_alone = far.fate == "dead" || (is_gone(link[1]) && gone_too == 0);
    return std::tuple(died_alone, distance_between(near, far), far.position ? -gone_too : 0,
                      -std::ssize(near.current()->lost), -lost_by[link[1]]);
  });
}

Views those_with_broken_links(const MineView& mine) {
  Views views;
  for (const DeviceView& view : mine.devices) {
    const bool has_lost = view.current() != nullptr && !view.current()->lost.empty();
    if (!view.parked && (has_lost || view.current() == nullptr)) views[view.device] = &view;
  }
  return views;
}

}  // namespace

std::vector<Edge> edges_of_falls(const MineView& mine) {
  const Views views = those_with_broken_links(mine);
  std::vector<Edge> edges;
  for (const std::vector<DeviceId>& beside : find_falls(mine)) edges.push_back(shortest_link(beside, views));
  return edges;
}

std::vector<std::vector<DeviceId>> find_falls(const MineView& mine) {
  Views views = those_with_broken_links(mine);
  std::multimap<DeviceId, DeviceId> broken;
  for (const auto& [device, view] : views) {
    if (view->health() == nullptr) continue;
    for (const DeviceId lost : view->health()->lost) {
      if (views.contains(lost)) broken.insert({{device, lost}, {lost, device}});
    }
  }
  std::vector<std::vector<DeviceId>> falls;
  std::set<DeviceId> placed;
  for (const auto& link : broken) {
    if (!placed.insert(link.first).second) continue;
    std::vector<DeviceId> around{link.first};
    for (std::size_t next = 0; next < around.size(); ++next) {  // NOLINT(modernize-loop-convert): it grows.
      for (auto [each, end] = broken.equal_range(around[next]); each != end; ++each) {
        if (placed.insert(each->second).second) around.push_back(each->second);
      }
    }
    const bool cuts_off =
        std::ranges::any_of(around, [&](DeviceId each) { return views[each]->fate == "cut off"; });
    const std::size_t gone =
        std::erase_if(around, [&](DeviceId each) { return views[each]->current() == nullptr; });
    if (!around.empty() && (cuts_off || gone > 1 || (gone == 0 && around.size() > 3)))
      falls.push_back(std::move(around));
  }
  return falls;
}

}  // namespace meshtime::monitor
