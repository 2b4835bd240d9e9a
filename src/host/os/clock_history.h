// Bounds on the raw clock for timestamps that were taken on another clock: the wall clock, which something
// else may step and slew, or a network card's.
#pragma once

#include <sys/timex.h>

#include <cstdint>
#include <ctime>
#include <deque>
#include <optional>

#include "common/base/time.h"

namespace meshtime {

/// CLOCK_MONOTONIC_RAW.
using RawTime = Instant<struct RawScale>;

RawTime raw_now();

/// The most that Linux lets the wall clock's rate be bent: 10% by the tick, 12.5% by the phase-locked loop,
/// and 0.1% by the frequency and adjtime.
inline constexpr std::int64_t kKernelSlewPpb = 230'000 * kPpm;

/// How much faster than the raw clock the kernel says that it is running the wall clock.
std::int64_t declared_rate_ppb(const timex& state);

/// A reading of the foreign clock, taken between two of the raw clock.
struct ClockPair {
  Interval<RawTime> raw;
  Nanos foreign = 0;
  std::optional<std::int64_t> declared_ppb;  ///< The clock's rate then, if the kernel says.
  bool pps = false;                          ///< The kernel's PPS discipline is steering it.
};

/// Reads both now.
ClockPair read_pair(clockid_t clock);

/// What is known of a foreign clock from the pairs so far. No I/O.
class ClockHistory {
 public:
  /// `slew_ppb` bounds how far its rate is from the raw clock's, unless the PPS discipline is ever seen.
  ClockHistory(const ClockPair& first, std::int64_t slew_ppb);

  /// Returns false if the clock broke its slew limit since the last pair.
  bool add(const ClockPair& pair, bool stepped);

  /// When the foreign clock read `stamp`, provided that it ran steadily between then and `pair`.
  [[nodiscard]] Interval<RawTime> locate(Nanos stamp, const ClockPair& pair) const;
  /// The same from the pairs on either side of it. If they are close, and the clock gained between them what
  /// the kernel declared, this is far tighter, provided that the tick or the phase-locked loop did not change
  /// its rate more than twice in that time, and that no such change was cancelled by another slew.
  [[nodiscard]] Interval<RawTime> locate(Nanos stamp) const;
  /// True if the clock has run steadily from well before `since` until the last pair.
  [[nodiscard]] bool steady_since(RawTime since) const { return since >= steady_from_; }
  [[nodiscard]] const ClockPair& last() const { return pairs_.back(); }

 private:
  std::deque<ClockPair> pairs_;  ///< The latest, and some older, all since the last step.
  std::int64_t slew_ppb_;
  RawTime steady_from_;
};

}  // namespace meshtime
