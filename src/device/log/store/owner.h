// The row that says whose disk this is.
#pragma once

#include "device/record/layout.h"

namespace meshtime {

inline constexpr std::size_t kMaxRememberedNeighbours = 64;

struct DiskOwner {
  DeviceId device = 0;
  std::optional<PublicKey> authority;  ///< The mine's. Earlier versions did not save it.
  std::uint64_t capacity = 0;          ///< The largest that the store has had room to be; 0 if not known.
  std::vector<DeviceId> neighbours;    ///< The fixed ones.
  std::optional<PublicKey> key;        ///< One of the device's, which outlasts its number. Saved since 0.6.
  std::vector<DeviceId> strays;        ///< Those that it has heard by a way that the survey lacks. Since 0.7.
};

/// In its flags: the row has a capacity, and a list after each neighbour.
inline constexpr std::uint8_t kOwnerHasMore = 4;
inline constexpr std::uint8_t kOwnerHasKey = 8;
inline constexpr std::uint8_t kOwnerHasStrays = 16;
/// Only version 0.4 filled those lists. It added this to the size of one that was of no present neighbour.
inline constexpr std::size_t kNeighbourIsGone = 17;

inline Row owner_row(const DiskOwner& owner) {
  Writer out;
  out.reserve(64);
  out.word(owner.device);
  out.raw(owner.authority.value_or(PublicKey{}));
  out.varint(kOwnerHasMore + (owner.key ? kOwnerHasKey : 0U) + (owner.strays.empty() ? 0U : kOwnerHasStrays));
  out.word(owner.capacity);
  if (owner.key) out.raw(*owner.key);
  if (!owner.strays.empty()) out.varint(owner.strays.size());
  for (const DeviceId stray : owner.strays) out.varint(stray);
  for (const DeviceId neighbour : owner.neighbours) {
    out.varint(neighbour);
    out.varint(0);
  }
  return {table_key(Table::owner), out.take()};
}

/// Absent if the row is damaged.
inline std::optional<DiskOwner> decode_owner(ByteView value) {
  Reader in(value);
  DiskOwner owner{in.word<DeviceId>()};
  if (in.done()) return owner;
  owner.authority = in.array<sizeof(PublicKey)>();
  const std::uint64_t flags = in.varint(2 * kOwnerHasStrays - 1);
  if (flags >= kOwnerHasMore) owner.capacity = in.word<std::uint64_t>();
  if ((flags & kOwnerHasKey) != 0) owner.key = in.array<sizeof(PublicKey)>();
  const auto read_device = [&] { return static_cast<DeviceId>(in.varint(kMaxDevices)); };
  if (flags >= kOwnerHasStrays) owner.strays.resize(in.varint(kMaxRememberedNeighbours));
  for (DeviceId& stray : owner.strays) stray = read_device();
  while (!in.rest().empty() && owner.neighbours.size() < kMaxRememberedNeighbours) {
    const DeviceId neighbour = read_device();
    const std::size_t size = flags >= kOwnerHasMore ? in.varint(3 * kNeighbourIsGone - 1) : 0;
    for (std::size_t left = size % kNeighbourIsGone; left > 0; --left) read_device();
    if (size < kNeighbourIsGone) owner.neighbours.push_back(neighbour);
  }
  return in.done() ? std::optional(owner) : std::nullopt;
}

}  // namespace meshtime
