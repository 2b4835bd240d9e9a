// The host's raw monotonic clock as a device's oscillator.
#pragma once

#include "host/daemon/platform.h"
#include "host/linux/foreign_clock.h"
#include "host/os/host_clock.h"

namespace meshtime {

class Oscillator {
 public:
  /// Throws CounterBroken rather than give a reading from after a suspend.
  Counter now() {
    const Counter reading = counter_.now();
    // The id is zero while it cannot be read, as with no descriptor left, and that shows no suspend.
    const std::uint64_t host = host_id(reading.ns + counter_.origin);
    if (!counter_.refresh() || (host != host_ && host != 0))
      throw CounterBroken("the host was suspended", last_);
    return last_ = reading;
  }

  [[nodiscard]] Counter at(RawTime raw) const { return {raw.ns - counter_.origin}; }
  [[nodiscard]] const HostCounter& counter() const { return counter_; }
  /// Names the raw clock for as long as it has not stopped. Zero if that cannot be told.
  [[nodiscard]] std::uint64_t host() const { return unbroken_name(host_, counter_); }

 private:
  std::uint64_t host_ = host_id();
  HostCounter counter_ = HostCounter::start();
  Counter last_;
};

}  // namespace meshtime
