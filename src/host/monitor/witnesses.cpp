#include "host/monitor/witnesses.h"

#include <algorithm>

namespace meshtime::monitor {
namespace {

/// Three on each side, as in a tunnel.
constexpr std::size_t kUsualPanel = 6;

bool contains(const std::vector<DeviceId>& devices, DeviceId device) {
  return std::ranges::count(devices, device) > 0;
}

bool has_spoken_against(const DeviceView& witness, DeviceId device) {
  return witness.heard && (std::ranges::count(witness.heard->health.accuses, device) > 0 ||
                           std::ranges::count(witness.heard->health.twins, device) > 0);
}

}  // namespace

Witnesses::Witnesses(const MineView& mine) : knows_links_(mine.knows_links), faults_(mine.tolerated_faults) {
  for (const DeviceView& view : mine.devices) views_[view.device] = &view;
}

Panel Witnesses::of(const DeviceView& view) const {
  Panel panel{view.neighbours};
  // If it has been silent itself, they may all have been cut off together.
  std::erase_if(panel.devices,
                [&](DeviceId each) { return view.health() != nullptr && views_.at(each)->silent; });
  const auto is_heard = [&](DeviceId each) {
    return view.health() == nullptr || std::ranges::count(view.health()->lost, each) == 0;
  };
  // One more than may lie, unless those could then stop a blast by keeping quiet.
  if (const auto heard = std::ranges::count_if(panel.devices, is_heard); heard > 0)
    panel.needed = static_cast<std::size_t>(std::clamp<std::ptrdiff_t>(heard - faults_, 1, faults_ + 1));
  return panel;
}

bool Witnesses::is_heard_in_two_places(const DeviceView& view) const {
  if (!knows_links_ || !view.heard || view.heard->running_for > kSilentAfter || view.role == "vehicle")
    return false;
  const Health& health = view.heard->health;
  std::vector<DeviceId> near;
  for (const std::optional<DeviceId>& named : {health.beside[0], health.beside[1], health.via}) {
    if (named && *named != view.device && views_.contains(*named)) near.push_back(*named);
  }
  if (near.empty()) return false;
  for (std::size_t next = 0; next < near.size(); ++next) {  // NOLINT(modernize-loop-convert): it grows.
    for (const DeviceId each : views_.at(near[next])->neighbours) {
      if (contains(view.neighbours, each) && !contains(near, each)) near.push_back(each);
    }
  }
  const auto hears_it_afar = [&](DeviceId each) {
    const Health* said = views_.at(each)->current();
    return !contains(near, each) && said != nullptr && !contains(said->lost, view.device) &&
           contains(views_.at(each)->heard->neighbours, view.device);
  };
  return std::ranges::count_if(view.neighbours, hears_it_afar) > std::max<std::ptrdiff_t>(faults_, 1);
}

std::vector<Panel> Witnesses::choose(std::span<const DeviceId> devices) const {
  std::set<DeviceId> asked(devices.begin(), devices.end());
  std::vector<Panel> panels;
  for (const DeviceId device : devices) {
    Panel& panel = panels.emplace_back(of(*views_.at(device)));
    std::ranges::stable_sort(panel.devices, std::greater(), [&](DeviceId each) {
      const DeviceView& witness = *views_.at(each);
      return std::tuple(has_spoken_against(witness, device), asked.contains(each),
                        witness.current() != nullptr);
    });
    panel.devices.resize(std::min(panel.devices.size(), std::max(kUsualPanel, 3 * panel.needed)));
    asked.insert(panel.devices.begin(), panel.devices.end());
  }
  return panels;
}

}  // namespace meshtime::monitor
