// When a battery device's radio has power, and so which frames it can hear.
#pragma once

#include <deque>
#include <vector>

#include "device/node/outgoing_frame.h"
#include "lab/world/oscillator.h"
#include "lab/world/power.h"

namespace meshtime::lab {

/// The radio has power for the windows that its device asks for, from `wake` before each; while a frame that
/// it caught lasts; and while it has a frame to send. It hears and sends once it has had power for `wake`.
/// Calls come in order of time, but for `catches`, which may be up to a few seconds late.
class DutyCycle {
 public:
  /// The oscillator must outlive it. Only time from `settle_s` to the scenario's end is counted.
  DutyCycle(const Scenario& scenario, const Oscillator& oscillator);

  /// The counter starts from zero, and the radio stays on until the first `plan`.
  void power_on(Nanos now);
  void power_off(Nanos now);
  /// As `DeviceOutput::listen`.
  void plan(std::vector<Listening> windows, Nanos now);

  /// True if the radio can hear a frame begin at `from`. It then stays on until `to`.
  bool catches(Nanos from, Nanos to);
  /// Keeps the radio on for a frame to send. Returns the instant from which it can.
  Nanos hold(Nanos now);
  /// A frame is sent. Without `more` to send, the hold ends with it.
  void send(Nanos from, Nanos to, bool more);

  /// The radio's part of the work up to `now` that has not been taken yet.
  Work take_work(Nanos now);

 private:
  struct Span {
    Nanos from = 0;
    Nanos to = 0;
  };

  void follow_plan(Nanos now);
  void switch_on(Nanos now);
  void count_until(Nanos now);
  [[nodiscard]] Nanos off_at() const;
  [[nodiscard]] std::uint64_t counted(Span span) const;

  const Oscillator* oscillator_;
  Nanos wake_;
  Span counted_span_;
  Nanos started_ = 0;

  std::vector<Listening> windows_;
  std::size_t next_window_ = 0;
  Nanos next_opens_ = kForever;  ///< When the radio is switched on for that window.

  Nanos on_since_ = 0;  ///< The latest spell of power, which lasts until `off_at`.
  Nanos window_until_ = -1;
  Nanos frame_until_ = -1;
  bool held_ = false;
  std::deque<Span> earlier_;  ///< The spells before it.
  Nanos counted_until_ = 0;
  Work work_;
};

}  // namespace meshtime::lab
