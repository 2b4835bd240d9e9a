// What the layers above may ask of the owner of the radio.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "common/base/deadline.h"
#include "common/base/ids.h"
#include "common/base/message.h"

namespace meshtime {

/// The classes of message, the highest first. All are below the beacons.
enum class Priority : std::uint8_t {
  groups,   ///< Votes, lines and whatever else the time depends on.
  alarms,   ///< Kept for urgent stamps.
  stamps,   ///< New entries and their receipts, for which a client waits.
  health,   ///< Reports, and the answers to the classes below.
  exposed,  ///< Records that one fall could still take.
  bulk
};
inline constexpr std::size_t kPriorities = 6;
constexpr bool is_low(Priority priority) { return priority > Priority::stamps; }
/// These take whatever air is left, so their senders are told to slow down.
constexpr bool is_paced(Priority priority) { return priority > Priority::health; }

/// The most that one message holds, on any radio.
inline constexpr std::size_t kMaxMessageBytes = 16'384;

struct Parcel {
  MessageKind kind = MessageKind::record;
  Priority priority = Priority::bulk;
  /// A neighbour, which acknowledges it. If absent, it goes once to all that hear it, within about a round.
  std::optional<DeviceId> to;
  Bytes body;
  /// If not 0, exactly one `Delivery` reports on it, unless it is cancelled.
  std::uint64_t token = 0;
  /// Hints for a short question and its reply, such as an entry and its receipt. The asker then fetches the
  /// reply, so that several repliers do not collide.
  bool expects_reply = false;
  bool is_reply = false;
  /// Records that have queued behind others may take so many devices' shares of the air.
  int shares = 1;
};

struct Delivery {
  std::uint64_t token = 0;
  bool delivered = false;  ///< The neighbour's radio took all of it. It is only that radio's word.
};

/// A neighbour that has lately been proven both to be heard and to hear.
struct RadioPeer {
  DeviceId device = 0;
  Uptime heard;  ///< When a beacon of its was last authenticated.
  bool vehicle = false;
  bool flagged = false;
  int success_percent = 100;  ///< Of recent frames sent to it, those that it acknowledged.
  BootId boot = 0;            ///< In its latest authenticated beacon.
};

/// Messages arrive whole, and seldom twice or out of order. Their sender's number is only its claim.
class Air {
 public:
  virtual ~Air() = default;

  /// False if the class has no room, or `to` is no peer. Pieces, retries and back-off are the radio's
  /// business: it gives up only on a neighbour that has stopped answering for seconds.
  [[nodiscard]] virtual bool send(Parcel parcel) = 0;
  /// Takes back a parcel that still waits.
  virtual void cancel(std::uint64_t token) = 0;
  /// The bytes that the class would take now. An empty class takes any one message, and
  /// otherwise a few kilobytes wait in all, so make messages late.
  [[nodiscard]] virtual std::size_t room(Priority priority) const = 0;
  /// These should be peers if they are in range, even in a crowd that has chosen others. It replaces the
  /// last.
  virtual void seek(std::vector<DeviceId> devices) = 0;

  /// The one table of neighbours. Valid until the device's next call.
  [[nodiscard]] virtual std::span<const RadioPeer> peers() const = 0;
  /// Whether `send` takes parcels for this gateway although it is no peer, as it is overheard in a packed
  /// room on one channel. Each hop there takes everybody's air. Nothing proves that it hears this device.
  [[nodiscard]] virtual bool can_call(DeviceId gateway) const = 0;
  /// Whether it has lately heard the beacons of a fixed device that is no peer, and may yet become one.
  [[nodiscard]] virtual bool hears_one_unmet() const { return false; }
  /// Whether so many are in range that only some are peers.
  [[nodiscard]] virtual bool is_in_a_crowd() const = 0;
  /// Whether many vehicles have lately been in range. Radios are then scarce, however many channels there
  /// are.
  [[nodiscard]] virtual bool is_in_traffic() const { return false; }
  /// The bytes of a message that fit one frame.
  [[nodiscard]] virtual std::size_t frame_payload() const = 0;
  /// About how long a message of this size takes to reach a neighbour. It grows in a crowd. Derive waits from
  /// it.
  [[nodiscard]] virtual Nanos hop_time(std::size_t bytes) const = 0;
  /// The time between two beacons of a device.
  [[nodiscard]] virtual Nanos beacon_period() const = 0;

  /// The one signal of congestion: how long messages of that class have lately taken from `send` to their
  /// neighbours, or have waited so far. It fades while nothing is sent. A lost neighbour does not add to it.
  [[nodiscard]] virtual Nanos delay(Priority priority) const = 0;
  /// Whether that is several times what it is on free air. What can wait should then not be sent.
  [[nodiscard]] bool is_congested(Priority priority) const {
    return delay(priority) > (is_low(priority) ? 3 * beacon_period() : beacon_period() * 3 / 4);
  }
};

// The device calls each user of the air with:
//   on_message(DeviceId from, MessageKind, ByteView body, Uptime now)
//   on_delivery(Delivery, Uptime now)
//   on_timer(Uptime now), and asks it for Deadline next_timer()
// Room comes free only with a delivery or as parcels leave, after which the device calls `on_room(now)`.

}  // namespace meshtime
