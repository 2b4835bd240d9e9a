// How much a relay lets go ahead of stamps as alarms.
#pragma once

#include "device/net/packet.h"

namespace meshtime::net {

/// An origin is only the word of the neighbour that brings its packet, so each neighbour has a ration too. A
/// liar further out can use that up. An alarm then keeps its class by its *warrant*: its origin's signature,
/// under a round of its gateway's.
class AlarmRation {
 public:
  static constexpr Nanos kCredit = 30 * kSecond;
  static constexpr Nanos kPacketOfAnOrigin = 2 * kSecond;
  static constexpr Nanos kByteOfANeighbour = kMillisecond;
  static constexpr std::size_t kMaxAccounts = 512;

  static Bytes warrant_for(const Packet& own, const Route& route, const Context& context);

  /// True if the packet is within both rations, which then pay for it.
  bool admits(DeviceId neighbour, DeviceId origin, std::size_t bytes, Uptime now);
  /// True if its warrant is sound, recent, new here, and within the ration of its signer.
  bool honours(const Packet& packet, const Route& route, const Context& context);

 private:
  std::map<std::pair<DeviceId, std::optional<DeviceId>>, Uptime> paid_at_;
  struct Honoured {
    DeviceId origin = 0;
    std::uint32_t signature = 0;  ///< Its start.
    Uptime paid_at;
  };
  std::vector<Honoured> honoured_;
};

}  // namespace meshtime::net
