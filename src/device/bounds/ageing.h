// What is left of a fix as it grows older than the longest that a fault in the device's counter is excused.
#pragma once

#include <array>
#include <limits>
#include <memory>

#include "device/bounds/baselines.h"
#include "device/bounds/slip.h"
#include "device/wire/claim.h"

namespace meshtime {

using RulerBounds = std::array<std::optional<Interval<Nanos>>, kMaxMembers>;
using Samples = std::array<std::optional<Sample>, kMaxMembers>;
using RulerBaselines = std::array<Baselines, kMaxMembers>;

/// No rate comes from frames that are older than `kOneFaultWindow`, so each baseline gives way to a younger.
/// When the fix's own frames are that old, it goes on by the ratings alone, widened by the counter's slip.
/// By default nothing ages: a record's evidence is written as it stood at its reading.
struct Ageing {
  Nanos since = 0;                                        ///< The counter at the fix's oldest frame.
  Nanos whole_until = std::numeric_limits<Nanos>::max();  ///< Up to this counter value, nothing changes.
  std::shared_ptr<const RulerBaselines> younger;
  Slip slip;

  static Ageing of(Nanos since, const Samples& baselines, std::shared_ptr<const RulerBaselines> younger,
                   Slip slip);
  /// Takes a fix at `at` to what may be used of it when the counter is at `counter`.
  void apply(Nanos at, RulerBounds& bounds, Samples& baselines, const Freedom& freedom, Nanos counter) const;
};

}  // namespace meshtime
