// The items that make up a message of the kind `record`. See docs/formats-records.md.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "device/record/packed.h"
#include "device/record/receipt.h"

namespace meshtime {

inline constexpr std::size_t kMaxAsked = 8;
inline constexpr std::size_t kMaxListedNeighbours = 64;

/// Enough of an entry's tag for its issuer to tell which is meant.
using ShortTag = std::uint32_t;
ShortTag shorten(const Tag& tag);

/// Bytes that every neighbour keeps for a moment, in case it is asked to hold them.
struct BlobItem {
  DeviceId issuer = 0;
  bool entry = false;  ///< A packed entry, as opposed to a part or terms.
  ByteView bytes;
};

/// Asks these holders to store an entry and answer in this order; with none named, anybody.
struct AskItem {
  DeviceId issuer = 0;
  Tag entry{};
  std::vector<DeviceId> holders;
};

struct ReceiptItem {
  ShortTag entry = 0;
  Receipt receipt;  ///< Only the holder, interval and signature travel.
};

/// A holder lacks these: bit 0 for the entry itself, and bit N + 1 for its Nth blob.
struct NeedItem {
  ShortTag entry = 0;
  DeviceId holder = 0;
  std::uint32_t lacking = 0;
};

struct CheckpointItem {
  ByteView bytes;
};

/// The fixed neighbours that a device hears. It is unsigned, and only guides the choice of holders.
struct NeighbourListItem {
  DeviceId device = 0;
  std::vector<DeviceId> hears;
};

/// A signed statement from one device to another.
struct SignedItem {
  enum class Kind : std::uint8_t {
    decline,    ///< "I have no room for this entry."
    query,      ///< "Which of my logs do you hold?" It goes to all, so `to` is the sender.
    inventory,  ///< The answer to a query.
    fetch,      ///< "Send me these entries of mine."
    supply,     ///< The answer to a fetch, after the blobs.
  };
  Kind kind = Kind::decline;
  DeviceId from = 0;
  DeviceId to = 0;
  ByteView body;
  Signature signature{};
};

Bytes signed_bytes(const SignedItem& letter);

using Item =
    std::variant<BlobItem, AskItem, ReceiptItem, NeedItem, CheckpointItem, NeighbourListItem, SignedItem>;

Bytes encode_item(const Item& item);
/// The next item of an untrusted message, which its views point into. Absent at the end or at a bad item.
std::optional<Item> read_item(Reader& in);

void write_devices(Writer& out, const std::vector<DeviceId>& devices);
std::vector<DeviceId> read_devices(Reader& in, std::size_t most);

}  // namespace meshtime
