// A gateway's talk with the others over their cables: who is there, and messages that nobody can forge or
// replay for long.
#pragma once

#include "device/net/context.h"

namespace meshtime::net {

class Peers {
 public:
  enum class Topic : std::uint8_t { health, batch, acknowledgement, proof };
  struct Heard {
    DeviceId from = 0;
    Topic topic = Topic::health;
    ByteView body;  ///< Empty if the message may be a replay.
  };

  /// Each peer is told something this often.
  static constexpr Nanos kPeriod = 2 * kSecond;
  /// A message must echo a reading of this gateway's counter that is no older.
  static constexpr Nanos kFreshFor = 5 * kPeriod;

  explicit Peers(Context& context) : context_(context) {}

  /// Takes the list of gateways from the roster.
  void refresh();
  void send(DeviceId to, Topic topic, ByteView body);
  void send_all(Topic topic, ByteView body);
  /// Takes untrusted bytes.
  std::optional<Heard> hear(ByteView bytes);

  [[nodiscard]] std::vector<DeviceId> in_touch() const;
  /// The gateway that should archive this one's batches too.
  [[nodiscard]] std::optional<DeviceId> partner() const;
  /// It has left a batch unanswered, so others go first for a while.
  void pass_over(DeviceId peer);

  bool archiving = false;  ///< What this gateway tells them of itself.

 private:
  struct Peer {
    PublicKey key{};
    BootId boot = 0;
    std::uint64_t seconds = 0;  ///< Its counter, to be echoed.
    bool archiving = false;
    Counter in_touch_until;
    Counter passed_over_until;
  };

  Context& context_;
  std::map<DeviceId, Peer> peers_;
};

}  // namespace meshtime::net
