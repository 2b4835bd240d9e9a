#include "device/lineage/items.h"

#include "device/roster/roster.h"

namespace meshtime {
namespace {

enum Type : std::uint8_t {
  kUrgentPiece = 1,
  kPiece,
  kGaps,
  kReply,
  kCheckpoint,
  kNeighbourList,
  kPieceWithMoreSoon,
  kUrgentGaps,
  kUrgentReply,
  kFirstLetter
};

DeviceId read_device(Reader& in) { return static_cast<DeviceId>(in.varint(kMaxDevices)); }
ByteView read_rest(Reader& in) { return in.raw(in.rest().size()); }

void write(Writer& out, const PieceItem& item) {
  out.byte(!item.urgent ? kPiece : item.more_soon ? kPieceWithMoreSoon : kUrgentPiece);
  out.varint(item.from);
  out.word(item.serial);
  out.varint(item.named.size() * kMaxTrain + item.following);
  for (const DeviceId device : item.named) out.varint(device);
  out.varint(item.total);
  out.varint(item.offset);
  out.raw(item.bytes);
}

PieceItem read_piece(Reader& in, std::uint8_t type) {
  PieceItem item{read_device(in), in.word<Serial>(), type != kPiece};
  item.more_soon = type == kPieceWithMoreSoon;
  const std::size_t counts = in.varint((kMaxNamed + 1) * kMaxTrain - 1);
  item.following = counts % kMaxTrain;
  item.named.resize(counts / kMaxTrain);
  for (DeviceId& device : item.named) device = read_device(in);
  item.total = in.varint(kMaxTransferBytes);
  item.offset = in.varint(item.total);
  item.bytes = read_rest(in);
  if (item.total == 0 || item.bytes.size() > item.total - item.offset) in.fail();
  return item;
}

void write(Writer& out, const AnswerItem& item) {
  out.byte(item.gaps.empty() ? (item.urgent ? kUrgentReply : kReply) : (item.urgent ? kUrgentGaps : kGaps));
  out.varint(item.from);
  out.varint(item.to);
  out.word(item.serial);
  for (const RangeSet::Range gap : item.gaps) {
    out.varint(gap.first);
    out.varint(gap.end - gap.first);
  }
  out.raw(item.reply);
}

AnswerItem read_answer(Reader& in, bool gaps, bool urgent) {
  AnswerItem item{read_device(in), read_device(in), in.word<Serial>()};
  item.urgent = urgent;
  if (!gaps) item.reply = read_rest(in);
  while (gaps && item.gaps.size() < kMaxGaps && (item.gaps.empty() || !in.rest().empty())) {
    const std::size_t first = in.varint(kMaxTransferBytes);
    item.gaps.push_back({first, first + in.varint(kMaxTransferBytes - first)});
  }
  return item;
}

void write(Writer& out, const CheckpointItem& item) {
  out.byte(kCheckpoint);
  out.raw(item.bytes);
}

void write(Writer& out, const NeighbourListItem& item) {
  out.byte(kNeighbourList);
  out.varint(item.device);
  write_devices(out, item.hears);
  out.raw(item.has);
  out.varint(item.wanted);
}

NeighbourListItem read_neighbour_list(Reader& in) {
  NeighbourListItem item{read_device(in), read_devices(in, kMaxListedNeighbours)};
  item.has.resize(item.hears.size());
  for (std::uint8_t& checksum : item.has) checksum = in.byte();
  item.wanted = in.varint();
  return item;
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
    case kUrgentPiece:
    case kPiece:
    case kPieceWithMoreSoon:
      return read_piece(in, type);
    case kGaps:
    case kReply:
      return read_answer(in, type == kGaps, false);
    case kUrgentGaps:
    case kUrgentReply:
      return read_answer(in, type == kUrgentGaps, true);
    case kCheckpoint:
      return CheckpointItem{read_rest(in)};
    case kNeighbourList:
      return read_neighbour_list(in);
    default:
      break;
  }
  const auto kind = static_cast<SignedItem::Kind>(type - kFirstLetter);
  if (kind > SignedItem::Kind::supply) in.fail();
  return SignedItem{kind, read_device(in), read_device(in), in.sized(), in.array<64>()};
}

}  // namespace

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

std::optional<Item> decode_item(ByteView message) {
  Reader in(message);
  Item item = read_any(in);
  if (!in.done()) return std::nullopt;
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
