// One sender's frames to one receiver, on one channel, from the call until the receiver has gone.
//
//            send               answer, and it stays
//   closed --------> awaiting ----------------------> open
//                      ^   |      silence, but it may   |
//     the train's last |   +--> be there still ------>  | send
//                    in_train <-------------------------+
#pragma once

#include <optional>

#include "device/mac/air.h"

namespace meshtime {

class Burst {
 public:
  enum class State : std::uint8_t {
    closed,
    open,      ///< The receiver is taken to be listening.
    in_train,  ///< The radio has a piece that gets no answer, and the next piece follows it.
    awaiting   ///< The radio has a frame whose answer, or whose end, is awaited.
  };
  struct Sent {
    Priority priority = Priority::bulk;
    std::size_t index = 0;
    bool asks = false;     ///< It is only a question.
    bool goes_on = false;  ///< See `PieceFrame`.
    Uptime arrives;
    Uptime over;        ///< When the next piece of a train is due, or else the answer is overdue.
    Uptime open_until;  ///< If it is heard.
  };

  Burst() = default;
  /// One that begins with a call.
  Burst(std::optional<DeviceId> receiver, std::uint8_t on_channel, Nanos aimed_early)
      : to(receiver), channel(on_channel), delay(aimed_early) {}

  /// The receiver listens until then with no call, as it has just been sending to this device.
  void turn_round(Uptime until);
  void on_sent(const Sent& frame);
  /// The receiver stays for a train that ends by `stays_until`, or else has gone.
  void on_answer(std::optional<Uptime> stays_until);
  void on_silence();
  /// The last frame never left. A first one can be tried again until `call_until`.
  void on_dropped(Uptime call_until);
  void close() { state_ = State::closed; }

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] bool has_radio() const { return state_ >= State::in_train; }
  /// Whether a frame for that receiver needs no new call.
  [[nodiscard]] bool is_open(std::optional<DeviceId> receiver, Uptime at) const {
    return state_ != State::closed && receiver == to && at < open_until_;
  }
  [[nodiscard]] bool is_answered() const { return answered_; }
  [[nodiscard]] int frames() const { return frames_; }
  [[nodiscard]] const Sent& last() const { return last_; }
  [[nodiscard]] Uptime stays_until() const { return stays_until_; }
  /// The pieces of that class before this one have gone in the train, and are not yet answered for.
  [[nodiscard]] std::size_t unsent(Priority priority) const {
    return priority == last_.priority ? unsent_ : 0;
  }

  std::optional<DeviceId> to;
  std::uint8_t channel = 0;
  Nanos delay = 0;  ///< That was allowed for in aiming at the cell.

 private:
  State state_ = State::closed;
  Sent last_;
  Uptime open_until_;
  Uptime was_open_until_;  ///< Before the last frame.
  Uptime stays_until_;
  std::size_t unsent_ = 0;
  bool answered_ = false;
  int frames_ = 0;
  int silences_ = 0;  ///< In a row.
};

}  // namespace meshtime
