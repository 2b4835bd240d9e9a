#include "device/lineage/copy_reply.h"

namespace meshtime {

Bytes no_room_text(const Tag& entry) {
  Writer out;
  out.raw(bytes_of("meshtime no room"));
  out.raw(entry);
  return out.take();
}

Bytes encode_copy_reply(const CopyReply& reply) {
  Writer out;
  out.varint(reply.index());
  if (const auto* receipt = std::get_if<Receipt>(&reply)) write_short_receipt(out, *receipt);
  if (const auto* lacks = std::get_if<Lacks>(&reply)) out.varint(lacks->wants);
  if (const auto* no_room = std::get_if<NoRoom>(&reply)) out.raw(no_room->signature);
  return out.take();
}

std::optional<CopyReply> decode_copy_reply(ByteView bytes) {
  Reader in(bytes);
  const std::uint64_t kind = in.varint(std::variant_size_v<CopyReply> - 1);
  CopyReply reply;
  if (kind == 0) reply = read_short_receipt(in);
  if (kind == 1) reply = Lacks{static_cast<std::uint32_t>(in.varint(~0U))};
  if (kind == 2) reply = NoRoom{in.array<sizeof(Signature)>()};
  return in.done() ? std::optional(std::move(reply)) : std::nullopt;
}

}  // namespace meshtime
