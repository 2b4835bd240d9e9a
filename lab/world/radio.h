// One device's radio: the frames that it has to send, what it senses, and the fate of frames that reach it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/base/ratings.h"
#include "lab/world/propagation.h"
#include "lab/world/tuner.h"

namespace meshtime::lab {

inline constexpr std::size_t kQueueFrames = 32;   ///< The transmit queue's size, and as many may be timed.
inline constexpr std::size_t kPausedFrames = 32;  ///< How many frames wait for a paused device.

/// The frame that is being handed over, and so may be answered.
struct Question {
  Transmission transmission;
  Nanos arrived = 0;
  /// The answer starts no sooner. A process that got the frame late may put this before the present: the
  /// answer then takes the air in its own slot, and arrives as much later as it was made.
  Nanos earliest = 0;
};

/// For `on_sent` or `on_dropped`.
struct FrameReport {
  std::uint32_t token = 0;
  std::optional<Nanos> stamped;  ///< The instant of the transmit timestamp. Absent if it was dropped.
  std::size_t bytes = 0;
};

/// What devices are told about their hardware.
Ratings ratings_of(const Scenario& scenario);

/// Not thread-safe. A call at some instant needs every frame that started before to have been given to
/// `hear`.
class Radio {
 public:
  /// One that has no counter, and so takes no plans and no timed frames.
  Radio(const RadioSettings& settings, std::uint64_t seed, DeviceNumber device);
  /// The oscillator must outlive it.
  Radio(const Scenario& scenario, DeviceNumber device, const Oscillator& oscillator);

  /// Takes an event that chose this device, after its oscillator has. It may come early.
  void apply(const Happening& event);
  /// The device starts, and its counter with it.
  void power_on(Nanos now);
  /// Forgets the frames and their reports, as at a loss of power.
  void power_off(Nanos now);
  /// Takes `DeviceOutput::listen`.
  void listen(std::vector<Listening> plan, Nanos now);
  /// As `Tuner::take_work`.
  Work take_work(Nanos now);
  /// From `settle_s` to the end. A frame that reached it is counted as it is forgotten.
  AirCounts& counts() { return counts_; }

  // radio_sending.cpp

  /// False if the frame is dropped at once.
  bool enqueue(AirFrame frame, Nanos now, const Question* question = nullptr);
  /// When `attempt` is due, or `kForever`.
  [[nodiscard]] Nanos next_attempt() const { return next_attempt_; }
  /// Does what is due at `next_attempt()`: tunes, senses the air, backs off, or starts a frame.
  std::optional<Sending> attempt();
  /// The frame that will start at a later `attempt` whatever happens, short of a loss of power.
  [[nodiscard]] const Sending* leaving() const { return leaving_ ? &*leaving_ : nullptr; }
  /// No other frame that it has been given starts before this.
  [[nodiscard]] Nanos next_start() const;
  /// The receiver is on while such frames wait, whatever its plan.
  [[nodiscard]] bool has_queued() const { return !queue_.empty() || !held_.empty(); }
  /// The longest that the receiver is on before a timed frame starts.
  [[nodiscard]] Nanos notice() const { return tuner_.lead() + settings_.detect_ns + settings_.switch_ns; }
  /// For frames with tokens, oldest first. The caller takes them away.
  std::vector<FrameReport>& reports() { return reports_; }
  [[nodiscard]] bool has_reports() const { return !reports_.empty(); }

  // radio.cpp

  /// Notes another's frame, which fills the air even if it is lost. `link` is from its sender to here.
  /// Each sender's frames must come in order.
  Arrivals hear(const Transmission& transmission, const Link& link);
  /// The same at the instant that the frame starts. One that the receiver is sure to miss then has no
  /// arrivals.
  Arrivals hear_promptly(const Transmission& transmission, const Link& link);
  /// Start to load what `hear` reads: this object, and then what it points to.
  void prefetch() const;
  void prefetch_lists() const;
  /// Whether a frame that was heard was spoilt by no other, nor by this radio's own sending. Ask once every
  /// frame that started before its end has been heard, which is so by its arrival.
  [[nodiscard]] bool clear(const Transmission& transmission) const;
  /// Whether the receiver was on its channel as that frame began. Ask as for `clear`.
  [[nodiscard]] bool awake_for(const Transmission& transmission);
  /// Forgets frames that ended before `instant`. Call it now and then; `clear` is then false for them.
  void forget_before(Nanos instant);

 private:
  struct Waiting {
    AirFrame frame;
    Nanos at = 0;  ///< When it may join the queue or, if it is timed, leaves.
    bool tuned = false;
  };
  enum class Source : std::uint8_t { own, in_range, far };
  struct OnAir {
    Nanos from = 0;  ///< Its own frames count with the deafness around them.
    Nanos to = 0;
    Nanos start = 0;
    Nanos detected = kForever;  ///< When `caught` is to be settled, until it is.
    double distance_m = 0;
    DeviceNumber sender = 0;
    std::uint8_t channel = 0;
    Source source = Source::own;
    bool senses = true;  ///< An answer does not.
    Fate caught = Fate::asleep;
    Fate spoilt = Fate::heard;
    Fate passage = Fate::heard;
  };

  // radio.cpp
  void catch_frames(Nanos now);
  static OnAir on_air(const Transmission& transmission, const Link& link);
  void occupy(OnAir frame);
  [[nodiscard]] bool spoils(const OnAir& other, const OnAir& wanted) const;
  [[nodiscard]] const OnAir* find(const Transmission& transmission) const;
  /// The end of the last frame that sensing which ends at `now` finds, before a frame that would end at
  /// `end`.
  [[nodiscard]] std::optional<Nanos> busy_until(std::uint8_t channel, Nanos now, Nanos end) const;
  /// As `Tuner::hold`. Frames that it was receiving on another channel are lost.
  Nanos hold(std::uint8_t channel, Nanos now);
  [[nodiscard]] double background_load(Nanos now) const;
  /// The worst `jam` on that channel, if any.
  [[nodiscard]] const Happening* jam(std::uint8_t channel, Nanos now) const;
  [[nodiscard]] bool counting(Nanos now) const { return now >= counted_from_ && now < counted_to_; }

  // radio_sending.cpp
  bool accept_queued(AirFrame frame, Nanos now);
  bool accept_timed(AirFrame frame, Nanos now);
  bool accept_answer(AirFrame frame, Nanos now, const Question& question);
  bool drop(const AirFrame& frame, Drop why, Nanos now);
  void join_queue(AirFrame frame, Nanos now);
  void ready_head(Nanos now, bool waited);
  void attempt_head(Nanos now);
  void next_head(Nanos now);
  void attempt_timed(Nanos now);
  void prepare(Nanos now);
  /// The counter changes at `now`.
  void retime(Nanos now);
  void commit(AirFrame frame, Nanos start, Nanos now);
  void rest(Nanos now);
  void plan();
  [[nodiscard]] Nanos timed_due() const;
  [[nodiscard]] Nanos air_time(const AirFrame& frame) const;
  [[nodiscard]] Transmission transmit(const AirFrame& frame, Nanos start) const;

  Nanos next_attempt_ = kForever;
  Nanos next_detection_ = kForever;
  Nanos first_end_ = kForever;  ///< Of the frames in `air_`.
  std::vector<OnAir> air_;
  std::vector<FrameReport> reports_;
  std::vector<Happening> events_;
  DeviceNumber device_;
  Nanos counted_from_ = 0;
  Nanos counted_to_ = kForever;
  Tuner tuner_;
  Propagation propagation_;
  RadioSettings settings_;
  Random random_;

  std::vector<Waiting> held_;  ///< By `not_before`, the soonest first.
  std::vector<AirFrame> queue_;
  Nanos head_due_ = kForever;
  bool head_tuned_ = false;
  std::vector<Waiting> timed_;      ///< The soonest first.
  Nanos tuned_from_ = 0;            ///< The radio is not tuned for the first of them before this.
  std::optional<Sending> leaving_;  ///< Nothing can stop it now but a loss of power.
  Nanos leaves_at_ = kForever;
  Nanos sending_until_ = 0;
  AirCounts counts_;
};

}  // namespace meshtime::lab
