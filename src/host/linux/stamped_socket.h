// A datagram socket whose kernel or hardware timestamps come as sound bounds on the raw clock.
#pragma once

#include <functional>
#include <optional>

#include "common/base/bytes.h"
#include "host/linux/address.h"
#include "host/linux/foreign_clock.h"

namespace meshtime {

struct Datagram {
  ByteView bytes;
  Address from;
  RawTime arrived;  ///< No earlier than the true arrival.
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
  /// The same, and this datagram becomes the one that `departure` is about.
  bool send_stamped(ByteView bytes, const Address& to);
  /// No later than the true departure. It can only get later, until `awaiting_stamp` is false.
  [[nodiscard]] RawTime departure() const { return departure_; }
  [[nodiscard]] bool awaiting_stamp() const { return !awaited_.empty(); }

  /// True if the clock has run steadily since before any datagram now being read was queued.
  [[nodiscard]] bool steady(const ForeignClock& clock) const {
    return clock.history().steady_since(drained_);
  }
  [[nodiscard]] int fd() const { return socket_.get(); }

 private:
  ForeignClock& sending_clock() { return card_ ? *card_ : wall_; }
  RawTime latest_arrival(ForeignClock& clock, Nanos stamp) const;
  void collect_departure();

  Descriptor socket_;
  ForeignClock& wall_;
  std::optional<ForeignClock> card_;
  RawTime drained_;  ///< When the socket was last seen to be empty.
  Bytes awaited_;
  ClockPair before_send_;
  RawTime departure_;
};

}  // namespace meshtime
