#include "lab/world/traffic.h"

#include <algorithm>

namespace meshtime::lab {

Traffic::Traffic(const Mine& mine, Nanos at) : first_(mine.scenario().layout.fixed_devices()) {
  for (DeviceNumber vehicle = first_; vehicle < mine.scenario().devices(); ++vehicle)
    by_tunnel_.emplace_back(places_.emplace_back(mine.place_of(vehicle, at)).tunnel, vehicle);
  std::ranges::sort(by_tunnel_);
}

std::vector<DeviceNumber> Traffic::vehicles_in(const Reach& reach) const {
  std::vector<DeviceNumber> found;
  for (const Stretch& stretch : reach) {
    for (auto each = std::ranges::lower_bound(by_tunnel_, std::pair(stretch.tunnel, DeviceNumber{0}));
         each != by_tunnel_.end() && each->first == stretch.tunnel; ++each) {
      if (stretch.distance_to(place_of(each->second))) found.push_back(each->second);
    }
  }
  std::ranges::sort(found);
  found.erase(std::unique(found.begin(), found.end()), found.end());
  return found;
}

}  // namespace meshtime::lab
