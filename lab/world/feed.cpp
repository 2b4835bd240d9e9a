#include "lab/world/feed.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "lab/world/chance.h"

namespace meshtime::lab {

std::vector<DeviceNumber> anchor_devices(const Scenario& scenario) {
  if (!scenario.anchor) return {};
  const Layout& layout = scenario.layout;
  std::vector<Nearby> all =
      layout.devices_in(layout.reach(scenario.anchor->where, std::numeric_limits<double>::infinity()));
  std::stable_sort(all.begin(), all.end(), [](auto& a, auto& b) { return a.distance_m < b.distance_m; });
  std::vector<DeviceNumber> nearest;
  for (std::size_t i = 0; i < all.size() && i < scenario.anchor->devices; ++i)
    nearest.push_back(all[i].device);
  std::sort(nearest.begin(), nearest.end());
  return nearest;
}

void Feed::apply(const Happening& event) {
  if (event.action == Action::anchor_down || event.action == Action::anchor_lie) events_.push_back(event);
}

std::optional<FeedReading> Feed::pulse(Nanos at) const {
  Random random = chance(seed_, Purpose::feed, device_, static_cast<std::uint64_t>(at));
  const double error = error_us_ * 1e3;
  FeedReading reading{kStart + at + static_cast<Nanos>(uniform(random, -error, error)),
                      static_cast<Nanos>(std::ceil(error))};
  for (const Happening& event : events_) {
    if (!event.active(at)) continue;
    if (event.action == Action::anchor_down) return std::nullopt;
    reading.time = reading.time + event.shift(at - event.from);
  }
  return reading;
}

}  // namespace meshtime::lab
