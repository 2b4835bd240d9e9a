// When a radio has power and which channel it is on, and so which frames it can hear.
#pragma once

#include <vector>

#include "device/mac/radio.h"
#include "lab/world/air_counts.h"
#include "lab/world/oscillator.h"
#include "lab/world/power.h"

namespace meshtime::lab {

/// The radio has power for the spans that its device asks for, from early enough to wake and switch; while a
/// frame that it caught lasts; and while it is held for a frame to send. A span on another channel waits for
/// all three. Calls come in order of time, but for `catches`, which may go back as far as the last
/// `forget_before`.
class Tuner {
 public:
  /// On mains, and always on: it cannot take a plan.
  explicit Tuner(const RadioSettings& radio);
  /// The oscillator must outlive it. Only time from `settle_s` to the scenario's end is counted.
  Tuner(const Scenario& scenario, DeviceNumber device, const Oscillator& oscillator);

  /// The counter starts from zero, and the radio stays on, on channel 0, until the first `plan`.
  void power_on(Nanos now);
  void power_off(Nanos now);
  /// As `DeviceOutput::listen`.
  void plan(std::vector<Listening> spans, Nanos now);

  /// Whether the radio is listening to `channel` from `from` to `detected`. If so, it stays until `to`.
  Fate catches(std::uint8_t channel, Nanos from, Nanos detected, Nanos to);
  /// Why the radio cannot hear a frame that leaves `now`, whatever it is told during the flight. `heard` if
  /// it may.
  Fate rules_out(std::uint8_t channel, Nanos now, Nanos flight);
  void forget_before(Nanos instant);
  /// When it could change to `channel` without losing a frame that it has caught.
  Nanos free_for(std::uint8_t channel, Nanos now);
  /// Turns to `channel` at once, and stays until `release`. Returns when it was, or will be, ready there.
  Nanos hold(std::uint8_t channel, Nanos now);
  void release(Nanos now);
  /// While it is held: a frame takes the air from `from` to `to`.
  void send(Nanos from, Nanos to);
  /// The same for a frame whose time has passed, which a process learnt of late.
  void charge(Nanos from, Nanos to);

  void prefetch_lists() const {
    __builtin_prefetch(earlier_.data());
    __builtin_prefetch(spans_.data() + std::min(next_span_, spans_.size()));
  }
  [[nodiscard]] std::uint8_t channel() const { return channel_; }
  [[nodiscard]] Nanos ready_at() const { return ready_at_; }
  /// The longest that `hold` can take to be ready.
  [[nodiscard]] Nanos lead() const { return lead_; }
  [[nodiscard]] Counter reading(Nanos at) const { return oscillator_->counter(started_, at); }
  [[nodiscard]] Nanos instant_of(Counter reading, Nanos from) const {
    return oscillator_->when(started_, reading, from);
  }
  /// The radio's part of the work up to `now` that has not been taken yet. Nothing on mains.
  Work take_work(Nanos now);

 private:
  struct Spell {
    Nanos ready = 0;
    Nanos from = 0;
    Nanos to = 0;
    std::uint8_t channel = 0;
  };

  void follow_plan(Nanos now);
  void aim_at(std::size_t span, Nanos now);
  void tune(std::uint8_t channel, Nanos now);
  void count_until(Nanos now);
  Fate caught_earlier(std::uint8_t channel, Nanos from, Nanos detected, Nanos to);
  [[nodiscard]] Nanos off_at() const { return held_ ? kForever : std::max(span_until_, frame_until_); }
  [[nodiscard]] Counter closes(const Listening& listening) const;
  [[nodiscard]] std::uint64_t counted(Nanos from, Nanos to) const;

  std::uint8_t channel_ = 0;
  bool held_ = false;
  Nanos on_since_ = 0;  ///< The latest spell on one channel, which lasts until `off_at`.
  Nanos ready_at_ = 0;
  Nanos span_until_ = -1;
  Nanos frame_until_ = -1;
  Nanos next_begins_ = kForever;  ///< Of the next span.
  Nanos planned_from_ = 0;        ///< The radio is not tuned for that span before this.
  Nanos wake_ = 0;
  Nanos switch_;
  Nanos detect_;
  Nanos lead_;

  std::vector<Listening> spans_;
  std::size_t next_span_ = 0;
  const Oscillator* oscillator_ = nullptr;
  Nanos started_ = 0;
  std::vector<Spell> earlier_;
  Nanos counted_from_ = 0;
  Nanos counted_to_ = 0;
  Nanos counted_until_ = 0;
  Work work_;
};

/// A liar does not spare its battery: its plan has no gaps, but where it changes channel.
std::vector<Listening> sleepless(const std::vector<Listening>& plan);

}  // namespace meshtime::lab
