// What proves who sent a request, and that it is no replay. See docs/formats-records.md.
#pragma once

#include "device/log/exchange/messages.h"
#include "device/net/packet.h"

namespace meshtime {

/// Whether a request would cost or change anything if it were played again. Its seal then covers the
/// receiver's *epoch*. A far holder, which is `relayed`, proves only one entry of a span, and does not
/// take an inventory to mean that its sender's disk is sound.
bool must_be_fresh(const Request& request, bool relayed);

/// A MAC of the body for each live key of the receiver. The epoch is 0 if the request need not be fresh.
Bytes seal_for(DeviceId receiver, std::uint64_t epoch, ByteView body, net::Context& context);

/// It remembers each fresh seal of its present epoch, so it begins another at each start, and when it is
/// full.
class SealChecker {
 public:
  SealChecker(net::Context& context, std::size_t most_remembered)
      : context_(context), most_remembered_(most_remembered) {}

  /// `base` is what senders take for the epoch until they are told: a boot, or a gateway's edition.
  [[nodiscard]] std::uint64_t epoch(std::uint64_t base) const { return base ^ salt_; }
  /// Whether a live key of `sender`'s has sealed the packet for this device. With a base, the seal must be of
  /// the present epoch, and counts once unless it `may_repeat`.
  bool is_proven(DeviceId sender, const net::Packet& packet, std::optional<std::uint64_t> base,
                 bool may_repeat);
  void begin_epoch();

 private:
  net::Context& context_;
  std::size_t most_remembered_;
  std::uint64_t salt_ = 0;
  std::vector<std::uint64_t> used_;
};

}  // namespace meshtime
