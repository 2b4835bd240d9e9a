// A dense trail: a device's links and nothing else, logged every two seconds around an event, so that stamps
// of nearby devices can be compared closely. Its bytes are in docs/formats-records.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/ids.h"
#include "common/base/time.h"

namespace meshtime {

inline constexpr Nanos kDenseGap = 2 * kSecond;

/// Tells one start of a neighbour from its last and its next.
using BootTag = std::uint16_t;
constexpr BootTag boot_tag(BootId boot) { return static_cast<BootTag>(boot); }

struct DenseLink {
  DeviceId device = 0;
  BootTag start = 0;
  Interval<Nanos> theirs;  ///< That neighbour's counter, when the device's was exactly the trail's.

  friend bool operator==(const DenseLink&, const DenseLink&) = default;
};

struct DenseTrail {
  std::int64_t round = 0;  ///< Its group's time, in units of `kDenseGap`.
  Nanos counter = 0;       ///< A whole number of microseconds.
  std::vector<DenseLink> links;
};

struct DenseNote {
  BootId boot = 0;
  std::vector<DenseTrail> trails;  ///< In order of round.
};

/// Bounds are rounded outward. Trails and neighbours past the format's limits are left out.
Bytes encode(const DenseNote& note);
std::optional<DenseNote> decode_dense_note(ByteView body);
/// Bodies of one start, in any order, as one much smaller body.
Bytes join_dense_notes(std::span<const Bytes> bodies);

}  // namespace meshtime
