// A tape: each call that one device was given, with what it did. It is good only for the code that made it.
#pragma once

#include <string_view>

#include "common/base/codec.h"
#include "device/node/device.h"

namespace meshtime::tape {

/// `phase` is no call: it names the calls since the last, which are then summed up.
enum class Kind : std::uint8_t {
  phase,
  roster,
  start,
  frame,
  sent,
  dropped,
  disk,
  calendar,
  timer,
  stamp,
  offer,
  answer
};
inline constexpr std::array<const char*, 12> kKindNames{"phase", "roster",  "start", "frame",
                                                        "sent",  "dropped", "disk",  "calendar",
                                                        "timer", "stamp",   "offer", "answer"};

/// On the tape, each call follows its length as a 32-bit word.
struct Call {
  Kind kind = Kind::phase;
  Counter now;
  Nanos reading = 0;         ///< Of the counter at an arrival or an event, or of the calendar.
  std::uint64_t number = 0;  ///< A channel, token or ticket.
  ByteView bytes;
  ByteView work_done;  ///< What `Identity::work_done_at` gave during the call, as zigzag varints.
  ByteView result;     ///< From `describe`.
};

Bytes encode(const Call& call);
std::optional<Call> decode_call(ByteView bytes);

/// All but its roster and `work_done_at`.
Bytes encode(const Identity& identity);
Identity decode_identity(ByteView bytes);
Bytes encode(const DiskResult& result);
DiskResult decode_disk_result(ByteView bytes);

/// Everything that a device which is no gateway asks of its driver.
Bytes describe(const DeviceOutput& output, Counter next_timer);
Bytes describe(const Answer& answer);
/// Whether `describe` would give these bytes. They hold no copy, which would count as the device's memory.
bool matches(const DeviceOutput& output, Counter next_timer, ByteView described);
bool matches(const Answer& answer, ByteView described);

}  // namespace meshtime::tape
