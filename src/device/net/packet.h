// What one device hands to the next on the way to a gateway, or back. See docs/formats-gateways.md.
#pragma once

#include "device/net/routes.h"

namespace meshtime::net {

struct Packet {
  enum class Kind : std::uint8_t {
    records,     ///< A batch, with its issuer's MAC.
    checkpoint,  ///< The same with no entries, which goes ahead of records.
    health,
    reply,  ///< Acknowledgements, going back along the path of a batch.
  };

  Kind kind = Kind::records;
  DeviceId gateway = 0;
  Lane lane;
  /// Of a batch, the devices that it has left, its issuer first. Of a reply, those that it has yet to reach.
  /// Of health, relays to keep away from, which are not sent.
  std::vector<DeviceId> path;
  std::uint8_t round = 0;  ///< Of health: the low bits of the round that it answers.
  std::uint8_t depth = 0;  ///< Of health: the most hops that any of its reports has to go.
  Bytes body;
};

/// Adds the reports of `more` to a packet of health, if they go the same way and fit. True if it did.
bool merge_reports(Packet& packet, const Packet& more, std::size_t limit);

Bytes encode_packet(const Packet& packet);
std::optional<Packet> decode_packet(ByteView bytes);

}  // namespace meshtime::net
