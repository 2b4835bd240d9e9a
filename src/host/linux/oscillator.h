// The host's raw monotonic clock as a device's oscillator.
#pragma once

#include <stdexcept>

#include "host/linux/foreign_clock.h"
#include "host/os/host_clock.h"

namespace meshtime {

/// The counter has missed time, or nothing can tell any more, so the device must start again as a new boot.
struct CounterBroken : std::runtime_error {
  explicit CounterBroken(const char* why = "the host was suspended") : std::runtime_error(why) {}
};

class Oscillator {
 public:
  /// Throws CounterBroken rather than give a reading from after a suspend.
  Counter now() {
    const Counter reading = counter_.now();
    if (!counter_.refresh() || host_id(reading.ns + counter_.origin) != host_) throw CounterBroken();
    return reading;
  }

  [[nodiscard]] Counter at(RawTime raw) const { return {raw.ns - counter_.origin}; }
  [[nodiscard]] const HostCounter& counter() const { return counter_; }
  [[nodiscard]] std::uint64_t host() const { return host_; }

 private:
  std::uint64_t host_ = host_id();
  HostCounter counter_ = HostCounter::start();
};

}  // namespace meshtime
