#include "device/net/reports.h"

#include <algorithm>

namespace meshtime::net {
namespace {

/// Health begins with its boot and two neighbours. A bit of the mask stands for each of the next bytes, and
/// the last bit for all that follows them.
constexpr std::size_t kHeadBytes = 6;
constexpr std::size_t kMaxTailBytes = 80;
constexpr unsigned kTailDiffers = 1U << kHeadBytes;

struct Previous {
  std::array<std::uint8_t, kHeadBytes> head{};
  ByteView tail;
};

}  // namespace

Bytes covered_bytes(std::uint64_t round, ByteView said) {
  Writer out;
  out.byte('H');
  out.varint(round);
  out.raw(said);
  return out.take();
}

void read_reports(ByteView body, const std::function<void(const Report&)>& visit) {
  for (Reader in(body); !in.rest().empty();) {
    const ByteView start = in.rest();
    Report report{read_device(in), read_health(in)};
    report.said = start.first(start.size() - in.rest().size());
    report.mac = in.word<std::uint32_t>();
    report.bytes = start.first(start.size() - in.rest().size());
    if (in.ok()) visit(report);
  }
}

void write_shortened(Writer& out, ByteView reports) {
  Previous previous;
  read_reports(reports, [&](const Report& report) {
    Reader said(report.said);
    out.varint(read_device(said));
    out.byte(said.byte());
    // Neighbours mostly have numbers that are close together. None is the device itself, so 0 still means
    // none.
    for (const auto& neighbour : report.health.beside) {
      said.varint();
      out.zigzag(std::int64_t{neighbour.value_or(report.device)} - report.device);
    }
    const Previous own{said.array<kHeadBytes>(), said.rest()};
    unsigned mask = std::ranges::equal(own.tail, previous.tail) ? 0 : kTailDiffers;
    for (std::size_t i = 0; i < kHeadBytes; ++i) mask |= own.head[i] != previous.head[i] ? 1U << i : 0;
    out.byte(static_cast<std::uint8_t>(mask));
    for (std::size_t i = 0; i < kHeadBytes; ++i) {
      if ((mask >> i & 1U) != 0) out.byte(own.head[i]);
    }
    if ((mask & kTailDiffers) != 0) out.sized(own.tail);
    out.word(report.mac);
    previous = own;
  });
}

Bytes read_shortened(Reader& in) {
  Writer out;
  for (Previous last; !in.rest().empty();) {
    const DeviceId device = read_device(in);
    out.varint(device);
    out.byte(in.byte());
    for (std::size_t i = 0; i < std::tuple_size_v<decltype(Health::beside)>; ++i) {
      const std::int64_t apart = in.zigzag(kMaxDevices);
      out.varint(apart == 0 ? 0 : static_cast<DeviceId>(device + apart + 1));
    }
    const unsigned mask = in.byte();
    for (std::size_t i = 0; i < kHeadBytes; ++i) {
      if ((mask >> i & 1U) != 0) last.head[i] = in.byte();
    }
    if ((mask & kTailDiffers) != 0) last.tail = in.raw(in.varint(kMaxTailBytes));
    out.raw(last.head);
    out.raw(last.tail);
    out.word(in.word<std::uint32_t>());
  }
  return out.take();
}

}  // namespace meshtime::net
