// What a device has proved of mesh time against true time, by which feeds lead back to it after a blackout.
#pragma once

#include "device/bounds/footing.h"

namespace meshtime {

/// Mesh time less true time was within `offset` at `at`. It holds for the rest of the era, widened as fast as
/// the two can part, so it rests on no counter, calendar or later write.
struct Tie {
  TrueTime at;
  Interval<Nanos> offset;

  /// From bounds on both at one instant.
  static Tie between(Interval<MeshTime> time_line, Interval<TrueTime> truth) {
    const Interval<Nanos> offset{time_line.earliest.ns - truth.latest.ns,
                                 time_line.latest.ns - truth.earliest.ns};
    return {truth.latest, offset.widened(drift(truth.width(), kTimelinePpb))};
  }
  [[nodiscard]] Interval<Nanos> offset_at(Interval<TrueTime> truth) const {
    return offset.widened(drift(std::max(truth.latest - at, at - truth.earliest), kTimelinePpb));
  }
  [[nodiscard]] Interval<MeshTime> time_line(Interval<TrueTime> truth) const {
    const Interval<Nanos> then = offset_at(truth);
    return {{truth.earliest.ns + then.earliest}, {truth.latest.ns + then.latest}};
  }
};

}  // namespace meshtime
