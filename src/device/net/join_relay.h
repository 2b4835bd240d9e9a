// Takes newcomers' keys to a gateway, and from there to the others.
#pragma once

#include "device/net/alarm_ration.h"
#include "device/net/gateway/gateway.h"
#include "device/net/join_request.h"

namespace meshtime::net {

/// Nothing is queued or answered, as a newcomer goes on knocking. Each hop has a MAC, so that no stranger can
/// spend a relay's ration, and so has the whole way, so that a liar fills only its own part of the list.
class JoinRelay {
 public:
  JoinRelay(Context& context, const Routes& routes, std::optional<Gateway>& gateway)
      : context_(context), routes_(routes), gateway_(gateway) {}

  /// False if there is no way to a gateway.
  bool pass_on(std::span<const PublicKey> keys);
  void on_notice(DeviceId from, ByteView message);
  void on_cable(DeviceId gateway, ByteView heard);
  /// Those that have reached this gateway since the last call.
  std::vector<JoinRequest> take_requests() { return std::exchange(requests_, {}); }

 private:
  struct Leg {
    DeviceId gateway = 0;
    Lane lane;
    std::uint8_t hops_left = UINT8_MAX;
    ByteView heard;  ///< Who heard them, and the keys.
    std::uint32_t mac = 0;
  };

  bool forward(const Leg& leg, DeviceId from);
  void list(ByteView heard);

  Context& context_;
  const Routes& routes_;
  std::optional<Gateway>& gateway_;
  AlarmRation ration_;
  bool strays_ = true;
  std::vector<JoinRequest> requests_;
};

}  // namespace meshtime::net
