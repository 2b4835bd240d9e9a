#include "device/record/receipt.h"

#include <limits>
#include <numeric>

#include "common/base/text.h"

namespace meshtime {
namespace {

constexpr std::uint8_t kAcknowledgementVersion = 1;
constexpr std::uint8_t kFirstChained = 3;
constexpr std::string_view kFileMagic = "meshtime receipts\n";
constexpr std::size_t kMaxReceiptsInFile = 64;
constexpr unsigned kHeld = 1, kMesh = 2, kGroup = 4, kTruth = 8, kAge = 16, kGain = 32, kEra = 64;
constexpr unsigned kFirstVersion = 128;  ///< In place of the flags above.

void write_first_witness(Writer& out, const Receipt& receipt) {
  out.varint(std::uint64_t{receipt.holder} * 2 + (receipt.interval ? 1 : 0));
  if (!receipt.interval) return;
  out.word(static_cast<std::uint64_t>(receipt.interval->earliest.ns));
  out.varint(static_cast<std::uint64_t>(receipt.interval->width()));
}

void read_first_witness(Reader& in, Receipt& receipt) {
  constexpr Nanos kLargest = std::numeric_limits<Nanos>::max();
  const std::uint64_t holder = in.varint(std::uint64_t{kMaxDevices} * 2);
  receipt.version = 1;
  receipt.holder = static_cast<DeviceId>(holder / 2);
  if (holder % 2 == 0) return;
  const MeshTime earliest{static_cast<Nanos>(in.word<std::uint64_t>())};
  receipt.interval = {earliest, earliest + in.natural(kLargest - std::max<Nanos>(0, earliest.ns))};
}

template <class T>
void round_outward(std::optional<Interval<T>>& bounds) {
  if (!bounds) return;
  const Nanos earliest = divide_down(bounds->earliest.ns, kMicrosecond);
  const Nanos latest = divide_up(bounds->latest.ns, kMicrosecond);
  bounds.reset();
  if (-kMaxReceiptMicros <= earliest && earliest <= latest && latest <= kMaxReceiptMicros)
    bounds = {{earliest * kMicrosecond}, {latest * kMicrosecond}};
}

/// Writes microseconds, counted from `near`: the start of the interval before.
template <class T>
void write_bounds(Writer& out, const std::optional<Interval<T>>& bounds, Nanos& near) {
  if (!bounds) return;
  const Nanos earliest = bounds->earliest.ns / kMicrosecond;
  out.zigzag(earliest - near);
  out.natural(bounds->latest.ns / kMicrosecond - earliest);
  near = earliest;
}

template <class T>
Interval<T> read_bounds(Reader& in, Nanos& near) {
  near += in.zigzag(2 * kMaxReceiptMicros);
  const Nanos latest = near + in.natural(2 * kMaxReceiptMicros);
  if (near >= -kMaxReceiptMicros && latest <= kMaxReceiptMicros)
    return {{near * kMicrosecond}, {latest * kMicrosecond}};
  in.fail();
  return {};
}

unsigned flags_of(const Receipt& receipt) {
  const ReadingBounds& reading = receipt.reading;
  return (receipt.interval ? kHeld : 0) | (reading.interval ? kMesh : 0) |
         (reading.group_interval ? kGroup : 0) | (reading.true_interval ? kTruth : 0) |
         (reading.age ? kAge : 0) | (receipt.gain_ppm != 0 ? kGain : 0) | (receipt.era != 0 ? kEra : 0);
}

bool fits(const Receipt& receipt) {
  Writer out;
  write_witness(out, receipt);
  return out.view().size() <= kMaxWitnessBytes;
}

void write_testimony(Writer& out, const Receipt& receipt) {
  out.byte(receipt.version);
  write_log_id(out, receipt.log);
  out.varint(receipt.seq);
  out.raw(receipt.hash);
  receipt.version == 1 ? write_first_witness(out, receipt) : write_witness(out, receipt);
}

void write_body(Writer& out, const Receipt& receipt) {
  write_testimony(out, receipt);
  if (receipt.version < kFirstChained) return;
  const bool extends = receipt.before != Digest{};
  out.varint(2 * receipt.later.size() + (extends ? 1 : 0));
  if (extends) out.raw(receipt.before);
  for (const Digest& testimony : receipt.later) out.raw(testimony);
}

void read_chain(Reader& in, Receipt& receipt) {
  const std::uint64_t head = in.varint(2 * kMaxLaterTestimonies + 1);
  if (head % 2 != 0) receipt.before = in.array<sizeof(Digest)>();
  if (head % 2 != 0 && receipt.before == Digest{}) in.fail();
  receipt.later.resize(head / 2);
  for (Digest& testimony : receipt.later) testimony = in.array<sizeof(Digest)>();
}

Digest extended(const Digest& end, const Digest& testimony) {
  std::array<std::uint8_t, 2 * sizeof(Digest)> both{};
  std::ranges::copy(testimony, std::ranges::copy(end, both.begin()).out);
  return sha256(both);
}

void write_body(Writer& out, const Acknowledgement& acknowledgement) {
  out.byte(acknowledgement.last == Digest{} ? kAcknowledgementVersion : kAcknowledgementVersion + 1);
  write_log_id(out, acknowledgement.log);
  out.varint(acknowledgement.first);
  out.varint(acknowledgement.end);
  out.varint(acknowledgement.collector);
  if (acknowledgement.last != Digest{}) out.raw(acknowledgement.last);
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
  if (receipt.version == 1) {
    out.byte(kFirstVersion);
    return write_first_witness(out, receipt);
  }
  out.byte(static_cast<std::uint8_t>(flags_of(receipt)));
  out.varint(receipt.holder);
  if (receipt.era != 0) out.varint(receipt.era);
  Nanos near = 0;
  write_bounds(out, receipt.interval, near);
  write_bounds(out, receipt.reading.interval, near);
  write_bounds(out, receipt.reading.group_interval, near);
  write_bounds(out, receipt.reading.true_interval, near);
  if (receipt.reading.age) out.zigzag(*receipt.reading.age / kMicrosecond);
  if (receipt.gain_ppm != 0) out.zigzag(receipt.gain_ppm);
}

void read_witness(Reader& in, Receipt& receipt) {
  receipt = {receipt.log, receipt.seq, receipt.hash};
  const unsigned flags = in.byte();
  if (flags == kFirstVersion) return read_first_witness(in, receipt);
  receipt.holder = static_cast<DeviceId>(in.varint(kMaxDevices));
  if ((flags & kEra) != 0) receipt.era = static_cast<std::uint32_t>(in.varint(~0U));
  Nanos near = 0;
  if ((flags & kHeld) != 0) receipt.interval = read_bounds<MeshTime>(in, near);
  if ((flags & kMesh) != 0) receipt.reading.interval = read_bounds<MeshTime>(in, near);
  if ((flags & kGroup) != 0) receipt.reading.group_interval = read_bounds<MeshTime>(in, near);
  if ((flags & kTruth) != 0) receipt.reading.true_interval = read_bounds<TrueTime>(in, near);
  if ((flags & kAge) != 0) receipt.reading.age = in.zigzag(kMaxReceiptMicros) * kMicrosecond;
  if ((flags & kGain) != 0) receipt.gain_ppm = in.zigzag(kMaxGainPpm);
  if (flags != flags_of(receipt)) in.fail();
}

Receipt fitted(Receipt receipt) {
  ReadingBounds& reading = receipt.reading;
  round_outward(receipt.interval);
  round_outward(reading.interval);
  round_outward(reading.group_interval);
  round_outward(reading.true_interval);
  if (reading.age) {
    const Nanos age = std::max(divide_up(*reading.age, kMicrosecond), -kMaxReceiptMicros);
    reading.age = age <= kMaxReceiptMicros ? std::optional(age * kMicrosecond) : std::nullopt;
  }
  // Only bounds that are seconds wide do not fit, and then this one adds little to `receipt.interval`.
  if (!fits(receipt)) reading.interval.reset();
  if (!fits(receipt)) reading.true_interval.reset();
  if (!fits(receipt)) reading = {};
  return receipt;
}

Digest testimony_digest(const Receipt& receipt) {
  Writer out;
  out.reserve(96);
  write_testimony(out, receipt);
  return sha256(out.view());
}

Digest chain_end(const Receipt& receipt) { return extended(receipt.before, testimony_digest(receipt)); }

Bytes signed_bytes(const Receipt& receipt) {
  const ByteView domain = bytes_of("meshtime receipt");
  if (receipt.version < kFirstChained) return framed(domain, receipt, {});
  Writer out;
  out.raw(domain);
  out.byte(receipt.version);
  out.raw(std::accumulate(receipt.later.begin(), receipt.later.end(), chain_end(receipt), extended));
  return out.take();
}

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
  const std::uint8_t version = in.byte();
  Receipt receipt{.log = read_log_id(in), .seq = in.varint(kMaxSeq), .hash = in.array<32>()};
  version == 1 ? read_first_witness(in, receipt) : read_witness(in, receipt);
  if (version == 2 && receipt.version != 1) receipt.version = version;
  if (version >= kFirstChained) read_chain(in, receipt);
  receipt.signature = in.array<64>();
  return in.done() && version == receipt.version ? std::optional(receipt) : std::nullopt;
}

Bytes encode_receipts(std::span<const Receipt> receipts) {
  Writer out;
  out.raw(bytes_of(kFileMagic));
  receipts = receipts.first(std::min(receipts.size(), kMaxReceiptsInFile));
  out.varint(receipts.size());
  for (const Receipt& receipt : receipts) out.sized(encode_receipt(receipt));
  return out.take();
}

std::optional<std::vector<Receipt>> decode_receipts(ByteView bytes) {
  Reader in(bytes);
  if (as_text(in.raw(kFileMagic.size())) != kFileMagic) return std::nullopt;
  std::vector<Receipt> receipts;
  for (std::uint64_t left = in.varint(kMaxReceiptsInFile); left > 0; --left) {
    const auto receipt = decode_receipt(in.sized());
    if (!receipt) return std::nullopt;
    receipts.push_back(*receipt);
  }
  return in.done() ? std::optional(std::move(receipts)) : std::nullopt;
}

std::optional<Acknowledgement> decode_acknowledgement(ByteView bytes) {
  Reader in(bytes);
  const int version = in.byte();
  Acknowledgement read{read_log_id(in), in.varint(kMaxSeq), in.varint(kMaxSeq + 1),
                       static_cast<DeviceId>(in.varint(kMaxDevices))};
  if (version > kAcknowledgementVersion) read.last = in.array<sizeof(Digest)>();
  read.signature = in.array<64>();
  if (version != kAcknowledgementVersion + (read.last == Digest{} ? 0 : 1)) in.fail();
  return in.done() && read.first < read.end ? std::optional(read) : std::nullopt;
}

}  // namespace meshtime
