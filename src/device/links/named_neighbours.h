// The devices that one neighbour has lately named as its own neighbours.
#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "device/bounds/windows.h"

namespace meshtime {

class NamedNeighbours {
 public:
  void add(DeviceId device, Counter now) {
    const auto known = static_cast<std::size_t>(std::ranges::find(all(), device) - all().begin());
    if (known == count_ && count_ < kKept) ++count_;
    const auto moved = static_cast<std::ptrdiff_t>(std::min(known, kKept - 1)) + 1;
    std::shift_right(devices_.begin(), devices_.begin() + moved, 1);
    std::shift_right(named_.begin(), named_.begin() + moved, 1);
    devices_[0] = device;
    named_[0] = now;
  }

  /// Those named within `kSourceWindow`. Valid until the next `add`.
  [[nodiscard]] std::span<const DeviceId> at(Counter now) const {
    std::size_t count = 0;
    while (count < count_ && now >= named_[count] && now - named_[count] <= kSourceWindow) ++count;
    return all().first(count);
  }

 private:
  static constexpr std::size_t kKept = 16;

  [[nodiscard]] std::span<const DeviceId> all() const { return std::span(devices_).first(count_); }

  std::array<DeviceId, kKept> devices_{};  ///< The latest first.
  std::array<Counter, kKept> named_{};
  std::size_t count_ = 0;
};

}  // namespace meshtime
