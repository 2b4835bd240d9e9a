// The emulated radio driver of one device process: the world's radio model, carried over UDP.
#pragma once

#include <optional>
#include <vector>

#include "lab/device/lockstep.h"
#include "lab/device/postbox.h"
#include "lab/device/surroundings.h"

namespace meshtime::lab::processes {

/// A receiver on this host senses a frame on the board. If its radio may be listening, it gets the datagram
/// once the frame has arrived. On another host, the `Ferry` does both as the frame starts.
///
/// It reads no clock: every instant comes from its caller or from the model. So after the host has kept it
/// waiting, it takes each step as of its own instant, and in step with its neighbours. Not thread-safe.
class Air {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    /// The device's time has come as far as `at`, and the next call is for then.
    virtual void on_time(Nanos /*at*/) {}
    /// When `on_timer` is due.
    virtual Nanos timer() { return kForever; }
    virtual void on_timer() {}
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
  void send(AirFrame frame, Nanos at);
  /// Sends a gateway a message that bypasses the radio, on the same socket.
  void send_cable(DeviceNumber gateway, ByteView bytes);
  /// As `Radio::listen` and `Radio::take_work`.
  void listen(std::vector<Listening> windows, Nanos at);
  Work take_work(Nanos at) { return radio_.take_work(std::min(at, radio_.next_attempt())); }

  /// Takes the steps that are due by `now`, in order, as far as other processes allow. Call it when `rest`
  /// said, and with `readable` when `fd` has input.
  void advance(Nanos now, bool readable, Listener& listener);
  /// Tells the neighbours how far this device has come, and returns when to wake if no `Bell` rings.
  /// Call it before each sleep.
  Nanos rest(Nanos now, Nanos timer);
  /// How far the device's time may move with no step being passed over.
  Nanos reachable(Nanos now, Nanos timer);

  [[nodiscard]] const Lockstep& lockstep() const { return lockstep_; }
  [[nodiscard]] int fd() const { return postbox_.fd(); }

 private:
  /// A delayed frame is judged this long after its end at the latest, while the air of that time is known.
  static constexpr Nanos kJudgedWithin = 100 * kMillisecond;
  static constexpr Nanos kSenderMemory = 10 * kSecond;

  using Letter = Postbox::Letter;
  struct Held {
    Nanos due = 0;  ///< When it is judged, and after that when it arrives.
    Nanos at = 0;
    Nanos sensed = 0;  ///< When this process learnt of it.
    Nanos leeway = 0;
    Transmission transmission;
    bool judged = false;
    bool looked_for = false;
    std::optional<Bytes> bytes;  ///< Absent until its datagram has come.
  };
  struct Leaving {
    Sending sending;
    std::vector<Signal> signals;
  };
  struct Sender {
    DeviceNumber device = 0;
    Nanos serial = -kForever;  ///< Of its last frame.
  };
  /// A question between two hosts, which holds its sender up until the receiver has dealt with it.
  struct Query {
    DeviceNumber other = 0;
    Nanos serial = 0;
    Nanos arrives = 0;
    Nanos awaited_until = 0;
  };
  struct Pause {
    Nanos from = 0;
    Nanos to = 0;
    std::size_t waiting = 0;
  };

  // air.cpp
  [[nodiscard]] Nanos next_input() const;
  [[nodiscard]] Nanos quiet_until(Nanos timer) const;
  /// The time before which a step for `at` must wait for datagrams. It may be past.
  [[nodiscard]] Nanos awaited_until(Nanos at) const;
  /// While its step for `at` waits for another host, its neighbours need not, unless they have asked it
  /// something.
  void waive(Nanos at) const;
  /// Beside another host it keeps the `Lockstep::delay`, or it would run ahead of the frames from there.
  [[nodiscard]] Nanos horizon() const;
  void forget();
  void count(Count what, Nanos at, std::uint64_t amount = 1);
  [[nodiscard]] Nanos arrival_of(const Transmission& sent) const { return sent.end + fixed_delay_; }

  // air_sending.cpp
  void transmit(Nanos at);
  /// Tells the neighbours of the frame that the radio has just decided to send, if any.
  void announce(Nanos at);
  void announce(Sending sending, Nanos at);
  [[nodiscard]] Concern concern_of(const Sending& sending) const;
  [[nodiscard]] ByteView bytes_for(const AirFrame& frame, DeviceNumber receiver) const;
  void post(const Leaving& leaving);
  void post_abroad(const AirFrame& frame, const Consignment& consignment);

  // air_hearing.cpp
  void receive(bool quiet);
  void sense();
  void read_antenna();
  void take(const Letter& letter);
  Sender& sender(DeviceNumber device);
  void hear(const Signal& signal);
  void hold(Held frame);
  void hand_over_first(Listener& listener);
  bool survives(const Held& frame);

  const Board* board_;
  const Scenario* scenario_;
  const Oscillator* oscillator_;
  DeviceNumber device_;
  bool faulty_counter_ = false;
  bool announced_ = false;  ///< Of `Radio::leaving`.
  Nanos fixed_delay_;
  Nanos switch_;
  Nanos started_;
  Nanos now_;               ///< The host's time, when it was last given.
  Nanos timer_ = kForever;  ///< The listener's, at the last `rest`.
  std::uint64_t cursor_ = 0;
  Nanos serial_ = 0;
  Nanos remote_until_ = 0;  ///< Until then, a neighbour on another host may be sending.
  Nanos next_forget_ = 0;
  std::vector<Held> held_;  ///< By `due`.
  std::vector<Leaving> leaving_;
  std::vector<std::pair<Nanos, Bytes>> cabled_;
  std::vector<Sender> senders_;
  std::vector<Query> asked_;
  std::vector<Query> owed_;
  std::vector<Pause> pauses_;
  Lockstep lockstep_;
  Postbox postbox_;
  Surroundings surroundings_;
  std::optional<Question> question_;
  Transmission last_handed_;
  Radio radio_;
};

}  // namespace meshtime::lab::processes
