// What proves who sent a request. See docs/formats-records.md.
#pragma once

#include "device/net/packet.h"

namespace meshtime {

/// A MAC of the body for each live key of the receiver.
Bytes seal_for(DeviceId receiver, ByteView body, net::Context& context);

class SealChecker {
 public:
  SealChecker(net::Context& context, std::size_t most_remembered)
      : context_(context), most_remembered_(most_remembered) {}

  /// Whether a live key of `sender`'s has sealed the packet for this device. With `once`, a seal that is
  /// still remembered does not count again.
  bool is_proven(DeviceId sender, const net::Packet& packet, bool once);

 private:
  net::Context& context_;
  std::size_t most_remembered_;
  std::vector<std::uint64_t> used_;
};

}  // namespace meshtime
