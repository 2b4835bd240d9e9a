// Puts untrusted pieces together into messages, and rations what each neighbour can make this device spend.
#pragma once

#include "device/mac/frames.h"
#include "device/mac/neighbour_table.h"

namespace meshtime {

class Inbox {
 public:
  /// For messages that are not yet whole. New ones are refused long before, and lower classes first. Past it,
  /// whoever holds most loses a message, so one sender cannot push out even the longest of another's.
  static constexpr std::size_t kMaxHeldBytes = 2 * kMaxMessageBytes + 4096;

  struct Taken {
    std::optional<AnswerFrame> answer;
    bool welcome = false;  ///< It was neither refused nor ignored.
    std::optional<Bytes> message;
  };

  Inbox(const MacContext& context, bool on_battery) : context_(context), on_battery_(on_battery) {}

  Taken take(const PieceFrame& piece, Station& sender, NeighbourTable& table, Uptime now);

 private:
  /// Charges the piece to its sender's ration, and returns how far ahead of that it is.
  Nanos charge(const PieceFrame& piece, Station& sender, Uptime now);
  /// Whether a message that begins with this piece must wait for those of others to finish.
  bool waits_for_room(const PieceFrame& piece, Inbound& inbound, NeighbourTable& table, Uptime now) const;

  const MacContext& context_;
  bool on_battery_;
  Uptime strangers_paid_at_;  ///< Anybody can make strangers up, so they share one ration.
};

}  // namespace meshtime
