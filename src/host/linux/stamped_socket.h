// A datagram socket whose kernel or hardware timestamps come as sound bounds on the raw clock.
#pragma once

#include <netinet/in.h>

#include <functional>
#include <optional>
#include <variant>

#include "common/base/bytes.h"
#include "host/linux/foreign_clock.h"
#include "host/os/address.h"

namespace meshtime {

struct Datagram {
  ByteView bytes;
  Address from;
  RawTime arrived;  ///< No earlier than the true arrival.
  /// The address that it was sent to, on a socket from `udp_listener`.
  std::variant<std::monostate, in_pktinfo, in6_pktinfo> asked;
};

/// Bounds on when a datagram left, which may be early but are never late.
struct TransmitStamp {
  RawTime
      any_copy;  ///< Before the link layer had it, so before any bridge, bond, tunnel or queue could copy it.
  RawTime one_driver;  ///< After any queue. It holds only for the copy that left by the driver that took it.
};

/// Where a timestamp is missing or in doubt, a reading in user space stands in for it, which is only looser.
class StampedSocket {
 public:
  /// `wall` must outlive it. With `card`, the clock of the socket's interface, it uses hardware timestamps.
  StampedSocket(Descriptor socket, ForeignClock& wall, std::optional<ForeignClock> card = std::nullopt);

  /// Reads a limited number of datagrams, so that a flood starves nothing, and any transmit timestamp.
  void receive(const std::function<void(const Datagram&)>& take);

  /// Returns false, with `errno` set, if the datagram was dropped.
  bool send(ByteView bytes, const Address& to) const;
  /// The same, from the address that `request` was sent to.
  bool reply(ByteView bytes, const Datagram& request) const;
  /// The same, and this datagram becomes the one that `departure` is about. The driver is asked only on a
  /// socket that is bound to an interface with no hooks.
  bool send_stamped(ByteView bytes, const Address& to, bool ask_driver = false);
  /// `one_driver` can get later, for as long as `awaiting_driver` is true.
  [[nodiscard]] const TransmitStamp& departure() const { return departure_; }
  [[nodiscard]] bool awaiting_driver() const { return awaiting_driver_; }

  /// True if the clock has run steadily since before any datagram now being read was queued.
  [[nodiscard]] bool steady(const ForeignClock& clock) const {
    return clock.history().steady_since(drained_);
  }
  [[nodiscard]] bool has_card() const { return card_.has_value(); }
  [[nodiscard]] int fd() const { return socket_.get(); }

 private:
  RawTime latest_arrival(ForeignClock& clock, Nanos stamp) const;
  RawTime earliest_departure(ForeignClock& clock, Nanos stamp) const;
  void collect_departure(bool just_sent);

  Descriptor socket_;
  ForeignClock& wall_;
  std::optional<ForeignClock> card_;
  RawTime drained_;  ///< When the socket was last seen to be empty.
  Bytes sent_;
  RawTime before_send_;
  TransmitStamp departure_;
  bool awaiting_driver_ = false;
};

}  // namespace meshtime
