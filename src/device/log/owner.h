// The row that says whose disk this is.
#pragma once

#include "device/record/layout.h"

namespace meshtime {

inline constexpr std::size_t kMaxRememberedNeighbours = 64;

struct DiskOwner {
  DeviceId device = 0;
  std::optional<PublicKey> authority;  ///< The mine's. Earlier versions did not save it.
  /// Neighbours may hold entries of this device's that the disk knows nothing of.
  bool may_lack_entries = false;
  std::vector<DeviceId> neighbours;  ///< Fixed ones.
};

inline Row owner_row(DeviceId device, const PublicKey& authority, bool may_lack_entries,
                     const std::vector<DeviceId>& neighbours = {}) {
  Writer out;
  out.word(device);
  out.raw(authority);
  out.byte(may_lack_entries ? 1 : 0);
  for (const DeviceId neighbour : neighbours) out.varint(neighbour);
  return {table_key(Table::owner), out.take()};
}

/// Absent if the row is damaged.
inline std::optional<DiskOwner> decode_owner(ByteView value) {
  Reader in(value);
  DiskOwner owner{in.word<DeviceId>()};
  if (in.done()) return owner;
  owner.authority = in.array<sizeof(PublicKey)>();
  owner.may_lack_entries = in.varint(1) == 1;
  while (!in.rest().empty() && owner.neighbours.size() < kMaxRememberedNeighbours)
    owner.neighbours.push_back(static_cast<DeviceId>(in.varint(kMaxDevices)));
  return in.done() ? std::optional(owner) : std::nullopt;
}

}  // namespace meshtime
