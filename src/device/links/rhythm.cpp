#include "device/links/rhythm.h"

#include <cstdlib>

namespace meshtime {
namespace {

constexpr std::int64_t kRoundsInDoubt = 5;

}  // namespace

Counter next_phase(const RoundClock& clock, Nanos phase, Nanos step, Counter from) {
  const Nanos time = clock.at(from.ns);
  return std::max(from, Counter{clock.solve(time + remainder_of(phase - time, step))});
}

void Rhythm::observe(const BeaconTiming& timing, Counter began, const RoundClock& own, const Pace& pace) {
  const Sighting sighting{began.ns, timing.phase.value_or(timing.slot * pace.slot)};
  const auto later_than = [&](const Sighting& one, const Sighting& other) {
    return centred(RoundClock{other.x, other.y, own.ppb}.at(one.x) - one.y, pace.period);
  };
  const bool jumped = !known_ || std::abs(later_than(sighting, best_)) > 2 * pace.lateness + pace.slot;
  if (jumped) {
    if (known_) former_ = best_;
    seen_.fill(sighting);
  }
  std::shift_right(seen_.begin(), seen_.end(), 1);
  seen_[0] = best_ = sighting;
  for (const Sighting& each : seen_) {
    if (later_than(best_, each) > 0) best_ = each;
  }
  timing_ = timing;
  known_ = true;
}

std::optional<RoundClock> Rhythm::former(const RoundClock& own, const Pace& pace, Counter now) const {
  if (!former_ || now.ns - former_->x > 2 * kRoundsInDoubt * pace.period) return std::nullopt;
  return RoundClock{former_->x, former_->y, own.ppb};
}

}  // namespace meshtime
