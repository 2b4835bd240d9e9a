// How much a relay lets go ahead of stamps as alarms.
#pragma once

#include "device/net/context.h"

namespace meshtime::net {

/// An origin is only the word of the neighbour that brings its packet, so each neighbour has a ration too.
class AlarmRation {
 public:
  static constexpr Nanos kCredit = 30 * kSecond;
  static constexpr Nanos kPacketOfAnOrigin = 2 * kSecond;
  static constexpr Nanos kByteOfANeighbour = kMillisecond;
  static constexpr std::size_t kMaxAccounts = 512;

  /// True if the packet is within both rations, which then pay for it.
  bool admits(DeviceId neighbour, DeviceId origin, std::size_t bytes, Uptime now) {
    std::erase_if(paid_at_, [&](const auto& account) { return account.second <= now; });
    if (paid_at_.size() >= kMaxAccounts) return false;
    Uptime& of_origin = paid_at_.try_emplace({neighbour, origin}, now).first->second;
    Uptime& of_neighbour = paid_at_.try_emplace({neighbour, std::nullopt}, now).first->second;
    if (std::max(of_origin, of_neighbour) - now >= kCredit) return false;
    of_origin = of_origin + kPacketOfAnOrigin;
    of_neighbour = of_neighbour + static_cast<Nanos>(std::max(bytes, kLeastBytes)) * kByteOfANeighbour;
    return true;
  }

 private:
  /// So one neighbour cannot take all the accounts.
  static constexpr std::size_t kLeastBytes = 200;

  std::map<std::pair<DeviceId, std::optional<DeviceId>>, Uptime> paid_at_;
};

}  // namespace meshtime::net
