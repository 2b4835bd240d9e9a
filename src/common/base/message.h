// The kinds of message that devices exchange. A message longer than one frame travels in fragments.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "common/base/bytes.h"
#include "common/base/ids.h"
#include "common/base/time.h"

namespace meshtime {

enum class MessageKind : std::uint8_t {
  beacon = 0,    ///< A time exchange with every neighbour.
  votes = 1,     ///< Signed votes for a lease, on their way to the datum.
  map = 2,       ///< Hop counts to landmarks.
  roster = 3,    ///< Roster updates.
  record = 4,    ///< Records, their copies and their acknowledgements.
  uplink = 5,    ///< Gateways' adverts.
  greeting = 6,  ///< When a device speaks and listens.
};

/// The rest serve records.
constexpr bool is_for_time(MessageKind kind) {
  return kind < MessageKind::record || kind == MessageKind::greeting;
}

struct Message {
  MessageKind kind = MessageKind::beacon;
  Bytes body;
  /// Non-zero if the sender needs the transmit timestamp.
  std::uint32_t stamp_token = 0;
  /// The one neighbour that needs it. Others may overhear it, or may not.
  std::optional<DeviceId> to;
};

/// When the last byte of a message arrived. If it came in one frame that its sender timed, how long that was.
struct Arrival {
  Counter counter;
  std::size_t frame_bytes = 0;
};

}  // namespace meshtime
