// What the bounds may assume about oscillators and the radio. The roster states these, signed.
#pragma once

#include <cstddef>
#include <cstdint>

#include "common/base/time.h"

namespace meshtime {

struct Ratings {
  std::int64_t offset_ppb = 50 * kPpm;     ///< A counter's rate is within this of true. At most 200 ppm.
  std::int64_t shock_ppb = 1 * kPpm;       ///< The largest step of a rate; at most one in 60 s.
  std::int64_t wander_ppb_s = 10;          ///< How fast a fixed device's rate may change.
  std::int64_t vehicle_wander_ppb_s = 50;  ///< The same for a vehicle.
  Nanos tick_ns = 63;                      ///< A reading is less than this behind the counter. Rounded up.
  Nanos fixed_delay_ns = 200'000;          ///< The least delay of an empty frame. Rounded down.
  std::int64_t bit_rate = 1'000'000;       ///< Bits a second, or 0 where length adds no certain delay.
  std::int64_t max_frame_bytes = 1024;     ///< At least 80.

  // The schedule rests on these, and no bound does.
  std::int64_t channels = 1;  ///< Numbered from 0; at most 256. A radio uses one at a time.
  Nanos switch_ns = 0;  ///< It is deaf this long after changing channel, and between hearing and sending.
  Nanos detect_ns = 0;  ///< It must be on for this much of a frame's start. Sensing takes as long.
  /// The radio takes its own timestamps, and can send timed frames and answers. Beacons then keep to their
  /// turns, and receivers listen for less long; that gain was not measured by itself. Off, as a radio that
  /// cannot do so would miss its turns. Turn it on if every radio can. See
  /// journal/air/one-owner-of-the-air.md.
  bool timed_frames = false;

  /// Those that a record states.
  [[nodiscard]] constexpr Ratings of_bounds() const {
    return {offset_ppb, shock_ppb,      wander_ppb_s, vehicle_wander_ppb_s,
            tick_ns,    fixed_delay_ns, bit_rate,     max_frame_bytes};
  }

  [[nodiscard]] constexpr Nanos air_time(std::size_t bytes) const {
    return bit_rate == 0 ? 0 : static_cast<Nanos>(bytes) * 8 * kSecond / bit_rate;
  }
  /// The least true time from the sender's timestamp to a receiver's.
  [[nodiscard]] constexpr Nanos floor(std::size_t bytes) const { return fixed_delay_ns + air_time(bytes); }
  friend constexpr bool operator==(const Ratings&, const Ratings&) = default;
};

}  // namespace meshtime
