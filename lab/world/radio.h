// One device's radio: its transmit queue, what it senses on the air, and the fate of frames that reach it.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/base/ids.h"
#include "common/base/message.h"
#include "common/base/random.h"
#include "common/base/ratings.h"
#include "lab/world/duty_cycle.h"
#include "lab/world/mine.h"

namespace meshtime::lab {

inline constexpr std::size_t kQueueFrames = 32;   ///< The transmit queue's size.
inline constexpr std::size_t kPausedFrames = 32;  ///< How many frames wait for a paused device.

/// Other bytes for some receivers, which only a liar sends.
struct Face {
  std::vector<DeviceId> receivers;
  Bytes bytes;
};

struct AirFrame {
  Bytes bytes;
  MessageKind kind = MessageKind::beacon;
  std::uint32_t stamp_token = 0;
  std::vector<Face> faces;

  [[nodiscard]] const Bytes& bytes_for(DeviceId receiver) const;
  /// The length on the air: that of the longest face.
  [[nodiscard]] std::size_t air_bytes() const;
};

/// What a receiver's radio needs to know of a frame. Trivially copyable, so it can be a datagram's envelope.
struct Transmission {
  DeviceNumber sender = 0;
  Nanos start = 0;
  Nanos end = 0;
  Nanos extra_delay = 0;  ///< This and the rest come from the `link` events on the sender.
  double loss = 0;
  double duplicate = 0;
  double reorder = 0;
};

struct Sending {
  Transmission transmission;
  AirFrame frame;
  Nanos stamped = 0;  ///< The instant of the transmit timestamp, for `on_sent`.
};

/// The instants of a frame's receive timestamps: none if it is lost, two if it is duplicated.
struct Arrivals {
  std::array<Nanos, 2> at{};
  std::size_t count = 0;
};

/// What devices are told about their hardware.
Ratings ratings_of(const Scenario& scenario);

/// Not thread-safe.
class Radio {
 public:
  Radio(const RadioSettings& settings, std::uint64_t seed, DeviceNumber device);
  /// On a battery it sleeps by the oscillator, which must outlive it.
  Radio(const Scenario& scenario, DeviceNumber device, const Oscillator& oscillator);

  /// Takes an event that chose this device; all but `traffic` and `link` are ignored. It may come early.
  void apply(const Happening& event);

  /// False if the frame is dropped, because it is too long or the queue is full.
  bool enqueue(AirFrame frame, Nanos now);
  /// When `attempt` is due, or `kForever` while the queue is empty.
  [[nodiscard]] Nanos next_attempt() const { return next_attempt_; }
  /// Senses the air at `next_attempt()`, and sends the oldest frame or backs off. Every frame that started
  /// before then must have been given to `hear`.
  std::optional<Sending> attempt();
  /// The device starts, and its counter with it.
  void power_on(Nanos now);
  /// Forgets the queue, as at a loss of power.
  void power_off(Nanos now);
  /// Takes `DeviceOutput::listen`; on mains it changes nothing. Like `enqueue`, it needs every frame that
  /// started before `now` to have been given to `hear`.
  void listen(std::vector<Listening> windows, Nanos now);
  /// As `DutyCycle::take_work`. Nothing on mains.
  Work take_work(Nanos now);

  /// Notes a neighbour's frame, which fills the air even if it is lost. `link` is from its sender to here.
  /// Each sender's frames must come in order.
  Arrivals hear(const Transmission& transmission, const Link& link);
  /// Whether a frame that was heard overlapped no other frame here, and none of this radio's own. Ask once
  /// every frame that started before its end has been heard, which is so by its arrival.
  [[nodiscard]] bool clear(const Transmission& transmission) const;
  /// Whether the receiver was on when that frame began. Ask as for `clear`.
  [[nodiscard]] bool awake_for(const Transmission& transmission);
  /// Forgets frames that ended before `instant`. Call it now and then; `clear` is then false for them.
  void forget_before(Nanos instant);

 private:
  struct Queued {
    AirFrame frame;
    Nanos entered = 0;
  };
  struct OnAir {
    Nanos from = 0;
    Nanos to = 0;
    Nanos start = 0;
    DeviceNumber sender = 0;
    bool collided = false;
    std::optional<bool> caught;  ///< By a receiver that sleeps. Absent until that is settled.
  };
  struct Fading {
    DeviceNumber sender = 0;
    bool lost = false;
  };

  void ready_head(Nanos now, bool waited);
  void catch_frames(Nanos now);
  void occupy(OnAir frame);
  bool lose(const Transmission& transmission, Random& random);
  [[nodiscard]] Nanos air_time(std::size_t bytes) const;
  [[nodiscard]] Transmission transmit(Nanos start, Nanos end) const;

  RadioSettings settings_;
  DeviceNumber device_;
  std::uint64_t reception_seed_;
  Nanos next_attempt_ = kForever;
  Nanos sending_until_ = 0;
  std::vector<OnAir> air_;
  std::vector<Fading> fading_;
  std::vector<Queued> queue_;
  Random random_;
  std::vector<Happening> events_;
  std::optional<DutyCycle> duty_;
};

}  // namespace meshtime::lab
