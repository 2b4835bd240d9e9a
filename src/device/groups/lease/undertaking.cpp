#include "device/groups/lease/undertaking.h"

#include "device/evidence/grounds.h"

namespace meshtime {
namespace {

constexpr Nanos kSlack = 100 * kMicrosecond;

// Mesh time less true time, at one end of a course.
std::optional<Interval<Nanos>> offset_at(Interval<MeshTime> time, const Bearing* truth, Counter at) {
  const auto bounds = true_bounds(truth, at);
  if (!bounds) return std::nullopt;
  return Interval<Nanos>{time.earliest.ns - bounds->latest.ns, time.latest.ns - bounds->earliest.ns};
}

Interval<Nanos> allowed_offset(const Undertaking::AgainstTruth& truth, TrueTime at) {
  return truth.offset.widened(drift(std::max<Nanos>(at - truth.at, 0), truth.spread_ppb));
}

}  // namespace

Undertaking Undertaking::around(const Band& course, const Bearing* truth, bool tracking,
                                const Ratings& ratings) {
  const Nanos span = std::max<Nanos>(course.span.width(), 1);
  const Nanos gained = course.last.middle() - course.first.middle() - span;
  const std::int64_t limit = widening_rate(ratings);
  Undertaking undertaking{
      .at = course.span.earliest,
      .bounds = course.first.widened(std::max<Nanos>(course.last.width() - course.first.width(), 0) * 2 / 3 +
                                     kSlack),
      .ppb = std::clamp(scale_down(gained, kSecond, span), -limit, limit),
      .spread_ppb = 2 * ratings.shock_ppb + drift(300 * kSecond, ratings.wander_ppb_s) + kPpm};
  const auto first = offset_at(course.first, truth, course.span.earliest);
  const auto last = offset_at(course.last, truth, course.span.latest);
  const auto now = true_bounds(truth, course.span.earliest);
  if (first && last && now) {
    const Interval<Nanos> offset = first->hull(*last);
    undertaking.truth = {offset.widened(std::abs(last->width() - first->width()) / 4 + kSlack), now->latest,
                         tracking ? 0 : 2 * ratings.offset_ppb + 10 * kPpm};
  }
  return undertaking;
}

std::optional<Band> Undertaking::by_counter(Interval<Counter> span) const {
  if (!at) return std::nullopt;
  const auto bounds_at = [&](Counter reading) {
    const Nanos elapsed = reading - *at;
    const Nanos gain = elapsed + scale_down(elapsed, ppb, kSecond);
    return Interval<MeshTime>{bounds.earliest + gain, bounds.latest + gain}.widened(
        drift(elapsed, spread_ppb));
  };
  return Band{span, bounds_at(span.earliest), bounds_at(span.latest)};
}

// True time stands in for the counter before now, as it keeps to any rating.
std::optional<Band> Undertaking::by_truth(Interval<Counter> span, const Bearing* true_time,
                                          Counter now) const {
  const Nanos ago = now - span.earliest;
  const auto first = true_bounds(true_time, now);
  const auto last = true_bounds(true_time, span.latest + ago);
  if (!truth || !first || !last) return std::nullopt;
  const Interval<Nanos> offset = allowed_offset(*truth, last->latest - (ago - drift(ago, kTimelinePpb)));
  const auto shifted = [&](Interval<TrueTime> time) {
    return Interval<MeshTime>{{time.earliest.ns - ago + offset.earliest},
                              {time.latest.ns - ago + offset.latest}};
  };
  return Band{span, shifted(*first), shifted(*last)};
}

bool Undertaking::covers(const Band& course, const Bearing* true_time) const {
  const auto allowed = by_counter(course.span);
  if (!allowed || !allowed->first.holds(course.first) || !allowed->last.holds(course.last)) return false;
  if (!truth) return true;
  const auto within = [&](Interval<MeshTime> time, Counter reading) {
    const auto offset = offset_at(time, true_time, reading);
    const auto now = true_bounds(true_time, reading);
    return offset && now && allowed_offset(*truth, now->earliest).holds(*offset);
  };
  return within(course.first, course.span.earliest) && within(course.last, course.span.latest);
}

}  // namespace meshtime
