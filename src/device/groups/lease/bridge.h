// Gives a new group's survey its rates at once, by way of the parent's time. See docs/recovery.md.
#pragma once

#include "device/evidence/history.h"

namespace meshtime {

/// What a device's answers lately rested on.
struct Past {
  const History* history = nullptr;
  Counter since;  ///< Its counter may have broken before this.
};

/// For the first line of a member. Absent unless it had fresh bounds on the parent's time a while ago.
std::optional<Bridge> build_bridge(const Charter& charter, const Past& past, Counter now);
/// Bounds on each ruler whose member has stated a bridge, at a reading of this device's counter long ago.
Samples cross_bridges(const Datum& datum, const Past& past, Counter now);

}  // namespace meshtime
