// A bearing in the history. While nothing else uses it, it is packed into a third of its size.
#pragma once

#include "device/bounds/bearing.h"

namespace meshtime {

class KeptBearing {
 public:
  /// `rules` must equal the bearing's. Many share them.
  KeptBearing(std::shared_ptr<const Bearing> whole, std::shared_ptr<const MineRules> rules);

  /// Null while it is packed.
  [[nodiscard]] const std::shared_ptr<const Bearing>& whole() const { return whole_; }
  /// False if anything else still holds the bearing, which therefore never meets a second copy.
  bool pack();
  /// It is asked about no reading from this one on, unless it is told of a later.
  void serves_until(Counter reading) { until_ = std::max(until_, reading); }
  /// Every field comes back exactly, but for younger baselines that no reading that it serves would use.
  void unpack();

 private:
  std::shared_ptr<const Bearing> whole_;
  std::shared_ptr<const MineRules> rules_;
  std::shared_ptr<const RulerBaselines> younger_;
  Bytes packed_;
  Counter until_{std::numeric_limits<Nanos>::min()};
};

}  // namespace meshtime
