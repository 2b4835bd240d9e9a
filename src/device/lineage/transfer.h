// A transfer takes a message of any length to named neighbours, and brings back a short reply from each.
//
// It goes in rounds. The sender sends a train of pieces, and each named neighbour answers in its own slot,
// with its reply or with the gaps that it still has. Only those gaps are sent again. Nothing here is
// authenticated: whatever matters is signed inside the message or the reply.
#pragma once

#include "device/lineage/send_queue.h"

namespace meshtime {

/// The first byte of a transfer's message.
enum class TransferTopic : std::uint8_t {
  copy,    ///< An entry to hold and sign for.
  routed,  ///< Something for a device further away.
  letter,  ///< A fetch or a supply.
  uplink,  ///< On its way to or from a gateway.
};

inline Writer start_message(TransferTopic topic) {
  Writer out;
  out.byte(static_cast<std::uint8_t>(topic));
  return out;
}

inline Bytes letter_message(const SignedItem& letter) {
  Writer out = start_message(TransferTopic::letter);
  out.raw(encode_item(letter));
  return out.take();
}

/// How long a sleeper listens on after a piece or its own answer. Once it has replied, only an urgent
/// transfer is worth that, as its reply may be lost or ask for more. With `more_soon`, the next needs no
/// call.
inline Nanos stand_by(bool urgent, bool more_soon, bool replied) {
  if (more_soon) return 100 * kMillisecond;
  if (urgent) return (replied ? 15 : 45) * kMillisecond;
  return replied ? 0 : 20 * kMillisecond;
}

/// A holder syncs its disk before it replies.
inline constexpr Nanos kUsualSync = 2 * kMillisecond;

/// The air set aside for each answer, so that neighbours that cannot hear each other do not collide.
inline Nanos answer_slot(const Ratings& ratings) {
  return ratings.bit_rate == 0 ? 0 : ratings.floor(100) + 250 * kMicrosecond;
}

/// The air that this many bytes of a message take, in pieces.
inline Nanos train_time(std::size_t bytes, const Ratings& ratings) {
  constexpr std::size_t kUsualHeader = 15;
  const auto room = static_cast<std::size_t>(ratings.max_frame_bytes) - kUsualHeader;
  return ratings.air_time(bytes) + static_cast<Nanos>(1 + bytes / room) * turn_of(kUsualHeader, ratings);
}

/// About how long the pieces behind this one take.
inline Nanos rest_of_train(const PieceItem& piece, const Ratings& ratings) {
  if (piece.following == 0) return 0;
  const Nanos full = static_cast<Nanos>(piece.following) *
                     turn_of(static_cast<std::size_t>(ratings.max_frame_bytes), ratings);
  return std::min(full, train_time(piece.total - piece.offset - piece.bytes.size(), ratings));
}

}  // namespace meshtime
