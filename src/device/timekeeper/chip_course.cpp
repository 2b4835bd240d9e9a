#include "device/timekeeper/chip_course.h"

#include <cstdlib>
#include <utility>

#include "common/base/host_clocks.h"
#include "device/groups/lease/margin.h"
#include "device/groups/recovery/origin.h"

namespace meshtime {

Counter last_pledge_ends(Counter made, Counter now, const MineRules& rules) {
  // An undertaking is saved with the next recall, so one on a sound disk is never older.
  const Counter fresh_until = std::min(now, made + vote_gap(rules) + kRecallGap);
  const Nanos lease = longest_lease(rules);
  return std::max(fresh_until, now - vote_gap(rules)) + lease +
         drift(lease, 2 * widening_rate(rules.ratings));
}

Undertaking ChipCourse::carry(Undertaking undertaking, Nanos early, Nanos misread, Counter now,
                              const MineRules& rules) const {
  const Counter unplaced = undertaking.at.value_or(Counter{});
  const Counter made = unplaced + early + gain_by(unplaced);
  const Counter made_by = made + misread + kSecond;
  const Nanos full = last_pledge_ends(now, now, rules) - now;
  const Nanos left = last_pledge_ends(made_by, now, rules) - now;
  // After an earlier pledge, mesh time can follow these bounds by any rated clock, with this to spare.
  const std::int64_t spare_ppb =
      steering_limit(rules.ratings) - std::max(std::abs(undertaking.ppb), std::abs(undertaking.ppb - ppb));
  const Nanos free = std::max<Nanos>(now - made_by - vote_gap(rules) - kRecallGap - full, 0);

  // The last pledge ran on from the last tick that was seen, at the rate of a counter that has stopped since.
  // A full one may have done so for longer, but mesh time has had a while to make up for that.
  const std::int64_t parting_ppb = 2 * rules.ratings.offset_ppb;
  const Nanos longer = drift(full - left, parting_ppb + std::abs(ppb));
  Nanos doubt = misread + drift(kEdgeLasts + left, parting_ppb) +
                std::clamp<Nanos>(longer - scale_down(free, spare_ppb, kSecond), 0, longer);
  // One that ended before the course began was never held to it.
  doubt += drift(std::max<Nanos>(at.value_or(unplaced) - unplaced - kSegment, 0), std::abs(ppb));
  const Nanos strays = scale_down(left, ppb, kSecond);
  const Interval<MeshTime> bounds{undertaking.bounds.earliest + strays, undertaking.bounds.latest + strays};

  const std::int64_t rate = std::clamp(undertaking.ppb - ppb, -kMaxRatePpb, kMaxRatePpb);
  undertaking.at = made;
  undertaking.bounds = bounds.widened(doubt + doubt / 1000 + rules.ratings.tick_ns);
  undertaking.spread_ppb = undertaking.narrow_ppb.value_or(undertaking.spread_ppb) -
                           std::min<std::int64_t>(spare_ppb, 0) + std::abs(undertaking.ppb - ppb - rate) +
                           drift(ppb, kMaxRatePpb);
  undertaking.ppb = rate;
  const Counter ended = now + left + kSecond;
  if (const auto band = undertaking.by_counter({ended, ended}); band && undertaking.over_by)
    undertaking.over_by = std::min(*undertaking.over_by, band->last.latest);
  return undertaking;
}

void ChipRate::note(Interval<CalendarTime> zero, Counter now) {
  constexpr Nanos kRemembers = 3'600 * kSecond;
  if (zero.width() > 2 * kTrimStep) return;
  const Nanos span = now - std::exchange(last_at_, now);
  const auto last = std::exchange(last_, zero);
  // Otherwise the chip was set, or the counter leapt.
  if (!last || span < 0 || !last->widened(kTrimStep + drift(span, most_ppb_)).overlaps(zero)) return;
  gained_ += zero.middle() - last->middle();
  span_ += span;
  if (span_ < kRemembers) return;
  gained_ /= 2;
  span_ /= 2;
}

std::int64_t ChipRate::ppb() const {
  if (!last_ || span_ < kSegment || std::abs(gained_) <= last_->width()) return 0;
  // In half a minute, one step or late tick looks like hundreds of ppm, which a blackout would multiply.
  const std::int64_t believed_ppb = std::min(most_ppb_, span_ / kSecond * kPpm);
  return std::clamp(scale_down(gained_, kSecond, span_), -believed_ppb, believed_ppb);
}

}  // namespace meshtime
