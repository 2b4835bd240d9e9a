#include "device/groups/lease/margin.h"

#include "device/groups/lease/headroom.h"

namespace meshtime {
namespace {

constexpr std::int64_t kUsualFramesPerKs = 2'000;
constexpr Nanos kLargestMargin = Nanos{1} << 49U;

/// How far the later time may be below the reach of the earlier one, and how far above it.
std::array<Nanos, 2> shortfall(const Band& earlier, const Band& later, Counter at, const Ratings& ratings,
                               Headroom headroom) {
  // Once the lease has ended, mesh time is free to gain or lose this much.
  const Nanos free = std::max<Nanos>(at - earlier.span.latest, 0);
  const auto room = [&](std::int64_t more_ppb) {
    return std::max<Nanos>(drift(free, steering_limit(ratings) + more_ppb) - 1, 0);
  };
  const Interval<MeshTime> held = earlier.at(at);
  const Interval<MeshTime> wanted = later.at(at);
  return {held.latest + free - room(headroom.above_ppb) - wanted.earliest,
          wanted.latest - (held.earliest + free + room(headroom.below_ppb))};
}

// When the group's time comes within reach, if it does by `span` after the lease. It then stays so, as it
// keeps to the limit on its rate.
MeshTime within_reach_from(const Band& earlier, const Footing& group, Interval<Counter> lease, Nanos span,
                           Headroom headroom) {
  const Ratings& ratings = group.bearing->rules.ratings;
  const auto closing = course_until(group, lease.earliest, lease.latest + span);
  if (!closing) return MeshTime::never();
  const auto first = shortfall(earlier, *closing, lease.latest, ratings, headroom);
  const auto last = shortfall(earlier, *closing, lease.latest + span, ratings, headroom);
  Nanos wait = 0;
  for (std::size_t side = 0; side < first.size(); ++side) {
    if (first[side] > 0 && last[side] >= 0) return MeshTime::never();
    if (first[side] > 0) wait = std::max(wait, scale_up(span, first[side], first[side] - last[side]));
  }
  return {divide_up(closing->at(lease.latest + wait).latest.ns, kMillisecond) * kMillisecond};
}

}  // namespace

Nanos vote_gap(const MineRules& rules) {
  return kSegment *
         std::max<std::int64_t>(1, (kUsualFramesPerKs + rules.frames_per_ks / 2) / rules.frames_per_ks);
}

Bearing as_of(const Bearing& bearing, Counter now) {
  const Surveyed usable = bearing.aged(now);
  return {bearing.rules,    bearing.freedom, bearing.own,   bearing.at,    usable.bounds,
          usable.baselines, Ageing{},        bearing.shift, bearing.backed};
}

std::optional<Band> course_until(const Footing& group, Counter now, Counter ends) {
  const Bearing fixed = as_of(*group.bearing, now);
  return Footing{group.datum, {group.bearing, &fixed}}.band({now, ends});
}

std::optional<Grant> terms_after(const Pledge& earlier, const Footing& group, const Bearing* truth,
                                 Counter now) {
  const Ratings& ratings = group.bearing->rules.ratings;
  const Counter ends = std::max(now, earlier.course.span.latest);
  const auto held = course_until(group, now, ends);
  if (!held) return std::nullopt;

  // Mesh time is held to true time, so a counter that is near one end of its rating may count on the other.
  const Headroom headroom = headroom_within(
      std::max(now - earlier.course.span.latest, ends - now + 2 * kSegment), *group.bearing, truth, now);
  Nanos margin = 0;
  for (const Counter at : {now, ends}) {
    for (const Nanos gap : shortfall(earlier.course, *held, at, ratings, headroom))
      margin = std::max(margin, gap);
  }
  if (margin > kLargestMargin) return std::nullopt;
  Grant grant{.margin = divide_up(margin, kMicrosecond) * kMicrosecond,
              .unanchored = earlier.unanchored || ends == now};
  if (margin == 0 && ends == now) {
    grant.exact_from = MeshTime{};
    return grant;
  }
  // The further ahead the group's time is bounded, the more loosely, so the shortest wait is tried first.
  for (const Nanos span : {kSecond, kSegment / 4, kSegment, 2 * kSegment}) {
    if (grant.exact_from == MeshTime::never())
      grant.exact_from = within_reach_from(earlier.course, group, {now, ends}, span, headroom);
  }
  return grant;
}

// For as long as a lease may have run, mesh time may have left the mark as fast as it can, and none of that
// time is left for coming back.
std::optional<Counter> joined_until(const Mark& mesh_time, const Footing& group, const Bearing* truth,
                                    Counter now) {
  const Ratings& ratings = group.bearing->rules.ratings;
  const auto wanted = course_until(group, now, now);
  if (!wanted) return std::nullopt;
  const Headroom headroom = headroom_within(now - mesh_time.at, *group.bearing, truth, now);
  const auto [below, above] =
      shortfall(mesh_time.band({mesh_time.at, mesh_time.at}, ratings), *wanted, now, ratings, headroom);
  if (std::max(below, above) >= 0) return std::nullopt;
  const auto leased_for = [&](Nanos spare, std::int64_t more_ppb) {
    return scale_down(spare, kSecond, widening_rate(ratings) + steering_limit(ratings) + more_ppb + kPpm);
  };
  return mesh_time.at +
         std::min(leased_for(-below, headroom.above_ppb), leased_for(-above, headroom.below_ppb));
}

Grant stricter(const Grant& a, const Grant& b) {
  return {std::min(a.until, b.until), std::max(a.margin, b.margin), std::max(a.exact_from, b.exact_from),
          a.unanchored && b.unanchored, a.after_parent && b.after_parent};
}

}  // namespace meshtime
