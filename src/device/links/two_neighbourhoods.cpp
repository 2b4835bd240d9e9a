#include "device/links/two_neighbourhoods.h"

#include <algorithm>
#include <bitset>

#include "device/links/neighbourhood.h"

namespace meshtime {

std::vector<DeviceId> within_two_neighbourhoods(std::span<const DeviceId> devices,
                                                std::span<const Placed> heard) {
  using Set = std::bitset<kMaxNeighbours>;  // By place in `devices`.
  const auto those = [&](auto test) {
    Set set;
    for (std::size_t d = 0; d < devices.size(); ++d) set[d] = test(devices[d]);
    return set;
  };
  std::vector<Set> around;
  Set most;
  for (const Placed& centre : heard) {
    around.push_back(those([&](DeviceId device) {
      return device == centre.device || std::ranges::binary_search(centre.surveyed, device);
    }));
    for (const Set& other : around) {
      if ((around.back() | other).count() > most.count()) most = around.back() | other;
    }
  }
  std::vector<DeviceId> within;
  for (std::size_t d = 0; d < devices.size(); ++d) {
    if (most[d]) within.push_back(devices[d]);
  }
  return within;
}

}  // namespace meshtime
