// Whether a disk would stop a time from being given again after a blackout. See docs/bound.md.
#pragma once

#include <optional>

#include "device/links/neighbourhood.h"
#include "device/timekeeper/durable_state.h"

namespace meshtime {

/// Devices that go by each other's word count up to this, a hop a round, before the last ceiling has passed.
inline constexpr std::uint8_t kMostCoverHops = 4;

/// A device gives only times that a start would wait for: by its own disk, or, once it has tried that,
/// several nearby.
class TimeCover {
 public:
  explicit TimeCover(const MineRules& rules) : rules_(rules) {}

  /// Call each round, with its clock's time if that is set.
  void review(const DurableState& durable, const Neighbourhood& neighbourhood, std::optional<MeshTime> time,
              Counter now);

  /// Whatever writes fail from now on.
  [[nodiscard]] bool assures(MeshTime time, const DurableState& durable) const {
    return time <= past_forecasts(std::max(durable.saved_ceiling(), others_ceiling_), rules_);
  }
  [[nodiscard]] bool allows(MeshTime time, const DurableState& durable) const {
    return by_others_ || assures(time, durable);
  }
  /// Whether some ceiling can be expected to keep ahead of the time.
  [[nodiscard]] bool keeps_up() const { return hops_ == 0 || by_others_; }
  /// What to tell neighbours, if its own disk is failing.
  [[nodiscard]] std::optional<BeaconExtra> extra() const;

 private:
  MineRules rules_;
  std::uint8_t hops_ = 0;  ///< To enough disks that work.
  bool tried_ = false;     ///< Since its clock was set, its own disk has covered the time or has failed to.
  bool by_others_ = false;
  std::optional<MeshTime> others_ceiling_;  ///< The least that such a disk has saved.
};

}  // namespace meshtime
