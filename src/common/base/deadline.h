// Timers, and the clock that they run on.
#pragma once

#include <algorithm>
#include <optional>

#include "common/base/time.h"

namespace meshtime {

/// The time since the device started. It follows the counter, but stands still where that steps back. It is
/// for timers alone, and proves nothing.
using Uptime = Instant<struct UptimeScale>;

/// When something is next due, if ever. There is no arithmetic on it.
class Deadline {
 public:
  constexpr Deadline() = default;
  constexpr Deadline(Uptime at) : at_(at) {}  // NOLINT(google-explicit-constructor)

  [[nodiscard]] constexpr bool is_set() const { return at_ != Uptime::never(); }
  [[nodiscard]] constexpr bool due(Uptime now) const { return at_ <= now; }
  [[nodiscard]] constexpr std::optional<Uptime> when() const {
    return is_set() ? std::optional(at_) : std::nullopt;
  }
  /// Moves it forward to `other`, if that is sooner.
  constexpr void no_later_than(Deadline other) { at_ = std::min(at_, other.at_); }
  constexpr void clear() { at_ = Uptime::never(); }
  friend constexpr bool operator==(Deadline, Deadline) = default;
  friend constexpr std::strong_ordering operator<=>(Deadline a, Deadline b) { return a.at_ <=> b.at_; }

 private:
  Uptime at_ = Uptime::never();
};

/// Turns readings of the counter into uptime, and deadlines back into readings.
class UptimeClock {
 public:
  explicit constexpr UptimeClock(Counter now) : last_(now), lead_(-now.ns) {}

  constexpr Uptime read(Counter now) {
    lead_ += std::max<Nanos>(last_ - now, 0);
    last_ = now;
    return {now.ns + lead_};
  }
  /// As of the last `read`.
  [[nodiscard]] constexpr Uptime now() const { return {last_.ns + lead_}; }
  [[nodiscard]] constexpr Uptime uptime_at(Counter reading) const { return {reading.ns + lead_}; }
  [[nodiscard]] constexpr Counter counter_at(Deadline deadline) const {
    const std::optional<Uptime> at = deadline.when();
    return at ? Counter{at->ns - lead_} : Counter::never();
  }

 private:
  Counter last_;
  Nanos lead_;
};

}  // namespace meshtime
