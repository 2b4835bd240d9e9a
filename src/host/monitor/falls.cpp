#include "host/monitor/falls.h"

#include <algorithm>
#include <map>
#include <set>
#include <unordered_map>

namespace meshtime::monitor {

std::vector<std::vector<DeviceId>> find_falls(const MineView& mine) {
  std::unordered_map<DeviceId, const DeviceView*> views;
  for (const DeviceView& view : mine.devices) {
    const bool has_lost = view.current() != nullptr && !view.current()->lost.empty();
    if (!view.parked && (has_lost || view.current() == nullptr)) views[view.device] = &view;
  }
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
