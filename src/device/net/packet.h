// What one device hands to the next. A message is a run of packets. See docs/formats-gateways.md.
#pragma once

#include "device/net/routes.h"

namespace meshtime::net {

/// See `Surroundings::gain`.
inline constexpr std::size_t kMaxOnward = 32;
inline constexpr std::size_t kMaxHopsAway = 24;
inline constexpr std::size_t kMaxPath = 2 * std::size_t{kMaxHops};
inline constexpr Nanos kOldestAge = 2 * kClearWithin;
inline constexpr std::size_t kMaxLaterBytes = 32;
inline constexpr std::size_t kMaxWarrantBytes = 10 + sizeof(Signature);
/// The most that a packet's body holds, however long its path.
inline constexpr std::size_t kMaxBodyBytes =
    kMaxMessageBytes - 2 * kMaxPath - kMaxLaterBytes - kMaxWarrantBytes - 16;

/// How each device finds the next.
struct Heading {
  enum class Rule : std::uint8_t {
    along,   ///< By way of `ahead`, to its last device.
    inward,  ///< Towards `gateway`.
    away,    ///< By way of `ahead`, and then `onward`, or as far as the way leads.
  };

  Rule rule = Rule::along;
  Path ahead;
  DeviceId gateway = 0;
  std::size_t onward = 0;
  Lane lane;  ///< Each number but 0 leads through some other relays than the best.

  static Heading to(DeviceId neighbour) { return {.ahead = {neighbour}}; }
  /// Then `ahead` names every device on the way. Each relay passes over as many as it can, and the packet
  /// ends with the first that hears none of the rest.
  [[nodiscard]] bool follows_a_route() const { return rule == Rule::away && onward == 0 && !ahead.empty(); }
};

/// A relay can drop or change anything, so the ends check what matters.
struct Packet {
  enum class Topic : std::uint8_t {
    request,
    answer,
    failure,  ///< A relay could not pass the request on.
    health,   ///< Each relay takes it, and adds it to its own.
  };

  Topic topic = Topic::request;
  Priority priority = Priority::bulk;
  Heading heading;
  std::uint8_t serial = 0;  ///< Pairs a request with its answer.
  /// A request has waited behind other records. Its answer says so too, and its sender then sends less.
  bool crowded = false;
  /// Of a request, the devices that it has left, its sender first. Of health, relays to keep away from, or
  /// once it has arrived the neighbour that brought it.
  Path behind;
  Bytes body;
  /// Of an inward request. The relay that lies `onward` along takes it too, as if it had come `away` under
  /// this serial.
  std::optional<std::uint8_t> copy_serial;
  /// Of an exposed request: that of its oldest entry when it was sent, up to `kOldestAge`. The older go
  /// first.
  Nanos age = 0;
  Bytes later;  ///< Its sender's seal or `ask_for_lists`, and then fields of a later version. Relays pass it
                ///< all on.
  Bytes warrant;  ///< Of an alarm on its way in. See `AlarmRation`.

  [[nodiscard]] bool has_warrant() const {
    return priority == Priority::alarms && heading.rule == Heading::Rule::inward;
  }
  /// A packet that goes back the way this one came.
  [[nodiscard]] Packet reply(Topic what, Bytes bytes = {}) const;
};

/// The `last` packet of a message needs no length.
void write_packet(Writer& out, const Packet& packet, bool last);
Packet read_packet(Reader& in);

}  // namespace meshtime::net
