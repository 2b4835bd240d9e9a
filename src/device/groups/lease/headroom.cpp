#include "device/groups/lease/headroom.h"

#include "common/base/extremes.h"

namespace meshtime {

// No sound member is outside its rating, so a counter that gains on two is that far above its own slowest.
Headroom headroom_of(const Situation& situation) {
  const GroupView* view = situation.leading();
  if (view == nullptr || !view->live || !view->footing) return {};
  const Bearing& bearing = *view->footing.bearing;
  Highest<std::int64_t> gains(0);
  Highest<std::int64_t> losses(0);
  for (std::size_t m = 0; m < kMaxMembers; ++m) {
    const auto& bounds = bearing.bounds[m];
    const auto& baseline = bearing.baselines[m];
    if (!bounds || !baseline || bearing.at <= baseline->x || situation.now.ns - baseline->x > kOneFaultWindow)
      continue;
    const Nanos span = bearing.at - baseline->x;
    const auto proven = [&](Nanos ahead) {
      const std::int64_t mean = scale_down(std::clamp<Nanos>(ahead, 0, span), kSecond, span);
      return mean - mean / 1000 - bearing.freedom.shock_ppb -
             drift(kOneFaultWindow, bearing.freedom.wander_ppb_s);
    };
    gains.add(proven(span - (bounds->latest - baseline->y.earliest)));
    losses.add(proven(bounds->earliest - baseline->y.latest - span));
  }
  return {gains.without(situation.liars()), losses.without(situation.liars())};
}

// A line and its notice reach further ahead than a clock's turn, so more shocks and wander may come first.
Interval<std::int64_t> slopes_allowed(const Situation& situation) {
  const Ratings& ratings = situation.rules().ratings;
  const std::int64_t later = 2 * ratings.shock_ppb + drift(kTwoFaultWindow, ratings.wander_ppb_s);
  const auto limit = [&](std::int64_t room) {
    return std::min(steering_limit(ratings) + std::max<std::int64_t>(room - later, 0),
                    steepest_line(ratings));
  };
  const Headroom headroom = headroom_of(situation);
  return {-limit(headroom.above_ppb), limit(headroom.below_ppb)};
}

}  // namespace meshtime
