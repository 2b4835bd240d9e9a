// What one gateway sends to another over their cables.
#pragma once

#include "common/base/bytes.h"
#include "common/base/ids.h"

namespace meshtime {

inline constexpr std::size_t kMaxCableBytes = 64'000;

/// It may be lost, repeated or late.
struct CableMessage {
  DeviceId to = 0;
  Bytes bytes;
  bool is_greeting = false;  ///< It tells nothing of the mine, so it may go to an unproven address.
};

/// What the hosts of two gateways tell each other. The devices only see that it is authentic and fresh.
struct Bulletin {
  DeviceId gateway = 0;  ///< The other one.
  Bytes bytes;
};

}  // namespace meshtime
