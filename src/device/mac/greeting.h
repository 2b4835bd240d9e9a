// The message with which a device tells a neighbour when it speaks and listens.
#pragma once

#include "common/base/codec.h"
#include "device/mac/neighbour_table.h"

namespace meshtime {

/// Later versions may add bytes.
struct Greeting {
  static constexpr std::size_t kLongestBytes = 10;

  bool sleeps = false;
  Sighting sighting;
  bool thinned = false;  ///< See `Station`.
};

/// `at` is one notice before the frame leaves.
inline Bytes encode_greeting(const MacContext& context, bool sleeps, Uptime at) {
  Writer out;
  out.word(context.hopping.phase_of(at));
  out.natural(remainder_of(context.rounds.at(at.ns), context.pace.period) / kMicrosecond);
  out.natural(2 * context.slot + (sleeps ? 1 : 0));
  if (context.thinned) out.natural(1);
  return out.take();
}

inline std::optional<Greeting> decode_greeting(ByteView bytes, const MacContext& context, Uptime at) {
  Reader in(bytes);
  const Nanos uptime = context.hopping.time_of(in.word<std::uint16_t>());
  const Nanos round = in.natural(context.pace.period / kMicrosecond) * kMicrosecond;
  const std::int64_t slot = in.natural(2 * context.pace.slots - 1);
  if (!in.ok()) return std::nullopt;
  const bool thinned = context.pace.encore_gap != 0 && in.word<std::uint8_t>() % 2 != 0 && in.ok();
  return Greeting{slot % 2 != 0, {at, slot / 2, round, uptime, context.ratings.timed_frames}, thinned};
}

}  // namespace meshtime
