// Runs this device's transfers, one round at a time, urgent ones first.
#pragma once

#include <functional>
#include <list>

#include "device/lineage/turn_taking.h"

namespace meshtime {

class TransferSender {
 public:
  /// How a transfer has gone with one neighbour.
  struct Progress {
    DeviceId device = 0;
    int asks = 0;
    int stalls = 0;        ///< Rounds that brought it no nearer to having the message.
    double share_had = 0;  ///< Of the message, when it last answered.
    bool lacking = false;  ///< It has answered with its gaps, and waits for them.
  };

  /// Both may call any function of the sender. Neither is called from within `open`, or after `close`.
  struct Owner {
    /// Who is named in the next round. With nobody, it is asked again a little later.
    std::function<std::vector<DeviceId>(Serial serial)> choose;
    std::function<void(Serial serial, DeviceId from, ByteView reply)> on_reply;
  };
  /// Gets nothing if the neighbour did not answer.
  using Replied = std::function<void(std::optional<ByteView> reply)>;

  explicit TransferSender(Context& context)
      : context_(context), last_serial_(static_cast<Serial>(context.random.next())) {}

  Serial open(Bytes message, bool urgent, Owner owner);
  /// Adds to a message, for a neighbour that replied that it needs more.
  void extend(Serial serial, ByteView more);
  void close(Serial serial);
  [[nodiscard]] Progress progress(Serial serial, DeviceId device);

  /// A whole background transfer to one neighbour.
  void send(DeviceId to, Bytes message, Replied done);

  void on_piece(const PieceItem& piece) { turns_.overhear(piece); }
  void on_answer(const AnswerItem& answer);
  void on_timer();
  [[nodiscard]] Counter next_timer() const;
  /// Answers are expected until then.
  [[nodiscard]] Counter awake_until() const;

 private:
  struct Peer : Progress {
    RangeSet wanted;         ///< As it last said, less what has been sent since.
    std::size_t lacked = 0;  ///< How many bytes it last said.
    bool awaited = false;    ///< Named in this round, and not yet heard from.
    Counter expected;        ///< When its answer would come if disks and air took no time.
    Counter listening_until;
  };
  struct Transfer {
    Serial serial = 0;
    bool urgent = false;
    Bytes message;
    Owner owner;
    std::size_t unsent_from = 0;
    std::vector<Peer> peers;
    Counter due;
    Counter round_end = Counter::never();  ///< Never, unless a round is out.
    Nanos round_air = 0;
    int failures = 0;  ///< Rounds in a row in which somebody stalled.
    Counter standby_until;
    Counter cleared_until;
    bool answered = false;
    bool stalled = false;
    bool closed = false;
  };

  Transfer* find(Serial serial);
  static Peer& peer_of(Transfer& transfer, DeviceId device);
  /// The transfer whose round comes next, and when it may start.
  [[nodiscard]] std::pair<Serial, Counter> next_round() const;
  void start_round(Transfer& transfer);
  [[nodiscard]] std::vector<PieceItem> cut(Transfer& transfer, const std::vector<DeviceId>& named) const;
  void end_round(Transfer& transfer);

  Context& context_;
  TurnTaking turns_{context_};
  std::list<Transfer> transfers_;
  Serial last_serial_;
  Nanos delay_ = 3 * kMillisecond;  ///< The usual lateness of an answer,
  Nanos spread_ = kMillisecond;     ///< and how much that varies.
};

}  // namespace meshtime
