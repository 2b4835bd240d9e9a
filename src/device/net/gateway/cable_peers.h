// A gateway's talk with the others over their cables: who is there, and messages that nobody can forge or
// replay for long.
#pragma once

#include "device/net/context.h"

namespace meshtime::net {

class CablePeers {
 public:
  enum class Topic : std::uint8_t { health, request, answer, echo };
  struct Heard {
    DeviceId from = 0;
    Topic topic = Topic::health;
    ByteView body;
    Nanos delay = 0;  ///< The most that it can have taken.
  };

  /// Each peer is told something this often.
  static constexpr Nanos kPeriod = 2 * kSecond;
  /// A message must echo a reading of this gateway's counter that is no older.
  static constexpr Nanos kFreshFor = 5 * kPeriod;

  explicit CablePeers(Context& context)
      : edition(static_cast<std::uint16_t>(context.boot())), context_(context) {}

  /// Takes the list of gateways from the roster.
  void refresh();
  void send(DeviceId to, Topic topic, ByteView body);
  void send_all(Topic topic, ByteView body);
  /// Takes untrusted bytes. Gives nothing unless they are authentic and fresh.
  std::optional<Heard> hear(ByteView bytes);

  [[nodiscard]] std::vector<DeviceId> in_touch() const;
  /// Those of them that are archiving.
  [[nodiscard]] std::vector<DeviceId> able() const;
  /// Every other gateway of the roster.
  [[nodiscard]] std::vector<DeviceId> all() const;
  /// The gateway that should archive this one's batches too.
  [[nodiscard]] std::optional<DeviceId> partner() const;
  /// It has left a batch unanswered, so others go first for a while.
  void pass_over(DeviceId peer);

  /// Changes whenever this gateway's `edition` does, or that of any other.
  [[nodiscard]] std::uint16_t joint_edition() const;

  // What this gateway tells them of itself.
  bool archiving = false;
  /// Changes whenever its archive may have lost something, as it may have while the gateway was off.
  std::uint16_t edition;

 private:
  struct Other {
    PublicKey key{};
    BootId boot = 0;
    std::uint64_t seconds = 0;  ///< Its counter, to be echoed.
    bool archiving = false;
    std::uint16_t edition = 0;
    Uptime in_touch_until;
    Uptime passed_over_until;
  };

  Context& context_;
  std::map<DeviceId, Other> peers_;
};

}  // namespace meshtime::net
