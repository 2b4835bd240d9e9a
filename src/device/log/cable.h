// What a gateway asks of its cable: to archive records, and to carry messages to other gateways.
#pragma once

#include <cstdint>
#include <vector>

#include "common/base/disk.h"
#include "common/base/ids.h"

namespace meshtime {

/// Entries, their evidence and receipts, and checkpoints, laid out as on a device's disk. All are verified.
struct ArchiveBatch {
  std::uint64_t token = 0;
  std::vector<Row> rows;
};

inline constexpr std::size_t kMaxCableBytes = 64'000;

/// It may be lost, repeated or late.
struct CableMessage {
  DeviceId to = 0;
  Bytes bytes;
};

}  // namespace meshtime
