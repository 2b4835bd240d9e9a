#include "device/net/health/reports.h"

#include <algorithm>

namespace meshtime::net {
namespace {

/// Health begins with its boot, three neighbours and its battery. A bit of the mask stands for each byte of
/// the head that follows. The last two stand for its group, software and roster, which seldom differ, and for
/// the tail.
constexpr std::size_t kHeadBytes = 6;
constexpr std::size_t kMaxPartBytes = 64;
constexpr std::size_t kNamed = 3;

struct Previous {
  std::array<std::uint8_t, kHeadBytes> head{};
  std::array<ByteView, 2> parts;
};

Previous split(Reader& said) {
  Previous own{said.array<kHeadBytes>()};
  const ByteView start = said.rest();
  read_name(said);
  said.varint();
  said.varint();
  said.word<decltype(Health::roster_head)>();
  own.parts = {start.first(start.size() - said.rest().size()), said.rest()};
  return own;
}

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
    for (const auto& neighbour : {report.health.beside[0], report.health.beside[1], report.health.via}) {
      said.varint();
      out.zigzag(std::int64_t{neighbour.value_or(report.device)} - report.device);
    }
    write_battery(out, read_battery(said));
    const Previous own = split(said);
    unsigned mask = 0;
    for (std::size_t i = 0; i < own.parts.size(); ++i)
      mask |= std::ranges::equal(own.parts[i], previous.parts[i]) ? 0 : 1U << (kHeadBytes + i);
    for (std::size_t i = 0; i < kHeadBytes; ++i) mask |= own.head[i] != previous.head[i] ? 1U << i : 0;
    out.byte(static_cast<std::uint8_t>(mask));
    for (std::size_t i = 0; i < kHeadBytes; ++i) {
      if ((mask >> i & 1U) != 0) out.byte(own.head[i]);
    }
    for (std::size_t i = 0; i < own.parts.size(); ++i) {
      if ((mask >> (kHeadBytes + i) & 1U) != 0) out.sized(own.parts[i]);
    }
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
    for (std::size_t i = 0; i < kNamed; ++i) {
      const std::int64_t apart = in.zigzag(kMaxDevices);
      out.varint(apart == 0 ? 0 : static_cast<DeviceId>(device + apart + 1));
    }
    write_battery(out, read_battery(in));
    const unsigned mask = in.byte();
    for (std::size_t i = 0; i < kHeadBytes; ++i) {
      if ((mask >> i & 1U) != 0) last.head[i] = in.byte();
    }
    out.raw(last.head);
    for (std::size_t i = 0; i < last.parts.size(); ++i) {
      if ((mask >> (kHeadBytes + i) & 1U) != 0) last.parts[i] = in.raw(in.varint(kMaxPartBytes));
      out.raw(last.parts[i]);
    }
    out.word(in.word<std::uint32_t>());
  }
  return out.take();
}

}  // namespace meshtime::net
