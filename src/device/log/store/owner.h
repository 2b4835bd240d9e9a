// The row that says whose disk this is.
#pragma once

#include <algorithm>

#include "device/record/layout.h"

namespace meshtime {

inline constexpr std::size_t kMaxRememberedNeighbours = 64;
inline constexpr std::size_t kMaxRememberedCompany = 16;

/// What a disk knows of the device's earlier entries.
enum class Past : std::uint8_t {
  whole,
  partial,  ///< Neighbours may hold entries that it knows nothing of.
  unknown,  ///< It was found empty, and those who may hold its entries have yet to be heard.
};

/// A fixed neighbour, and the devices that may hold its entries.
struct KnownNeighbour {
  DeviceId device = 0;
  std::vector<DeviceId> company;
  bool gone = false;  ///< It is kept only for its own sake, and is not waited for.
  /// With that: its `company` is instead some of those that it has told this disk, which was empty, to wait
  /// for.
  bool named = false;

  friend bool operator==(const KnownNeighbour&, const KnownNeighbour&) = default;
};

struct DiskOwner {
  DeviceId device = 0;
  std::optional<PublicKey> authority;  ///< The mine's. Earlier versions did not save it.
  Past past = Past::whole;
  std::uint64_t capacity = 0;  ///< The largest that the store has had room to be; 0 if not known.
  std::vector<KnownNeighbour> neighbours;
};

/// Added to the `Past`: the row has a capacity, and the company of each neighbour.
inline constexpr std::uint8_t kOwnerHasMore = 4;
/// Added to the size of its company, and twice if that is `named`.
inline constexpr std::size_t kNeighbourIsGone = kMaxRememberedCompany + 1;

inline Row owner_row(const DiskOwner& owner) {
  Writer out;
  out.reserve(64);
  out.word(owner.device);
  out.raw(owner.authority.value_or(PublicKey{}));
  out.byte(static_cast<std::uint8_t>(owner.past) + kOwnerHasMore);
  out.word(owner.capacity);
  for (const KnownNeighbour& neighbour : owner.neighbours) {
    out.varint(neighbour.device);
    out.varint(neighbour.company.size() + (neighbour.named ? 2 : neighbour.gone ? 1 : 0) * kNeighbourIsGone);
    for (const DeviceId device : neighbour.company) out.varint(device);
  }
  return {table_key(Table::owner), out.take()};
}

/// Absent if the row is damaged.
inline std::optional<DiskOwner> decode_owner(ByteView value) {
  Reader in(value);
  DiskOwner owner{in.word<DeviceId>()};
  if (in.done()) return owner;
  owner.authority = in.array<sizeof(PublicKey)>();
  const std::uint64_t flags = in.varint(2 * kOwnerHasMore - 1);
  owner.past = std::min(static_cast<Past>(flags % kOwnerHasMore), Past::unknown);
  if (flags >= kOwnerHasMore) owner.capacity = in.word<std::uint64_t>();
  const auto read_device = [&] { return static_cast<DeviceId>(in.varint(kMaxDevices)); };
  while (!in.rest().empty() && owner.neighbours.size() < kMaxRememberedNeighbours) {
    KnownNeighbour& neighbour = owner.neighbours.emplace_back(KnownNeighbour{read_device()});
    const std::size_t size = flags >= kOwnerHasMore ? in.varint(3 * kNeighbourIsGone - 1) : 0;
    neighbour.gone = size >= kNeighbourIsGone;
    neighbour.named = size >= 2 * kNeighbourIsGone;
    neighbour.company.resize(size % kNeighbourIsGone);
    std::ranges::generate(neighbour.company, read_device);
  }
  return in.done() ? std::optional(owner) : std::nullopt;
}

}  // namespace meshtime
