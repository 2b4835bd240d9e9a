// The messages of the kind `record`. See docs/formats-records.md.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "common/crypto/crypto.h"
#include "device/lineage/range_set.h"

namespace meshtime {

inline constexpr std::size_t kMaxNamed = 7;
inline constexpr std::size_t kMaxTrain = 16;
inline constexpr std::size_t kMaxGaps = 8;
inline constexpr std::size_t kMaxTransferBytes = 65'535;
inline constexpr std::size_t kMaxListedNeighbours = 64;

/// Tells one sender's transfers apart.
using Serial = std::uint16_t;

/// One frame of a transfer. With no bytes, it only asks for an answer.
struct PieceItem {
  DeviceId from = 0;
  Serial serial = 0;
  bool urgent = false;          ///< A client is waiting.
  std::size_t following = 0;    ///< Frames still to come in this train.
  std::vector<DeviceId> named;  ///< These answer after the train, in this order.
  std::size_t total = 0;
  std::size_t offset = 0;
  ByteView bytes;
  bool more_soon = false;  ///< It is urgent, and so many stamps are being asked for that another will follow.
};

/// A named neighbour's answer to a train: the bytes that it still lacks, or else its reply.
struct AnswerItem {
  DeviceId from = 0;
  DeviceId to = 0;
  Serial serial = 0;
  std::vector<RangeSet::Range> gaps;
  ByteView reply;
  bool urgent = false;  ///< As the pieces were.
};

struct CheckpointItem {
  ByteView bytes;
};

/// The fixed neighbours that a device hears. It is unsigned, and only guides the choice of holders.
struct NeighbourListItem {
  DeviceId device = 0;
  std::vector<DeviceId> hears;
  /// For each of them, a checksum of the list that the sender has from it.
  std::vector<std::uint8_t> has;
  /// Bit N: the Nth should answer, as the sender lacks its list, or its word that it has this one.
  std::uint64_t wanted = 0;
};

/// A signed statement from one device to another.
struct SignedItem {
  enum class Kind : std::uint8_t {
    query,      ///< "Which of my logs do you hold?" It goes to all, so `to` is the sender.
    inventory,  ///< The answer to a query.
    fetch,      ///< "Send me these entries."
    supply,     ///< The answer to a fetch.
  };
  Kind kind = Kind::query;
  DeviceId from = 0;
  DeviceId to = 0;
  ByteView body;
  Signature signature{};
};

Bytes signed_bytes(const SignedItem& letter);

using Item = std::variant<PieceItem, AnswerItem, CheckpointItem, NeighbourListItem, SignedItem>;

Bytes encode_item(const Item& item);
/// Takes an untrusted message, which the views in the result point into.
std::optional<Item> decode_item(ByteView message);

void write_devices(Writer& out, const std::vector<DeviceId>& devices);
std::vector<DeviceId> read_devices(Reader& in, std::size_t most);

}  // namespace meshtime
