// The emulated radio driver of one device process: the world's radio model, carried over UDP.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "lab/device/board.h"
#include "lab/world/cast.h"

namespace meshtime::lab::processes {

/// A receiver on this host senses a frame on the board as it starts, and gets the datagram as it arrives, so
/// that it wakes once. A receiver on another host gets the datagram as the frame starts, and holds it.
/// It reads no clock: every instant comes from its caller or from the model. So after the host has kept it
/// waiting, it does each thing as of its own instant. Not thread-safe.
class Air {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    /// The device's time has come as far as `now`, and the next call is for then.
    virtual void on_time(Nanos /*now*/) {}
    /// When the device itself is next due. Nothing later is done before that.
    virtual Nanos timer() { return kForever; }
    /// An answer must be given to `send` before this returns.
    virtual void on_arrival(ByteView frame, Nanos at, std::uint8_t channel) = 0;
    virtual void on_report(const FrameReport& report) = 0;
    virtual void on_cable(ByteView /*bytes*/) {}
  };

  /// Binds the device's socket. Frames that began before `started` are never handed over. The board, the mine
  /// and the oscillator must outlive it.
  Air(const Board& board, Mine& mine, DeviceNumber device, const Oscillator& oscillator, Nanos started);

  /// Takes an event that chose this device.
  void apply(const Event& event);
  /// Queues a frame. A listener may call it.
  void send(AirFrame frame, Nanos now);
  /// Sends a gateway a message that bypasses the radio, on the same socket.
  void send_cable(DeviceNumber gateway, ByteView bytes);
  /// As `Radio::listen` and `Radio::take_work`.
  void listen(std::vector<Listening> windows, Nanos now);
  Work take_work(Nanos now) { return radio_.take_work(std::min(now, radio_.next_attempt())); }
  /// Does all that is due by `now`, in order, but stops at the listener's `timer`. Call it at `next_due`, and
  /// with `readable` when `fd` has input.
  void advance(Nanos now, bool readable, Listener& listener);

  /// Until when to wait for frames that arrive by `instant` but are still on their way through the host:
  /// those that it has sensed, and an answer to its last. It may be past.
  Nanos awaited_until(Nanos instant);

  [[nodiscard]] Nanos next_due() const;
  [[nodiscard]] int fd() const { return socket_.get(); }

 private:
  struct Envelope {
    std::uint64_t version = 2;
    std::uint64_t run = 0;
    Signal signal;
    std::uint64_t by_cable = 0;
  };
  /// Sensed, while its datagram is still to come.
  struct Expected {
    Transmission transmission;
    Arrivals arrivals;
  };
  struct Held {
    Transmission transmission;
    Nanos at = 0;
    bool judged = false;
    Bytes bytes;
  };
  struct Leaving {
    Sending sending;
    Nanos serial = 0;
    std::vector<Link> links;
  };
  struct Pause {
    Nanos from = 0;
    Nanos to = 0;
    std::size_t waiting = 0;
  };

  void transmit(Nanos now);
  void post(const Leaving& leaving);
  void sense();
  void take_datagram(ByteView datagram);
  std::optional<Arrivals> hear(const Signal& signal);
  void hand_over_first(Nanos now, Listener& listener);
  bool survives(Held& frame);
  void forget(Nanos now);
  void count(Count what, Nanos at, std::uint64_t amount = 1);
  [[nodiscard]] Nanos arrival_of(const Leaving& leaving) const;

  const Board* board_;
  Mine* mine_;
  DeviceNumber device_;
  Nanos started_;
  Descriptor socket_;
  Radio radio_;
  std::optional<Cast> cast_;  ///< Only for a liar with two faces.
  Bytes buffer_;
  std::uint64_t cursor_ = 0;
  std::map<DeviceNumber, Nanos> last_serial_;
  std::vector<Expected> expected_;
  std::multimap<Nanos, Held> held_;  ///< By when each next needs attention.
  std::deque<Leaving> leaving_;
  std::vector<Bytes> cabled_;
  std::vector<Pause> pauses_;
  Nanos answer_from_ = kForever;  ///< The earliest arrival of an answer to its last timed frame.
  Nanos answer_awaited_until_ = 0;
  Nanos serial_ = 0;
  std::optional<Question> question_;
  Transmission last_handed_;
  Nanos remote_until_ = 0;  ///< Until then, a neighbour on another host may be sending.
  Nanos next_forget_ = 0;
};

}  // namespace meshtime::lab::processes
