// Earlier bounds on a clock, from which its rate can be bounded.
#pragma once

#include <optional>
#include <vector>

#include "device/bounds/track.h"

namespace meshtime {

/// A device is held to the promises again 60 s after a fault, so nothing older may reach a new bound.
inline constexpr Nanos kMemory = 54 * kSecond;

class Baselines {
 public:
  explicit Baselines(Nanos memory = kMemory) : memory_(memory) {}

  void add(const Sample& sample);
  void clear() { samples_.clear(); }
  /// The sample that bounds the rate best, beside one of this width at x, of those with no frame before
  /// `oldest`.
  [[nodiscard]] std::optional<Sample> best(Nanos x, Nanos width, const Freedom& freedom, Nanos oldest) const;

 private:
  Nanos memory_;
  std::vector<Sample> samples_;  ///< Oldest first.
  Nanos bucket_start_ = 0;
};

}  // namespace meshtime
