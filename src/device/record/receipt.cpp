#include "device/record/receipt.h"

#include <limits>

#include "device/record/entry.h"

namespace meshtime {
namespace {

void write_body(Writer& out, const Receipt& receipt) {
  out.byte(kRecordVersion);
  write_log_id(out, receipt.log);
  out.varint(receipt.seq);
  out.raw(receipt.hash);
  write_witness(out, receipt);
}

void write_body(Writer& out, const Acknowledgement& acknowledgement) {
  out.byte(kRecordVersion);
  write_log_id(out, acknowledgement.log);
  out.varint(acknowledgement.first);
  out.varint(acknowledgement.end);
  out.varint(acknowledgement.collector);
}

template <class Statement>
Bytes framed(ByteView before, const Statement& statement, ByteView after) {
  Writer out;
  out.reserve(160);
  out.raw(before);
  write_body(out, statement);
  out.raw(after);
  return out.take();
}

}  // namespace

void write_witness(Writer& out, const Receipt& receipt) {
  out.varint(std::uint64_t{receipt.holder} * 2 + (receipt.interval ? 1 : 0));
  if (!receipt.interval) return;
  out.word(static_cast<std::uint64_t>(receipt.interval->earliest.ns));
  out.varint(static_cast<std::uint64_t>(receipt.interval->width()));
}

void read_witness(Reader& in, Receipt& receipt) {
  constexpr Nanos kLargest = std::numeric_limits<Nanos>::max();
  const std::uint64_t holder = in.varint(std::uint64_t{kMaxDevices} * 2);
  receipt.holder = static_cast<DeviceId>(holder / 2);
  receipt.interval.reset();
  if (holder % 2 == 0) return;
  const MeshTime earliest{static_cast<Nanos>(in.word<std::uint64_t>())};
  receipt.interval = {earliest, earliest + in.natural(kLargest - std::max<Nanos>(0, earliest.ns))};
}

Bytes signed_bytes(const Receipt& receipt) { return framed(bytes_of("meshtime receipt"), receipt, {}); }

Bytes signed_bytes(const Acknowledgement& acknowledgement) {
  return framed(bytes_of("meshtime archived"), acknowledgement, {});
}

bool verify_receipt(const Receipt& receipt, const Roster& roster) {
  return receipt.holder != receipt.log.device &&
         roster.verify_past(receipt.holder, signed_bytes(receipt), receipt.signature);
}

bool verify_acknowledgement(const Acknowledgement& acknowledgement, const Roster& roster) {
  const auto signer = roster.entry(acknowledgement.collector);
  return signer && signer->collector &&
         roster.verify(acknowledgement.collector, signed_bytes(acknowledgement), acknowledgement.signature);
}

Bytes encode_receipt(const Receipt& receipt) { return framed({}, receipt, receipt.signature); }

Bytes encode_acknowledgement(const Acknowledgement& acknowledgement) {
  return framed({}, acknowledgement, acknowledgement.signature);
}

std::optional<Receipt> decode_receipt(ByteView bytes) {
  Reader in(bytes);
  if (in.byte() != kRecordVersion) return std::nullopt;
  Receipt receipt{.log = read_log_id(in), .seq = in.varint(kMaxSeq), .hash = in.array<32>()};
  read_witness(in, receipt);
  receipt.signature = in.array<64>();
  return in.done() ? std::optional(receipt) : std::nullopt;
}

std::optional<Acknowledgement> decode_acknowledgement(ByteView bytes) {
  Reader in(bytes);
  if (in.byte() != kRecordVersion) return std::nullopt;
  const Acknowledgement read{read_log_id(in), in.varint(kMaxSeq), in.varint(kMaxSeq + 1),
                             static_cast<DeviceId>(in.varint(kMaxDevices)), in.array<64>()};
  return in.done() && read.first < read.end ? std::optional(read) : std::nullopt;
}

}  // namespace meshtime
