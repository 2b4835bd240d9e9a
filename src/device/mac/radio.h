// What a device asks of its radio: frames to broadcast, and spans in which to listen.
#pragma once

#include <cstdint>

#include "common/base/message.h"

namespace meshtime {

/// All but `queued` need `Ratings::timed_frames`.
enum class Departure : std::uint8_t {
  queued,  ///< It waits for earlier frames and for a clear channel.
  /// It leaves at `at`, which is at least `kTimedNotice + detect_ns + switch_ns` ahead, or is dropped.
  timed,
  /// It leaves `switch_ns + kAnswerGap` after the arrival of the frame whose `on_frame` call emitted it, on
  /// that frame's channel, without sensing the air. An answer cannot be answered.
  answer,
};

inline constexpr Nanos kTimedNotice = 300 * kMicrosecond;
inline constexpr Nanos kAnswerGap = 200 * kMicrosecond;

struct OutgoingFrame {
  Bytes bytes;
  MessageKind kind = MessageKind::beacon;
  std::uint32_t stamp_token = 0;  ///< If non-zero, report its fate with `on_sent` or `on_dropped`.
  std::uint8_t channel = 0;
  Departure departure = Departure::queued;
  Counter at;
  /// When the work that it depends on is done. A queued frame is held until then, and any other that is due
  /// sooner is dropped.
  Counter not_before;
  /// A queued frame that has not found a clear channel by then is dropped, with no report.
  Counter not_after = Counter::never();
};

/// The receiver must be able to hear a frame that begins on `channel` within `span`. The driver allows for
/// waking, switching and detection around it, as far as the spans on either side leave room.
struct Listening {
  Interval<Counter> span;
  std::uint8_t channel = 0;
};

}  // namespace meshtime
