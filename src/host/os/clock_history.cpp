#include "host/os/clock_history.h"

#include <unistd.h>

#include "common/base/wide.h"
#include "host/os/host_clock.h"

namespace meshtime {
namespace {

/// A timestamp from before a step may still be on its way to a socket for a moment after it.
constexpr Nanos kQuietAfterStep = 3 * kSecond;
constexpr Nanos kQuietAfterBreach = 60 * kSecond;
constexpr Nanos kRounding = 2;
constexpr std::size_t kPairsKept = 256;
/// No device dates an older instant.
constexpr Nanos kOldestPair = 150 * kSecond;
/// Over longer than this, sound software may change the rate three times, and end where it began.
constexpr Nanos kLongestAsDeclared = 10 * kSecond;
/// The kernel keeps a rate by switching between two multipliers. They are 2^-21 apart on a 4 GHz clock.
constexpr std::int64_t kMultiplierStepPpb = 477;
/// `adjtime` slews by 500 ppm either way, which the kernel does not declare, and the frequency can be set to
/// anything within 500 ppm of none, and back.
constexpr std::int64_t kUnseenPpb = 1'500 * kPpm;
/// The PPS discipline takes up as much as half a second in one, on top of the tick, and declares none of it.
constexpr std::int64_t kPpsSlewPpb = 610'000 * kPpm;
/// What reading two clocks can add to a difference between them.
constexpr Nanos kReadingNoise = 100;

/// Bounds on the raw time in which the foreign clock gained `span`, at rates from `slow` to `fast`.
Interval<Nanos> raw_span(Wide span, std::int64_t slow_ppb, std::int64_t fast_ppb) {
  const std::int64_t slow = kSecond + slow_ppb;
  const std::int64_t fast = kSecond + fast_ppb;
  return {divide_down(span * kSecond, span < 0 ? slow : fast) - kRounding,
          divide_up(span * kSecond, span < 0 ? fast : slow) + kRounding};
}

Interval<RawTime> locate_from(const ClockPair& pair, Nanos stamp, std::int64_t slow_ppb,
                              std::int64_t fast_ppb) {
  constexpr Nanos kFar = 1'000'000'000 * kSecond;
  const auto span = raw_span(std::clamp<Wide>(Wide{stamp} - pair.foreign, -kFar, kFar), slow_ppb, fast_ppb);
  return {pair.raw.earliest + span.earliest, pair.raw.latest + span.latest};
}

/// What both allow; `found` if they contradict each other.
Interval<RawTime> narrowed(Interval<RawTime> found, Interval<RawTime> other) {
  if (!other.overlaps(found)) return found;
  return {std::max(found.earliest, other.earliest), std::min(found.latest, other.latest)};
}

// With at most two changes the clock had one rate besides the two declared, so it left their range on one
// side only. Whatever it gained or lost there is then part of what it gained or lost in all.
std::optional<Interval<RawTime>> locate_as_declared(Nanos stamp, const ClockPair& before,
                                                    const ClockPair& after) {
  if (!before.declared_ppb || !after.declared_ppb || after.foreign - before.foreign > kLongestAsDeclared)
    return std::nullopt;
  const std::int64_t slow = std::min(*before.declared_ppb, *after.declared_ppb) - kMultiplierStepPpb;
  const std::int64_t fast = std::max(*before.declared_ppb, *after.declared_ppb) + kMultiplierStepPpb;
  const auto least = [&](RawTime end) {
    return divide_down(Wide{end - before.raw.latest} * (kSecond + slow), kSecond);
  };
  const auto most = [&](RawTime end) {
    return divide_up(Wide{end - before.raw.earliest} * (kSecond + fast), kSecond);
  };
  const Nanos gained = after.foreign - before.foreign;
  if (gained < least(after.raw.earliest) - kReadingNoise || gained > most(after.raw.latest) + kReadingNoise)
    return std::nullopt;
  const Nanos since = after.foreign - stamp;
  const auto if_set = [&](RawTime end) -> Interval<RawTime> {
    return {end - raw_span(since + std::max<Nanos>(most(end) - gained, 0), slow, fast).latest,
            end - raw_span(since - std::max<Nanos>(gained - least(end), 0), slow, fast).earliest};
  };
  // Those slews can cancel each other, so the total says nothing of them.
  const auto if_slewed = [&](const ClockPair& from) {
    return locate_from(from, stamp, slow - kUnseenPpb, fast + kUnseenPpb);
  };
  return if_set(after.raw.earliest)
      .hull(if_set(after.raw.latest))
      .hull(narrowed(if_slewed(after), if_slewed(before)));
}

/// Of the older half, the one whose going leaves the shortest gap; or the oldest, once it is of no use.
auto least_needed(const std::deque<ClockPair>& pairs) {
  if (pairs.back().foreign - pairs[1].foreign > kOldestPair) return pairs.begin();
  const auto gap_without = [](const auto& pair) { return pair[1].foreign - pair[-1].foreign; };
  auto least = pairs.begin() + 1;
  for (auto each = least; each != pairs.begin() + kPairsKept / 2; ++each)
    least = gap_without(each) < gap_without(least) ? each : least;
  return least;
}

}  // namespace

ClockPair read_pair(clockid_t clock) {
  ClockPair best;
  // The first try runs from cold caches, and any may be interrupted.
  for (int i = 0; i < 2; ++i) {
    const RawTime before = raw_now();
    const Nanos foreign = read_clock(clock);
    const Interval<RawTime> raw{before, raw_now()};
    if (i == 0 || raw.width() < best.raw.width()) best = {raw, foreign};
  }
  // With no modes this only reads.
  if (timex state{}; (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC) && adjtimex(&state) >= 0) {
    best.pps = (state.status & STA_PPSTIME) != 0;
    if (!best.pps) best.declared_ppb = declared_rate_ppb(state);
  }
  return best;
}

RawTime raw_now() { return {read_clock(CLOCK_MONOTONIC_RAW)}; }

std::int64_t declared_rate_ppb(const timex& state) {
  static const std::int64_t ticks_per_second = sysconf(_SC_CLK_TCK);
  const Nanos second = state.tick * kMicrosecond * ticks_per_second + state.freq * kPpm / 65'536;
  // Each second the phase-locked loop takes one part in 2^(2 + constant) of its offset, and reports the rest.
  const Nanos offset = state.offset * ((state.status & STA_NANO) != 0 ? 1 : kMicrosecond);
  return second - kSecond + offset / ((std::int64_t{4} << state.constant) - 1);
}

ClockHistory::ClockHistory(const ClockPair& first, std::int64_t slew_ppb)
    : pairs_{first}, slew_ppb_(first.pps ? kPpsSlewPpb : slew_ppb) {}

bool ClockHistory::add(const ClockPair& pair, bool stepped) {
  if (pair.pps) slew_ppb_ = kPpsSlewPpb;
  const bool within_limit = stepped || locate(pair.foreign, last()).overlaps(pair.raw);
  if (stepped || !within_limit) {
    steady_from_ = std::max(steady_from_, pair.raw.latest + (stepped ? kQuietAfterStep : kQuietAfterBreach));
    pairs_.clear();
  }
  if (pairs_.size() == kPairsKept) pairs_.erase(least_needed(pairs_));
  pairs_.push_back(pair);
  return within_limit;
}

Interval<RawTime> ClockHistory::locate(Nanos stamp, const ClockPair& pair) const {
  return locate_from(pair, stamp, -slew_ppb_, slew_ppb_);
}

Interval<RawTime> ClockHistory::locate(Nanos stamp) const {
  const auto after = std::ranges::lower_bound(pairs_, stamp, {}, &ClockPair::foreign);
  if (after == pairs_.end()) return locate(stamp, last());
  const Interval<RawTime> found = locate(stamp, *after);
  if (after == pairs_.begin()) return found;
  return narrowed(narrowed(found, locate(stamp, after[-1])),
                  locate_as_declared(stamp, after[-1], *after).value_or(found));
}

}  // namespace meshtime
