#include "device/evidence/grounds.h"
#include "common/base/sorting.h"

namespace meshtime {
namespace {

struct Leased {
  Interval<MeshTime> group_time;
  Interval<MeshTime> time_line;
  LeaseState state;
};

std::optional<Leased> leased(const Footing& footing, Counter reading) {
  const auto time = footing ? footing.time(reading) : std::nullopt;
  if (!time) return std::nullopt;
  const LeaseState state = footing.lease(*time);
  return state.margin ? std::optional(Leased{*time, time->widened(*state.margin), state}) : std::nullopt;
}

// Both hold mesh time. Were they to disagree, some assumption is broken, and neither can be preferred.
Interval<MeshTime> both(Interval<MeshTime> a, Interval<MeshTime> b) {
  if (!a.overlaps(b)) return a.hull(b);
  return {std::max(a.earliest, b.earliest), std::min(a.latest, b.latest)};
}

}  // namespace

std::optional<Interval<TrueTime>> true_bounds(const Bearing* truth, Counter reading) {
  if (truth == nullptr) return std::nullopt;
  const auto bounds = truth->at_reading(reading)[0];
  if (!bounds || bounds->width() < 0) return std::nullopt;
  return Interval<TrueTime>{{bounds->earliest}, {bounds->latest}};
}

Interval<MeshTime> cover(Interval<MeshTime> time_line, const std::optional<Interval<TrueTime>>& truth) {
  const Interval<MeshTime> furthest = time_line.widened(kAnchorTolerance);
  if (!truth) return furthest;
  return time_line.hull({std::max(furthest.earliest, MeshTime{truth->earliest.ns}),
                         std::min(furthest.latest, MeshTime{truth->latest.ns})});
}

std::optional<MineWide> mine_wide(const Grounds& grounds, Counter reading, const Ratings& ratings) {
  std::optional<Interval<MeshTime>> line;
  std::optional<Interval<MeshTime>> between;
  MineWide mine;
  LeaseState any;
  for (const Footing* footing : {&grounds.group, &grounds.other}) {
    const auto found = leased(*footing, reading);
    if (!found) continue;
    line = both(line.value_or(found->time_line), found->time_line);
    any.exact = any.exact || found->state.exact;
    any.admits_anchor = any.admits_anchor || found->state.admits_anchor;
    any.nobody_anchored = any.nobody_anchored || found->state.nobody_anchored;
    mine.leased = true;
    mine.uses_other = footing == &grounds.other;
    const Footing& parent = footing == &grounds.group ? grounds.other : grounds.group;
    if (!found->state.after_parent || !parent || parent.group() != footing->datum->charter.parent) continue;
    if (const auto time = parent.time(reading)) between = time->hull(found->group_time);
  }
  if (grounds.mark && !any.exact) {
    const Interval<MeshTime> cone = grounds.mark->cone(reading, ratings);
    line = both(line.value_or(cone), cone);
    mine.uses_mark = true;
  }
  if (!line) return std::nullopt;
  if (between && !any.exact) {
    const Nanos by_margin = line->half_width();
    line = both(*line, *between);
    mine.spared = std::max<Nanos>(by_margin - line->half_width(), 0);
    mine.uses_other = true;
  }
  const auto truth = true_bounds(grounds.truth.get(), reading);
  mine.time_line = *line;
  mine.interval = any.nobody_anchored ? *line : cover(*line, truth);
  mine.anchored = any.admits_anchor && !any.nobody_anchored && truth &&
                  truth->latest.ns - line->earliest.ns <= kAnchorTolerance &&
                  line->latest.ns - truth->earliest.ns <= kAnchorTolerance;
  return mine;
}

Answer conclude(const Grounds& grounds, const Reading& reading, const Ratings& ratings) {
  Answer answer{.reason = Reason::no_quorum, .counter = reading.counter, .boot = reading.boot};
  answer.true_interval = true_bounds(grounds.truth.get(), reading.counter);
  if (grounds.group) answer.group_interval = grounds.group.time(reading.counter);
  if (answer.group_interval) answer.group = grounds.group.group();
  const auto mine = reading.time ? mine_wide(grounds, reading.counter, ratings) : std::nullopt;
  if (!reading.time || !mine) return answer;
  answer.status = mine->leased ? Status::synchronized : Status::holdover;
  answer.reason = mine->leased ? Reason::none : Reason::lease_expired;
  answer.time = reading.time;
  answer.interval = mine->interval.hull({*reading.time, *reading.time});
  answer.anchored = mine->anchored;
  return answer;
}

std::optional<BoundTerms> terms_of(const Grounds& grounds, const Answer& answer, const Ratings& ratings) {
  const auto mine = mine_wide(grounds, answer.counter, ratings);
  if (!answer.interval || !mine) return std::nullopt;
  const Nanos line = mine->time_line.half_width();
  BoundTerms terms{.expiry = line, .cover = answer.interval->half_width() - line};
  const Footing& footing =
      mine->uses_other && !leased(grounds.group, answer.counter) ? grounds.other : grounds.group;
  const auto time = footing ? footing.time(answer.counter) : std::nullopt;
  if (!time) return terms;

  // The ruler of middling width stands for all. Trimming can leave the time line narrower than it.
  const Bearing& bearing = *footing.bearing;
  const RulerBounds rulers = bearing.at_reading(answer.counter);
  std::vector<std::pair<Nanos, Nanos>> widths;
  for (std::size_t r = 0; r < kMaxMembers; ++r) {
    if (const auto& ruler = rulers[r])
      widths.emplace_back(ruler->half_width(), bearing.bounds[r].value_or(Interval<Nanos>{}).half_width());
  }
  sort_all(widths);
  const Nanos group = std::min(time->half_width(), line);
  const Nanos ruler = std::min(widths[widths.size() / 2].first, group);
  const Nanos surveyed = std::min(widths[widths.size() / 2].second, ruler);
  for (const Voucher& voucher : bearing.vouchers)
    terms.upstream = std::clamp(voucher.claim, terms.upstream, surveyed);
  terms.link = surveyed - terms.upstream;
  terms.age = ruler - surveyed;
  terms.datum = group - ruler;
  terms.expiry = line - group;
  return terms;
}

}  // namespace meshtime
