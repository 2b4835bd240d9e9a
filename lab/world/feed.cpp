#include "lab/world/feed.h"

#include <cmath>

#include "lab/world/chance.h"

namespace meshtime::lab {

std::vector<DeviceNumber> anchor_devices(const Scenario& scenario) {
  return scenario.anchor ? scenario.anchor->fed : std::vector<DeviceNumber>();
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
