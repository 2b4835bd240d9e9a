// A trail: a device's links at an instant that its whole group logs, so that a bound can be traced later.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/base/answer.h"
#include "device/bounds/fix.h"
#include "device/evidence/dense_trail.h"

namespace meshtime {

/// Devices leave a trail whenever their group's time passes a multiple of this.
inline constexpr Nanos kTrailGap = 20 * kSecond;
inline constexpr std::size_t kMaxTrailLinks = 64;
inline constexpr std::size_t kMaxTrailsInNote = 64;

/// When a neighbour's counter was exactly `theirs`, the device's was within `when`.
struct TrailLink {
  Member neighbour;
  Nanos theirs = 0;
  Interval<Nanos> when;
  /// Version 1 has this in place of `when`, which then follows from the ratings.
  std::optional<Crossing> crossing;

  /// The same, as bounds on the neighbour's counter when the device's was exactly `counter`.
  [[nodiscard]] DenseLink at(Nanos counter, const Freedom& freedom) const {
    return {neighbour.device, boot_tag(neighbour.boot), carry({theirs, theirs}, when, {}, counter, freedom)};
  }
};

struct Trail {
  /// The device's answer at the trail's instant, `answer.counter`. Its `reason` and its era's name are not
  /// kept.
  Answer answer;
  /// The group that it followed, and that group's time in units of `kTrailGap`; both 0 if it had none.
  GroupId group = 0;
  std::int64_t round = 0;
  std::vector<TrailLink> links;
  std::optional<Pulse> pulse;  ///< Its own feed's latest.
};

/// The body of a note. Bounds are rounded outward, by about a microsecond. Links past the limit are left out.
Bytes encode_trail(const Trail& trail);
/// Up to `kMaxTrailsInNote` bodies from `encode_trail`, of one start and in order, as one much smaller body.
Bytes join_trails(std::span<const Bytes> bodies);
/// Empty if the body is malformed, or of version 1.
std::vector<Trail> read_trails(ByteView body);
/// For hosts. The same, but it takes version 1 too.
std::vector<Trail> decode_trails(ByteView body);

}  // namespace meshtime
