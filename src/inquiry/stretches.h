// Where one device's counter may carry time. Every command asks here.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "common/base/answer.h"

namespace meshtime::inquiry {

/// Of one start. Each list is in order.
struct Stretches {
  /// Neighbours watched the counter closely throughout, and neither they nor the device found it at fault.
  std::vector<Interval<Counter>> unbroken;
  /// The counter went back, so a reading in one of these may stand for two instants.
  std::vector<Interval<Counter>> rewound;

  /// The unbroken stretch that holds a reading.
  [[nodiscard]] std::optional<Interval<Counter>> around(Counter reading) const {
    const auto found = std::ranges::lower_bound(unbroken, reading, {}, &Interval<Counter>::latest);
    return found != unbroken.end() && found->contains(reading) ? std::optional(*found) : std::nullopt;
  }
  [[nodiscard]] bool is_unbroken(Interval<Counter> span) const {
    const auto stretch = around(span.earliest);
    return stretch && stretch->contains(span.latest);
  }
  [[nodiscard]] bool is_rewound(Counter reading) const {
    return std::ranges::any_of(rewound,
                               [&](const Interval<Counter>& each) { return each.contains(reading); });
  }

  auto kept() { return std::tie(unbroken, rewound); }
  friend bool operator==(const Stretches&, const Stretches&) = default;
};

using StretchesByStart = std::map<BootId, Stretches>;

}  // namespace meshtime::inquiry
