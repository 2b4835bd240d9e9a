// A trail: a device's links at an instant that its whole group logs, so that a bound can be traced later.
#pragma once

#include <optional>
#include <vector>

#include "common/base/answer.h"
#include "device/bounds/fix.h"

namespace meshtime {

/// Devices leave a trail whenever their group's time passes a multiple of this.
inline constexpr Nanos kTrailGap = 20 * kSecond;

/// Bounds on the device's counter when a fixed neighbour's counter was exactly `theirs`.
struct TrailLink {
  Member neighbour;
  Nanos theirs = 0;
  Crossing crossing;
};

struct Trail {
  /// The device's answer at the trail's instant, `answer.counter`. Its `reason` is not kept.
  Answer answer;
  /// The group that it followed, and that group's time in units of `kTrailGap`; both 0 if it had none.
  GroupId group = 0;
  std::int64_t round = 0;
  std::vector<TrailLink> links;
  std::optional<Pulse> pulse;  ///< Its own feed's latest.
};

Bytes encode_trail(const Trail& trail);
std::optional<Trail> decode_trail(ByteView bytes);

}  // namespace meshtime
