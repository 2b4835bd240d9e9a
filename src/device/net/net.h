// A device's part in carrying packets and health through the mine. No I/O.
#pragma once

#include "device/net/gateway/errands.h"
#include "device/net/gateway/gateway.h"
#include "device/net/join_relay.h"
#include "device/net/lifeline.h"

namespace meshtime::net {

/// Not thread-safe. What comes from other devices is untrusted.
class Net {
 public:
  struct Owner {
    std::function<void(Packet)> on_packet;        ///< A request, an answer or a failure that ends here.
    std::function<void(const Advert&)> on_round;  ///< A gateway has begun a round.
    std::function<void()> on_opening;             ///< A way may have opened within the reach of a far copy.
    std::function<Health()> health;
    std::function<Nanos()> date;  ///< The device's best guess at the time.
    std::function<Checkup(bool in_detail)> checkup;
    std::function<void()> on_lifeline;  ///< A call has been answered.
  };

  Net(Context& context, Owner owner) : context_(context), owner_(std::move(owner)) { follow_roster(); }

  /// Takes on or gives up a gateway's work, as the roster says.
  void follow_roster();
  void on_message(DeviceId from, MessageKind kind, ByteView body);
  void on_delivery(const Delivery& delivery);
  void run();
  [[nodiscard]] Deadline next_timer() const;

 private:
  struct Opening {
    std::uint8_t hops_left = 0;
    Uptime at;
  };

  void deliver(Packet packet);
  void on_advert(DeviceId from, ByteView body, bool is_answer);
  [[nodiscard]] Nanos age_of(const Advert& advert) const;
  void on_round(Route& begun);
  void on_opening(Opening opening);
  [[nodiscard]] Health completed(Health health) const;
  [[nodiscard]] Checkup checkup(bool in_detail) const;

  Context& context_;
  Owner owner_;
  bool has_heard_a_fresh_round_ = false;
  std::optional<Opening> last_opening_;
  std::optional<Opening> waiting_opening_;  ///< It came too soon after the last.
  Uptime next_opening_;
  Uptime
      settled_until_;  ///< It has met its neighbours, and no pause since has been long enough to forget them.

 public:
  Surroundings surroundings{context_};
  Routes routes{context_};
  Lifeline lifeline{context_, routes, surroundings, [this] { return gateway && gateway->peers.archiving; }};
  Forwarder forwarder{context_, routes, surroundings, [this](Packet packet) { deliver(std::move(packet)); }};
  HealthWave wave{context_, routes, forwarder};
  QuestionRelay questions{context_, routes, [this](bool in_detail) { return checkup(in_detail); }};
  std::optional<Gateway> gateway;
  JoinRelay joining{context_, routes, gateway};
  std::optional<Errands> errands;  ///< Whenever there is a gateway.
};

}  // namespace meshtime::net
