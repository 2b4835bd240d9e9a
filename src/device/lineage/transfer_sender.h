// Runs this device's transfers, one round at a time, urgent ones first.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "device/lineage/outgoing_message.h"
#include "device/lineage/turn_taking.h"

namespace meshtime {

class TransferSender {
 public:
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

  /// A whole transfer to one neighbour.
  void send(DeviceId to, Bytes message, Replied done, bool urgent = false);

  void on_piece(const PieceItem& piece) { turns_.overhear(piece); }
  void on_answer(const AnswerItem& answer);
  void on_timer();
  [[nodiscard]] Counter next_timer() const;
  /// Answers are expected until then.
  [[nodiscard]] Counter awake_until() const;

 private:
  struct Transfer {
    Serial serial = 0;
    bool urgent = false;
    bool more_soon = false;
    OutgoingMessage message;
    Owner owner;
    Counter due;
    bool closed = false;
    int failures = 0;  ///< Rounds in a row in which somebody stalled.

    // Of its latest round:
    std::vector<DeviceId> named;
    Counter train_end;                     ///< If the air was clear.
    Counter round_end = Counter::never();  ///< Never, unless the round is still out.
    Nanos round_air = 0;
    bool had_bytes = false;
    bool kept_waiting = false;  ///< It was a call, while another neighbour waited for its pieces.
    Counter cleared_until;      ///< Those who heard a receiver ask for more keep quiet until then.
  };

  /// The frames of one round. A call wakes one sleeper, and is sent in that one's window.
  struct Round {
    std::vector<PieceItem> train;
    bool is_call = false;
    Counter start;
  };

  Transfer* find(Serial serial);
  /// The transfer whose round comes next, and when it may start.
  [[nodiscard]] std::pair<Serial, Counter> next_round() const;
  /// Whether a neighbour must be called before it will hear anything.
  [[nodiscard]] bool is_asleep(const Transfer& transfer, DeviceId device) const;
  [[nodiscard]] bool sends_whole(const Transfer& transfer, const std::vector<DeviceId>& named) const;
  [[nodiscard]] std::vector<PieceItem> next_train(const Transfer& transfer,
                                                  const std::vector<DeviceId>& named) const;
  /// The air that a train takes, without the answers.
  [[nodiscard]] Nanos sending_time(const std::vector<PieceItem>& train) const;
  [[nodiscard]] PieceItem bare_piece(const Transfer& transfer, std::vector<DeviceId> named) const;
  /// How long answers are waited for beyond their slots.
  [[nodiscard]] Nanos patience() const;
  [[nodiscard]] Round plan_round(const Transfer& transfer, std::vector<DeviceId> named) const;
  void start_round(Transfer& transfer);
  void end_round(Transfer& transfer);

  Context& context_;
  TurnTaking turns_{context_};
  std::list<Transfer> transfers_;
  std::map<DeviceId, Counter> listening_;  ///< Until when, as their answers show.
  Serial last_serial_;
  Nanos delay_ = 3 * kMillisecond;  ///< The usual lateness of an answer,
  Nanos spread_ = kMillisecond;     ///< and how much that varies.
};

}  // namespace meshtime
