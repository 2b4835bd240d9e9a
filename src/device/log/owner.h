// The row that says whose disk this is.
#pragma once

#include "device/record/layout.h"

namespace meshtime {

inline constexpr std::size_t kMaxRememberedNeighbours = 64;

/// What a disk knows of the device's earlier entries.
enum class Past : std::uint8_t {
  whole,
  partial,  ///< Neighbours may hold entries that it knows nothing of.
  unknown,  ///< It was found empty, and no neighbour has answered since.
};

struct DiskOwner {
  DeviceId device = 0;
  std::optional<PublicKey> authority;  ///< The mine's. Earlier versions did not save it.
  Past past = Past::whole;
  std::uint64_t capacity = 0;        ///< The largest that the store has had room to be; 0 if not known.
  std::vector<DeviceId> neighbours;  ///< Fixed ones.
};

/// Added to the `Past`.
inline constexpr std::uint8_t kOwnerHasCapacity = 4;

inline Row owner_row(const DiskOwner& owner) {
  Writer out;
  out.reserve(64);
  out.word(owner.device);
  out.raw(owner.authority.value_or(PublicKey{}));
  out.byte(static_cast<std::uint8_t>(owner.past) + kOwnerHasCapacity);
  out.word(owner.capacity);
  for (const DeviceId neighbour : owner.neighbours) out.varint(neighbour);
  return {table_key(Table::owner), out.take()};
}

/// Absent if the row is damaged.
inline std::optional<DiskOwner> decode_owner(ByteView value) {
  Reader in(value);
  DiskOwner owner{in.word<DeviceId>()};
  if (in.done()) return owner;
  owner.authority = in.array<sizeof(PublicKey)>();
  const std::uint64_t flags = in.varint(2 * kOwnerHasCapacity - 1);
  owner.past = std::min(static_cast<Past>(flags % kOwnerHasCapacity), Past::unknown);
  if (flags >= kOwnerHasCapacity) owner.capacity = in.word<std::uint64_t>();
  while (!in.rest().empty() && owner.neighbours.size() < kMaxRememberedNeighbours)
    owner.neighbours.push_back(static_cast<DeviceId>(in.varint(kMaxDevices)));
  return in.done() ? std::optional(owner) : std::nullopt;
}

}  // namespace meshtime
