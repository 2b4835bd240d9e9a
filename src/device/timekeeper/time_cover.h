// Whether a disk would stop a time from being given again after a blackout. See docs/bound.md.
#pragma once

#include <optional>

#include "device/links/neighbourhood.h"
#include "device/timekeeper/durable_state.h"

namespace meshtime {

/// A device gives only times that are under a saved ceiling: its own, or, once it has tried that, one nearby.
class TimeCover {
 public:
  /// Call each round, with its clock's time if that is set.
  void review(const DurableState& durable, const Neighbourhood& neighbourhood, std::optional<MeshTime> time,
              Counter now);

  [[nodiscard]] bool allows(MeshTime time, const DurableState& durable) const {
    return by_others_ || time <= assured_until_ || durable.covers(time);
  }
  /// An assurance that was given while the ceilings kept up is kept.
  void assure(MeshTime until) { assured_until_ = until; }
  /// Whether some ceiling can be expected to keep ahead of the time.
  [[nodiscard]] bool keeps_up() const { return hops_ == 0 || by_others_; }
  /// What to tell neighbours, if its own disk is failing.
  [[nodiscard]] std::optional<BeaconExtra> extra() const;

 private:
  std::uint8_t hops_ = 0;  ///< To the nearest disk that works.
  bool tried_ = false;     ///< Since its clock was set, its own disk has covered the time or has failed to.
  bool by_others_ = false;
  MeshTime assured_until_;
};

}  // namespace meshtime
