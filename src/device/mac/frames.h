// The kinds of frame. Their bytes are in docs/formats-radio.md.
#pragma once

#include <variant>

#include "device/mac/air.h"
#include "device/roster/roster.h"

namespace meshtime {

inline constexpr std::size_t kMinFrameBytes = 80;
inline constexpr std::size_t kTurnHeaderBytes = 3;
inline constexpr std::size_t kAnswerBytes = 12;  ///< As a rule, at most.
inline constexpr std::size_t kSizeUnit = 8;
/// A receiver keeps this many pieces past the first that it lacks.
inline constexpr std::size_t kPiecesAhead = 14;
inline constexpr std::uint8_t kManyFollow = 7;
inline constexpr std::uint8_t kSerials = 32;
/// In place of an attempt, for a beacon that was queued and may have waited.
inline constexpr std::uint8_t kQueuedAttempt = 3;

/// Its body begins with the number of a kind that a later version has. It is answered for, and dropped.
inline constexpr MessageKind kLaterMessage{7};

/// Tells apart mines whose radios hear each other, as all number their devices from 0. It proves nothing.
using MineTag = std::uint16_t;
MineTag mine_tag(const Roster& roster);

/// The most pressing thing that a device has waiting for the air.
enum class Demand : std::uint8_t { none, records, stamps, time };
constexpr Demand demand_of(Priority priority) {
  return is_low(priority) ? Demand::records : priority == Priority::stamps ? Demand::stamps : Demand::time;
}

/// A beacon in its sender's turn.
struct TurnFrame {
  std::uint8_t attempt = 0;
  bool announces = false;  ///< A message for all follows later in this round.
  bool sleeps = false;
  std::uint16_t phase = 0;  ///< Of its sender's uptime at the turn: see `Hopping`.
  ByteView beacon;
  Demand demand = Demand::none;
};

/// On a radio with tiny frames, a turn's frame that is full has only the two ends of its beacon, and this
/// follows it. The ends hold the nonce or the MACs, so nobody could have sent the timed frame before the
/// beacon existed.
struct MiddleFrame {
  static constexpr std::size_t kBytesBefore = 9;
  ByteView bytes;
};

/// One of the equal parts of a beacon that goes to all in its sender's encores.
struct EncoreFrame {
  struct Name {
    std::uint8_t serial = 0;   ///< Two bits.
    std::uint8_t parts = 1;    ///< At most three.
    std::uint8_t padding = 0;  ///< The zeros at the end of the last.
    friend bool operator==(const Name&, const Name&) = default;
  };

  DeviceId from = 0;
  Name name;
  /// One past the last is the spare. It is the exclusive or of all, so it makes up for any one.
  std::uint8_t part = 0;
  ByteView bytes;
};

/// Part of a message.
struct PieceFrame {
  DeviceId from = 0;
  std::optional<DeviceId> to;
  Priority priority = Priority::bulk;
  MessageKind kind = MessageKind::record;
  std::uint8_t serial = 0;  ///< Counts the messages of one class to one receiver.
  std::size_t index = 0;
  bool last = false;
  /// How many more frames the receiver should stay on for. `kManyFollow` stands for any more, too.
  std::uint8_t follow = 0;
  bool goes_on = false;  ///< The next piece of a train follows at once, so this one gets no answer.
  ByteView bytes;
  MineTag mine = 0;

  /// Such a frame only asks for an answer. Its one byte is the size of the next, in `kSizeUnit`.
  [[nodiscard]] bool only_asks() const { return !last && bytes.size() <= 1; }
};

struct AnswerFrame {
  DeviceId from = 0;
  DeviceId to = 0;
  Priority priority = Priority::bulk;
  std::uint8_t serial = 0;
  std::size_t held = 0;  ///< How many pieces of that message it has, from the first.
  bool refused = false;
  bool sleeps = false;
  bool more = false;  ///< A piece of its own follows at once, for which the asker should stay on.
  /// How long it stays for the asker's next frames, in `MacContext::stay_unit`. Others keep quiet meanwhile.
  std::uint8_t stays = 0;
  std::uint16_t ahead = 0;  ///< Bit N is set if it has piece `held` + 1 + N.
  MineTag mine = 0;
};

/// Views point into the frame. It is empty for what is malformed, or of a version or kind that is unknown.
using Frame = std::variant<std::monostate, TurnFrame, MiddleFrame, EncoreFrame, PieceFrame, AnswerFrame>;

/// Begins the frames to and from a newcomer, which has no number yet. They are device/join's.
inline constexpr std::uint8_t kKnockByte = 0x03;
/// What follows that byte. Absent for any other frame.
std::optional<ByteView> knock_body(ByteView frame);

Frame decode_frame(ByteView frame);
Bytes encode(const TurnFrame& frame);
Bytes encode(const MiddleFrame& frame);
Bytes encode(const EncoreFrame& frame);
Bytes encode(const PieceFrame& frame);
Bytes encode(const AnswerFrame& frame);
/// How a later version adds up to 255 bytes of fields to a frame of any kind. This one skips them.
Bytes with_preface(ByteView fields, ByteView frame);

constexpr std::uint8_t size_in_units(std::size_t bytes) {
  return static_cast<std::uint8_t>(std::min<std::size_t>((bytes + kSizeUnit - 1) / kSizeUnit, 255));
}
/// The most that a frame adds to a piece of a message of this size.
std::size_t piece_header_bytes(DeviceId from, std::optional<DeviceId> to, std::size_t message_bytes = 0);
/// True if it starts with the number of another version of the radio protocol.
bool is_other_version(ByteView frame);

}  // namespace meshtime
