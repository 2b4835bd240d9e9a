// Finds a gateway for an alarm in seconds, when the nearer ones have just been lost.
#pragma once

#include "device/net/routes.h"
#include "device/net/surroundings.h"

namespace meshtime::net {

/// Adverts take over a minute to do that: a loss shows only as a missed round, and a message for all takes a
/// beacon a hop. So a *call* goes from hand to hand, through just enough relays to reach everybody, until it
/// meets a working gateway. That gateway's advert comes back over the same links.
///
/// Anybody can make up a call, so each device takes part in one at a time. The way that is found displaces
/// none that is in use, and alarms take it as well as their usual ways.
class Lifeline {
 public:
  static constexpr Nanos kCallsApart = 8 * kSecond;
  /// By then adverts have shown the way, if there is one.
  static constexpr Nanos kNeededFor = 3 * kHealthPeriod;
  /// What a call wants of its receiver.
  enum class Wish : std::uint8_t { listen, relay, answer };

  Lifeline(Context& context, Routes& routes, const Surroundings& surroundings,
           std::function<bool()> is_archiving)
      : context_(context),
        routes_(routes),
        surroundings_(surroundings),
        is_archiving_(std::move(is_archiving)) {}

  /// An alarm of this device's has had no answer. On congested air that is no sign of a lost gateway, and a
  /// call would only make all later. So none is made there while the way `seems_open`.
  void call(bool seems_open);
  void on_call(DeviceId from, Wish wish);
  /// This gateway's archive has refused an alarm, so for a while calls pass it by.
  void stand_aside() { aside_until_ = context_.now + kNeededFor; }
  /// A call has lately been heard, and no answer to it of so late a round. Anybody can answer with the last
  /// advert of a gateway that is gone, but only one that works begins another round.
  [[nodiscard]] bool awaits(const Advert& answer) const;
  /// Takes an answer that it awaits.
  void on_answer(DeviceId from, const Route& route);
  void run();
  [[nodiscard]] Deadline next_timer() const { return std::min(call_at_, spread_at_); }

  /// The way that the last call found. Null if there is none.
  [[nodiscard]] const Route* found() const;

 private:
  static constexpr std::size_t kMaxLinks = 16;

  [[nodiscard]] bool is_able(const RadioPeer& peer) const;
  void send_call(std::optional<DeviceId> to, Wish wish);
  void send_answer(std::optional<DeviceId> to, const Route& route);
  void relay(DeviceId from);
  /// Few neighbours that between them hear all whom neither this device nor its caller does.
  [[nodiscard]] Path choose_relays() const;

  Context& context_;
  Routes& routes_;
  const Surroundings& surroundings_;
  std::function<bool()> is_archiving_;
  Deadline call_at_;  ///< Of its own.
  Uptime next_call_ = context_.now - kNeededFor;
  Uptime aside_until_;
  // Of the present call:
  std::optional<DeviceId> caller_;  ///< The first that wished it relayed.
  std::optional<DeviceId> asked_;   ///< A gateway in reach, which may make that needless.
  Path links_;                      ///< Those that are owed the answer.
  bool answered_ = false;
  Deadline spread_at_;
};

}  // namespace meshtime::net
