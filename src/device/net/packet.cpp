#include "device/net/packet.h"

#include <tuple>

#include "device/net/reports.h"

namespace meshtime::net {

bool merge_reports(Packet& packet, const Packet& more, std::size_t limit) {
  const auto way = [](const Packet& each) {
    return std::tie(each.kind, each.gateway, each.round, each.lane.sideways, each.path);
  };
  if (more.kind != Packet::Kind::health || way(packet) != way(more) ||
      packet.body.size() + more.body.size() > limit)
    return false;
  packet.body.insert(packet.body.end(), more.body.begin(), more.body.end());
  packet.depth = std::max(packet.depth, more.depth);
  return true;
}

Bytes encode_packet(const Packet& packet) {
  Writer out;
  out.byte(static_cast<std::uint8_t>(packet.lane.number * 8U + (packet.lane.sideways ? 4U : 0U) +
                                     static_cast<unsigned>(packet.kind)));
  out.varint(packet.gateway);
  if (packet.kind == Packet::Kind::health) {
    out.byte(packet.round);
    out.byte(packet.depth);
    write_shortened(out, packet.body);
  } else {
    out.varint(packet.path.size());
    for (const DeviceId device : packet.path) out.varint(device);
    out.raw(packet.body);
  }
  return out.take();
}

std::optional<Packet> decode_packet(ByteView bytes) {
  Reader in(bytes);
  const std::uint8_t first = in.byte();
  Packet packet{.kind = static_cast<Packet::Kind>(first % 4),
                .gateway = read_device(in),
                .lane = {static_cast<std::uint8_t>(first / 8), (first & 4U) != 0}};
  if (packet.kind == Packet::Kind::health) {
    packet.round = in.byte();
    packet.depth = in.byte();
    packet.body = read_shortened(in);
  } else {
    packet.path.resize(in.varint(std::size_t{2} * kMaxHops));
    for (DeviceId& device : packet.path) device = read_device(in);
    packet.body.assign(in.rest().begin(), in.rest().end());
  }
  return in.ok() && packet.lane.number < Lane::kCount ? std::optional(std::move(packet)) : std::nullopt;
}

}  // namespace meshtime::net
