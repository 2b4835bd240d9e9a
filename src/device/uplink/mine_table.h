// The latest health of every device, as a gateway has it from the mesh and from other gateways.
#pragma once

#include "device/uplink/context.h"

namespace meshtime::uplink {

class MineTable {
 public:
  explicit MineTable(const Context& context) : context_(context) {}

  /// A report that this gateway has checked itself.
  void add(DeviceId device, const Health& health);
  /// Takes what another gateway's `take_news` made.
  void merge(DeviceId gateway, ByteView news);
  /// The reports added since the last call, in pieces that fit a message. There is always one piece.
  std::vector<Bytes> take_news();
  [[nodiscard]] std::vector<HeardDevice> list(Counter now) const;

 private:
  struct Known {
    DeviceId gateway = 0;
    Counter heard;
    Health health;
    int to_share = 0;  ///< It is sent twice, as a cable may lose a message.
  };

  const Context& context_;
  std::map<DeviceId, Known> known_;  ///< No more than the roster's devices.
  std::vector<DeviceId> news_;
};

}  // namespace meshtime::uplink
