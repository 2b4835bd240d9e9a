// The host's calendar: what tells a device how long it was off.
#pragma once

#include <filesystem>

#include "device/timekeeper/host_clocks.h"
#include "host/linux/oscillator.h"

namespace meshtime {

/// CLOCK_REALTIME gives the date, once, but measures nothing: Linux sets it from the battery's chip at boot,
/// and it then drifts from the chip without limit. So the calendar follows the chip itself. With no chip it
/// follows the raw clock, under a name that ends with this run of the kernel.
class Calendar {
 public:
  /// The chip counts whole seconds, so it serves only if the roster's `tick` allows for that.
  Calendar(const std::filesystem::path& folder, Nanos tick, const Oscillator& oscillator,
           const std::filesystem::path& chips = "/sys/class/rtc");

  /// Throws CounterBroken once the chip has long been unreadable.
  CalendarTime at(RawTime now);
  [[nodiscard]] const CalendarBase& base() const { return base_; }
  [[nodiscard]] bool outlasts_power_cuts() const { return !chip_.empty(); }

 private:
  bool read_chip(RawTime now);

  std::filesystem::path chip_;
  CalendarBase base_;
  Nanos less_raw_ = 0;  ///< The clock that it follows, less the raw clock.
  RawTime tried_at_;
  RawTime read_at_;
};

}  // namespace meshtime
