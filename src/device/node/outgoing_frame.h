// A frame to broadcast to every neighbour.
#pragma once

#include <cstdint>

#include "common/base/message.h"

namespace meshtime {

struct OutgoingFrame {
  Bytes bytes;
  MessageKind kind = MessageKind::beacon;
  std::uint32_t stamp_token = 0;  ///< If non-zero, report the transmit timestamp with `on_sent`.
};

}  // namespace meshtime
