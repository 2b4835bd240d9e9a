#include "device/groups/lease/headroom.h"

#include "common/base/extremes.h"

namespace meshtime {
namespace {

// No sound ruler is outside its rating, so a counter that gains on more than the liars is that far above its
// own slowest. True time is rated `finer_ppb` better than a counter.
Headroom headroom_by(const Bearing& bearing, Counter now, std::size_t liars, std::int64_t finer_ppb) {
  Highest<std::int64_t> gains(0);
  Highest<std::int64_t> losses(0);
  for (std::size_t m = 0; m < kMaxMembers; ++m) {
    const auto& bounds = bearing.bounds[m];
    const auto& baseline = bearing.baselines[m];
    if (!bounds || !baseline || bearing.at <= baseline->x || now.ns - baseline->x > kOneFaultWindow) continue;
    const Nanos span = bearing.at - baseline->x;
    const auto proven = [&](Nanos ahead) {
      const std::int64_t mean = scale_down(std::clamp<Nanos>(ahead, -span, span), kSecond, span);
      return finer_ppb + mean - std::abs(mean) / 1000 - bearing.freedom.shock_ppb -
             drift(kOneFaultWindow, bearing.freedom.wander_ppb_s);
    };
    gains.add(proven(span - (bounds->latest - baseline->y.earliest)));
    losses.add(proven(bounds->earliest - baseline->y.latest - span));
  }
  return {gains.without(liars), losses.without(liars)};
}

}  // namespace

Headroom headroom_of(const Situation& situation) {
  const GroupView* view = situation.leading();
  if (view == nullptr || !view->live || !view->footing) return {};
  return headroom_by(*view->footing.bearing, situation.now, situation.liars(), 0);
}

Headroom headroom_within(Nanos span, const Bearing& members, const Bearing* truth, Counter now) {
  const Ratings& ratings = members.rules.ratings;
  const Headroom one = headroom_by(members, now, static_cast<std::size_t>(members.rules.tolerated_faults), 0);
  const Headroom other = truth != nullptr ? headroom_by(*truth, now, 0, ratings.offset_ppb) : Headroom{};
  const std::int64_t change =
      (1 + span / kOneFaultWindow) * ratings.shock_ppb + drift(span, ratings.wander_ppb_s);
  const auto left = [&](std::int64_t a, std::int64_t b) {
    return std::clamp<std::int64_t>(std::max(a, b) - change, 0, 2 * ratings.offset_ppb);
  };
  return {left(one.above_ppb, other.above_ppb), left(one.below_ppb, other.below_ppb)};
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
