// Puts neighbours' transfers together, and answers those that name this device.
#pragma once

#include <functional>
#include <list>

#include "device/lineage/context.h"
#include "device/lineage/transfer.h"

namespace meshtime {

/// Each sender has its own capped share, so a flood in one name displaces nothing of another's.
class TransferReceiver {
 public:
  static constexpr std::size_t kMaxTransfers = 48;
  static constexpr std::ptrdiff_t kMaxTransfersEach = 10;
  static constexpr std::size_t kMaxBytes = 256 * std::size_t{1024};
  static constexpr Nanos kKeepFor = 60 * kSecond;

  /// Takes the reply, which is repeated whenever the sender asks. With none, the message is thrown away, and
  /// the sender must send it again.
  using Respond = std::function<void(std::optional<Bytes> reply)>;
  /// Gets a whole message, valid until it responds, and again if the sender adds to it. It must respond once.
  using Handler = std::function<void(DeviceId from, ByteView message, Respond respond)>;

  TransferReceiver(Context& context, Handler handler) : context_(context), handler_(std::move(handler)) {}

  void on_piece(const PieceItem& piece);
  void on_timer();
  [[nodiscard]] Counter next_timer() const { return deadlines().answer; }
  /// More pieces for this device are expected until then.
  [[nodiscard]] Counter awake_until() const { return deadlines().awake; }

 private:
  enum class Stage : std::uint8_t { gathering, working, replied };
  struct Incoming {
    DeviceId from = 0;
    Serial serial = 0;
    Counter started;
    bool urgent = false;
    bool more_soon = false;
    Stage stage = Stage::gathering;
    Bytes message;
    RangeSet have;
    Bytes reply;
    Nanos turn = 0;  ///< How long its answer waits, to let those named earlier speak.
    Counter first_slot;
    Counter listen_until;
    Counter answer_at = Counter::never();
  };

  struct Deadlines {
    Counter answer = Counter::never();
    Counter awake;
  };

  [[nodiscard]] const Deadlines& deadlines() const;
  Incoming* find_or_add(const PieceItem& piece);
  void hand_over(Incoming& incoming);
  void answer(Incoming& incoming);

  Context& context_;
  Handler handler_;
  std::list<Incoming> incoming_;  ///< Oldest first. One that is being worked on is never dropped.
  mutable std::optional<Deadlines> deadlines_;  ///< Asked for after every frame, and costly to find afresh.
};

}  // namespace meshtime
