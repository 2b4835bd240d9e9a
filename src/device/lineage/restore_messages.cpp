#include "device/lineage/restore_messages.h"

namespace meshtime {
namespace {

Writer start(BootId boot, std::initializer_list<std::uint64_t> numbers) {
  Writer out;
  out.word(boot);
  for (const std::uint64_t number : numbers) out.varint(number);
  return out;
}

template <class Body>
std::optional<Body> if_whole(const Reader& in, Body body) {
  return in.done() ? std::optional(std::move(body)) : std::nullopt;
}

}  // namespace

Bytes encode(const Query& query) {
  Writer out = start(query.boot, {query.serial});
  write_devices(out, query.answered);
  return out.take();
}

Bytes encode(const Inventory& inventory) {
  Writer out = start(inventory.boot, {});
  out.word(inventory.holder_boot);
  out.varint(inventory.logs.size());
  for (const Inventory::Held& held : inventory.logs) {
    out.word(held.log);
    out.varint(held.end);
    out.varint(held.end_at_start);
  }
  return out.take();
}

Bytes encode(const Fetch& fetch) {
  Writer out = start(fetch.boot, {fetch.serial});
  write_log_id(out, fetch.log);
  out.varint(fetch.span.first);
  out.varint(fetch.span.end);
  return out.take();
}

Bytes encode(const Supply& supply) {
  Writer out = start(supply.boot, {supply.serial, supply.next});
  out.sized(supply.batch);
  return out.take();
}

std::optional<Query> decode_query(ByteView body) {
  Reader in(body);
  return if_whole(in, Query{in.word<BootId>(), in.varint(), read_devices(in, kMaxAnswered)});
}

std::optional<Inventory> decode_inventory(ByteView body) {
  Reader in(body);
  Inventory inventory{in.word<BootId>(), in.word<BootId>()};
  inventory.logs.resize(in.varint(kMaxInventory));
  for (Inventory::Held& held : inventory.logs)
    held = {in.word<BootId>(), in.varint(kMaxSeq + 1), in.varint(kMaxSeq + 1)};
  return if_whole(in, std::move(inventory));
}

std::optional<Fetch> decode_fetch(ByteView body) {
  Reader in(body);
  return if_whole(
      in,
      Fetch{in.word<BootId>(), in.varint(), read_log_id(in), {in.varint(kMaxSeq), in.varint(kMaxSeq + 1)}});
}

std::optional<Supply> decode_supply(ByteView body) {
  Reader in(body);
  return if_whole(in, Supply{in.word<BootId>(), in.varint(), in.varint(kMaxSeq + 1), in.sized()});
}

}  // namespace meshtime
