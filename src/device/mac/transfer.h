// Moves messages over one hop, in pieces. The first frame calls the receiver, and the rest follow in a burst
// on the same channel, in trains that each get one answer.
#pragma once

#include "device/mac/access.h"
#include "device/mac/burst.h"
#include "device/mac/inbox.h"

namespace meshtime {

/// A frame for the radio.
struct Dispatch {
  Bytes bytes;
  MessageKind kind = MessageKind::record;
  Uptime at;
  std::uint8_t channel = 0;
  Departure departure = Departure::queued;
};

class Transfer {
 public:
  struct Received {
    std::optional<Dispatch> answer;
    std::optional<Bytes> message;  ///< That the piece completes.
    bool stirs = false;            ///< More are likely to come.
  };

  Transfer(const MacContext& context, NeighbourTable& table, Queue& queue, Access& access,
           const Sleep& sleep);

  /// The next frame, if one is due. Call it after anything has changed, until there is none.
  std::optional<Dispatch> poll(Uptime now);
  void on_answer(const AnswerFrame& answer, std::uint8_t channel, Uptime came, Uptime now);
  /// The last frame found the air busy.
  void on_dropped(Uptime now);
  Received on_piece(const PieceFrame& piece, Station& sender, std::uint8_t channel, Uptime came, Uptime now);
  /// The radio stays on the channel of a frame that `came`, for the next frame of a burst or else for a
  /// repeat. Only a higher class than `priority` breaks into the burst.
  void linger(Uptime came, Nanos answering, Nanos burst, std::uint8_t channel, Priority priority);
  /// It stays there for a frame that needs no answer.
  void stay(Appointment appointment) { lingering_ = appointment; }

  [[nodiscard]] Deadline next_timer() const { return due_; }
  /// Where the radio must be for the exchange in hand.
  [[nodiscard]] std::optional<Appointment> exchange(Uptime now) const;
  /// Whether it has frames of the higher classes to send, or replies to them to hear.
  [[nodiscard]] bool is_pressed(Uptime now) const;
  [[nodiscard]] Waiting waiting() const { return waiting_; }

 private:
  // transfer.cpp
  [[nodiscard]] std::size_t stride(const Outbound& message) const;
  [[nodiscard]] std::size_t pieces(const Outbound& message) const;
  [[nodiscard]] std::size_t start_of(const Outbound& message, std::size_t index) const;
  [[nodiscard]] Nanos exchange_time(const Outbound& message) const;
  /// The first piece from `from` on that its receiver lacks and would keep, if any.
  [[nodiscard]] std::optional<std::size_t> next_lacked(const Outbound& message, std::size_t from) const;
  [[nodiscard]] Station* receiver_of(const Outbound& message) const;
  [[nodiscard]] Uptime overdue_at(const Outbound& message) const;
  [[nodiscard]] int rank(const Outbound& message, Uptime now) const;
  [[nodiscard]] Chance next_chance(const Outbound& message, Uptime now) const;
  [[nodiscard]] std::uint8_t frames_to_follow(const Outbound& message, std::size_t from) const;
  [[nodiscard]] bool train_goes_on(const Outbound& message, std::size_t index, Uptime at) const;
  [[nodiscard]] bool asks_first(const Outbound& message, std::size_t bytes, const Way& way) const;
  std::uint8_t take_serial(Priority priority, Station* station);
  std::pair<Outbound*, Chance> choose(Uptime now);
  Dispatch dispatch(Outbound& message, const Chance& chance, Uptime now);
  void on_failure(bool dropped, Uptime now);
  void give_up_if_gone(Station& station, Uptime now);

  // transfer_receiving.cpp
  [[nodiscard]] std::uint8_t stay_for(const PieceFrame& piece, const AnswerFrame& answer,
                                      Uptime answered) const;
  /// A neighbour has ended its burst, and can be asked to stay on. True if a message will then go back at
  /// once.
  bool turn_round(const Station& station, std::uint8_t channel, Uptime answered);

  const MacContext& context_;
  NeighbourTable& table_;
  Queue& queue_;
  Access& access_;
  const Sleep& sleep_;
  Inbox inbox_;

  Burst burst_;
  std::uint8_t serial_for_all_;
  Deadline due_;
  Waiting waiting_ = Waiting::nothing;

  // Of a neighbour's burst:
  std::optional<Appointment> lingering_;
  Uptime stays_until_;  ///< For the train that the last answer allowed, and a question after it.
  Uptime busy_until_;
  Uptime gives_way_until_;
  Priority gives_way_to_ = Priority::bulk;
};

}  // namespace meshtime
