// The short moments, several in each round, at which all sleeping devices in step listen for any frame.
#pragma once

#include "device/links/contacts.h"

namespace meshtime {

/// A view of one device's surroundings. It must not outlive them.
class Windows {
 public:
  /// A frame may be handed to the radio for this long after a window's instant.
  static constexpr Nanos kOpen = 600 * kMicrosecond;
  /// Senders start at different moments of its first part, so that the later can sense the earlier.
  static constexpr Nanos kSpread = 200 * kMicrosecond;
  /// Each sleeper also has shorter windows of its own, in which it can be called to take records.
  static constexpr Nanos kOpenForCalls = 250 * kMicrosecond;
  static constexpr std::int64_t kCallsPerGap = 3;
  static Nanos call_gap(const Pace& pace);
  static Nanos call_phase(DeviceId device, const Pace& pace);

  Windows(const Contacts& contacts, const RoundClock& clock, std::int64_t slot, Counter now);

  /// Whether its beacons are worth waking for, and making way for.
  [[nodiscard]] bool is_expected(const Contact& contact) const;
  [[nodiscard]] bool in_step(const Contact& contact) const;
  /// This device's clock if that one is in step, as that is the better known.
  [[nodiscard]] RoundClock clock_of(const Contact& contact) const;
  /// The clock that most sleeping neighbours keep. Absent if none sleeps.
  [[nodiscard]] std::optional<RoundClock> sleepers_clock() const;
  /// The sleeping neighbour out of step that was heard last, or null.
  [[nodiscard]] const Contact* sleeper_out_of_step() const;

  /// The first moment from `from` on in one of that clock's windows, with `air` free before the sweep comes.
  [[nodiscard]] Counter next_window(const RoundClock& clock, Counter from, Nanos air) const;
  /// The same in a neighbour's own windows.
  [[nodiscard]] Counter next_call(DeviceId device, const RoundClock& clock, Counter from, Nanos air) const;
  /// Whether this device's own beacon is so near that no neighbour will call it.
  [[nodiscard]] bool is_near_own_beacon(Counter at) const;
  /// The first moment with that air free, for receivers that are awake.
  [[nodiscard]] Counter next_clear(Counter from, Nanos air) const;

 private:
  /// The first of a series of windows from `from` on that no beacon is in the way of, or else the very first.
  [[nodiscard]] Counter next_free(const RoundClock& clock, Nanos phase, Nanos gap, Counter from,
                                  Nanos air) const;
  /// When the last of the beacons that would clash with this air is over. Absent if there is none.
  [[nodiscard]] std::optional<Counter> clash(Counter from, Nanos air) const;

  const Contacts& contacts_;
  const Pace& pace_;
  RoundClock clock_;
  std::int64_t slot_;
  Counter now_;
};

}  // namespace meshtime
