// Small mines of several shapes, and every placing of liars in them that the bounds allow. For tests.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "common/base/ids.h"

namespace meshtime {

using TestLayout = std::map<DeviceId, std::set<DeviceId>>;
inline constexpr int kTestLayoutDevices = 12;

/// A tunnel, a denser one, a ring and a room.
inline std::vector<TestLayout> test_layouts() {
  std::vector<TestLayout> layouts(4);
  for (int a = 0; a < kTestLayoutDevices; ++a) {
    for (int b = 0; b < kTestLayoutDevices; ++b) {
      const int apart = std::abs(a - b);
      const std::array linked{apart <= 2, apart <= 3, std::min(apart, kTestLayoutDevices - apart) <= 2,
                              std::abs(a / 2 - b / 2) <= 1};
      for (std::size_t shape = 0; shape < linked.size(); ++shape) {
        if (a != b && linked.at(shape))
          layouts[shape][static_cast<DeviceId>(a)].insert(static_cast<DeviceId>(b));
      }
    }
  }
  return layouts;
}

/// Each set of devices that has at most one among any device and its neighbours.
inline std::vector<std::set<DeviceId>> allowed_liars(const TestLayout& layout) {
  std::vector<std::set<DeviceId>> placings;
  for (unsigned mask = 0; mask < 1U << layout.size(); ++mask) {
    const auto lies = [&](DeviceId device) { return (mask >> device & 1U) != 0; };
    const auto holds_two = [&](const auto& each) {
      return std::ranges::count_if(each.second, lies) + (lies(each.first) ? 1 : 0) > 1;
    };
    if (std::ranges::any_of(layout, holds_two)) continue;
    std::set<DeviceId>& liars = placings.emplace_back();
    for (const auto& [device, links] : layout) {
      if (lies(device)) liars.insert(device);
    }
  }
  return placings;
}

}  // namespace meshtime
