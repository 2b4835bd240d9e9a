// The message of one transfer, and what each neighbour that has been named is known to lack of it.
#pragma once

#include "device/lineage/transfer.h"

namespace meshtime {

/// How a transfer has gone with one neighbour.
struct Progress {
  DeviceId device = 0;
  int asks = 0;
  int stalls = 0;  ///< Rounds that brought it no nearer to having the message.
  bool answered = false;
  double share_had = 0;  ///< Of the message, if all has arrived that it was sent in answer to its gaps.
  bool lacking = false;  ///< It has answered with its gaps, and waits for them.
};

class OutgoingMessage {
 public:
  explicit OutgoingMessage(Bytes bytes) : bytes_(std::move(bytes)) {}

  void extend(ByteView more);
  [[nodiscard]] std::size_t size() const { return bytes_.size(); }
  [[nodiscard]] bool is_new() const { return unsent_from_ == 0; }
  [[nodiscard]] Progress progress(DeviceId device) const;
  [[nodiscard]] bool any_answered() const;
  [[nodiscard]] bool any_lacking() const;
  /// Those named in this round that have not yet answered.
  [[nodiscard]] std::vector<DeviceId> awaited() const;

  /// Up to `most` pieces like `bare`, of `room` bytes each: what is new, and what those named have asked for,
  /// or else the `whole` message. With nothing to send, `bare` alone. They point into this message.
  [[nodiscard]] std::vector<PieceItem> cut(const PieceItem& bare, std::size_t room, std::size_t most,
                                           bool whole) const;
  void on_sent(const std::vector<PieceItem>& train);
  /// True if the neighbour has come nearer to a reply.
  bool on_answer(const AnswerItem& answer);
  /// True if somebody was silent in the round, or made no progress.
  bool end_round();

 private:
  struct Peer : Progress {
    RangeSet wanted;         ///< As it last said, less what has been sent since.
    std::size_t lacked = 0;  ///< How many bytes it last said.
    bool awaited = false;    ///< Named in this round, and not yet heard from.
  };

  Peer& peer_of(DeviceId device);

  Bytes bytes_;
  std::size_t unsent_from_ = 0;
  std::vector<Peer> peers_;
  bool stalled_ = false;
};

}  // namespace meshtime
