#include "device/lineage/items.h"

namespace meshtime {
namespace {

enum Type : std::uint8_t { kPart = 1, kEntry, kAsk, kReceipt, kNeed, kCheckpoint, kEarshot, kFirstLetter };

DeviceId read_device(Reader& in) { return static_cast<DeviceId>(in.varint(kMaxDevices)); }

void write(Writer& out, const BlobItem& item) {
  out.byte(item.entry ? kEntry : kPart);
  out.varint(item.issuer);
  out.sized(item.bytes);
}

void write(Writer& out, const AskItem& item) {
  out.byte(kAsk);
  out.varint(item.issuer);
  out.raw(item.entry);
  write_devices(out, item.holders);
}

void write(Writer& out, const ReceiptItem& item) {
  out.byte(kReceipt);
  out.word(item.entry);
  write_witness(out, item.receipt);
  out.raw(item.receipt.signature);
}

void write(Writer& out, const NeedItem& item) {
  out.byte(kNeed);
  out.word(item.entry);
  out.varint(item.holder);
  out.varint(item.lacking);
}

void write(Writer& out, const CheckpointItem& item) {
  out.byte(kCheckpoint);
  out.sized(item.bytes);
}

void write(Writer& out, const NeighbourListItem& item) {
  out.byte(kEarshot);
  out.varint(item.device);
  write_devices(out, item.hears);
}

void write_unsigned(Writer& out, const SignedItem& letter) {
  out.byte(static_cast<std::uint8_t>(kFirstLetter + static_cast<std::uint8_t>(letter.kind)));
  out.varint(letter.from);
  out.varint(letter.to);
  out.sized(letter.body);
}

void write(Writer& out, const SignedItem& letter) {
  write_unsigned(out, letter);
  out.raw(letter.signature);
}

Item read_any(Reader& in) {
  const std::uint8_t type = in.byte();
  switch (type) {
    case kPart:
    case kEntry:
      return BlobItem{read_device(in), type == kEntry, in.raw(in.varint(kMaxPartBytes))};
    case kAsk:
      return AskItem{read_device(in), in.array<sizeof(Tag)>(), read_devices(in, kMaxAsked)};
    case kReceipt: {
      ReceiptItem item{in.word<ShortTag>()};
      read_witness(in, item.receipt);
      item.receipt.signature = in.array<64>();
      return item;
    }
    case kNeed:
      return NeedItem{in.word<ShortTag>(), read_device(in), static_cast<std::uint32_t>(in.varint(~0U))};
    case kCheckpoint:
      return CheckpointItem{in.sized()};
    case kEarshot:
      return NeighbourListItem{read_device(in), read_devices(in, kMaxListedNeighbours)};
    default:
      break;
  }
  const auto kind = static_cast<SignedItem::Kind>(type - kFirstLetter);
  if (kind > SignedItem::Kind::supply) in.fail();
  return SignedItem{kind, read_device(in), read_device(in), in.sized(), in.array<64>()};
}

}  // namespace

ShortTag shorten(const Tag& tag) { return Reader(tag).word<ShortTag>(); }

Bytes signed_bytes(const SignedItem& letter) {
  Writer out;
  out.raw(bytes_of("meshtime letter"));
  write_unsigned(out, letter);
  return out.take();
}

Bytes encode_item(const Item& item) {
  Writer out;
  out.reserve(96);
  std::visit([&](const auto& known) { write(out, known); }, item);
  return out.take();
}

std::optional<Item> read_item(Reader& in) {
  if (in.rest().empty()) return std::nullopt;
  Item item = read_any(in);
  if (!in.ok()) return std::nullopt;
  return item;
}

void write_devices(Writer& out, const std::vector<DeviceId>& devices) {
  out.varint(devices.size());
  for (const DeviceId device : devices) out.varint(device);
}

std::vector<DeviceId> read_devices(Reader& in, std::size_t most) {
  std::vector<DeviceId> devices(in.varint(most));
  for (DeviceId& device : devices) device = read_device(in);
  return devices;
}

}  // namespace meshtime
