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
};

}  // namespace meshtime
