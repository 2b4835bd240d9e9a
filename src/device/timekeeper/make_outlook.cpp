#include "device/timekeeper/make_outlook.h"

#include "device/groups/lease/margin.h"
#include "device/mac/pace.h"

namespace meshtime {
namespace {

constexpr Nanos kRefuseAfterHorizon = 2'400 * kMillisecond;

Corridor corridor_of(const std::optional<Band>& band) {
  if (!band) return {};
  const auto& [span, first, last] = *band;
  const Nanos horizon = span.width();
  return {{first.earliest.ns, scale_down(last.earliest - first.earliest - horizon, kGainUnit, horizon)},
          {first.latest.ns + 1, scale_up(last.latest - first.latest - horizon, kGainUnit, horizon)},
          true};
}

std::optional<Band> true_band(const Bearing* truth, Interval<Counter> span) {
  const auto first = true_bounds(truth, span.earliest);
  const auto last = true_bounds(truth, span.latest);
  if (!first || !last) return std::nullopt;
  const auto as_mesh = [](Interval<TrueTime> time) {
    return Interval<MeshTime>{{time.earliest.ns}, {time.latest.ns}};
  };
  const Freedom& freedom = truth->freedom;
  return Band{span, as_mesh(*first), as_mesh(*last)}.widened(
      drift(span.width() / 4 + 1, freedom.shock_ppb + drift(span.width(), freedom.wander_ppb_s)) + 2);
}

// Moves each edge out as far as it takes to hold a band of a part of its span.
Band holding(Band band, const Band& part) {
  for (const auto& [reading, bounds] :
       {std::pair(part.span.earliest, part.first), {part.span.latest, part.last}}) {
    // A band's own rounding is outward.
    const Interval<MeshTime> held = band.at(reading).widened(-1);
    const Slip lacking{std::max<Nanos>(held.earliest - bounds.earliest, 0),
                       std::max<Nanos>(bounds.latest - held.latest, 0)};
    band = {band.span, lacking.widen(band.first), lacking.widen(band.last)};
  }
  return band;
}

// Bounds step outward as their frames age, so a band goes by the oldest, and also holds each younger stage
// for as long as that lasts. Drawn any further, a stage would be far wider than the device will ever be.
template <class BandOf>
std::optional<Band> through_ageing(const std::shared_ptr<const Bearing>& bearing, Interval<Counter> span,
                                   BandOf band_of) {
  if (!bearing) return std::nullopt;
  const auto next_ageing = [&](Counter from) {
    return bearing->next_ageing(from).value_or(Counter::never());
  };
  if (next_ageing(span.earliest) > span.latest) return band_of(bearing, span);
  std::optional<Band> band = band_of(std::make_shared<const Bearing>(as_of(*bearing, span.latest)), span);
  for (Counter from = span.earliest; band && next_ageing(from) <= span.latest; from = next_ageing(from)) {
    if (const auto stage = band_of(bearing, {from, next_ageing(from) - 1})) band = holding(*band, *stage);
  }
  return band;
}

std::optional<Band> group_band(const Footing& footing, Interval<Counter> span) {
  if (!footing) return std::nullopt;
  return through_ageing(footing.bearing, span, [&](const auto& bearing, Interval<Counter> part) {
    return Footing{footing.datum, bearing}.band(part);
  });
}

// Both hold mesh time, as in `mine_wide`. Bounds are widest at the horizon, so that is where it chooses.
Band inner_edges(Band band, const std::optional<Band>& other) {
  if (!other) return band;
  if (!band.first.overlaps(other->first) || !band.last.overlaps(other->last))
    return {band.span, band.first.hull(other->first), band.last.hull(other->last)};
  if (other->last.earliest > band.last.earliest) {
    band.first.earliest = other->first.earliest;
    band.last.earliest = other->last.earliest;
  }
  if (other->last.latest < band.last.latest) {
    band.first.latest = other->first.latest;
    band.last.latest = other->last.latest;
  }
  return band;
}

// Each edge keeps to true time or to the tolerance all the way, as a mixture of the two would not be
// straight.
Band covering(const Band& line, const std::optional<Band>& truth) {
  Band band = line.widened(kAnchorTolerance);
  if (truth && truth->first.earliest > band.first.earliest) {
    band.first.earliest = std::min(line.first.earliest, truth->first.earliest);
    band.last.earliest = std::min(line.last.earliest, truth->last.earliest);
  }
  if (truth && truth->first.latest < band.first.latest) {
    band.first.latest = std::max(line.first.latest, truth->first.latest);
    band.last.latest = std::max(line.last.latest, truth->last.latest);
  }
  return band;
}

template <class Time>
bool holds(const std::optional<Interval<Time>>& shown, const std::optional<Interval<Time>>& given) {
  return !shown || (given && shown->holds(*given));
}

// The last reading in the span of which that is true, as it is of the first.
template <class Test>
Counter last_that(Test test, Interval<Counter> span) {
  if (test(span.latest)) return span.latest;
  while (span.width() > kMillisecond) (test(span.middle()) ? span.earliest : span.latest) = span.middle();
  return span.earliest;
}

}  // namespace

Outlook as_far_as_backed(Outlook outlook, const Grounds& grounds,
                         const std::function<Answer(Counter)>& answer) {
  // Up to the horizon its lines are drawn outside the device's bounds, so long as there are any.
  const Answer last = answer(outlook.base + outlook.horizon);
  if (!last.group_interval) outlook.group_interval = {};
  if (!last.true_interval) outlook.true_interval = {};
  if (!last.time && outlook.status != Status::unsynchronized) {
    outlook.status = Status::unsynchronized;
    outlook.reason = last.reason;
  }
  const auto backed = [&](Counter at) {
    const Answer shown = outlook.at(at);
    const Answer given = answer(at);
    return holds(shown.interval, given.interval) && holds(shown.group_interval, given.group_interval) &&
           holds(shown.true_interval, given.true_interval);
  };
  // Bounds step outward as they age, and the page may catch up with that only later.
  Counter end = outlook.base + outlook.refuse_after;
  for (const Bearing* bearing :
       {grounds.group.bearing.get(), grounds.other.bearing.get(), grounds.truth.get()}) {
    auto step = bearing != nullptr ? bearing->next_ageing(last.counter) : std::nullopt;
    while (step && *step < end && backed(*step)) step = bearing->next_ageing(*step);
    end = std::min(end, step.value_or(end));
  }
  outlook.refuse_after = last_that(backed, {last.counter, end}) - outlook.base;
  return outlook;
}

Nanos outlook_horizon(const MineRules& rules) { return Pace(rules).period * 3 / 2 + kSecond / 4; }

Nanos longest_outlook(const MineRules& rules) { return outlook_horizon(rules) + kRefuseAfterHorizon; }

Outlook make_outlook(const Grounds& grounds, const Answer& answer, const MeshClock& clock,
                     const MineRules& rules) {
  Outlook outlook{.base = answer.counter,
                  .horizon = outlook_horizon(rules),
                  .widening_gain = scale_up(widening_rate(rules.ratings), kGainUnit, kSecond),
                  .boot = answer.boot,
                  .reason = answer.reason};
  outlook.era = answer.era;
  outlook.refuse_after = outlook.horizon + kRefuseAfterHorizon;
  const Interval<Counter> span{outlook.base, outlook.base + outlook.horizon};
  const auto truth = through_ageing(grounds.truth, span, [](const auto& bearing, Interval<Counter> part) {
    return true_band(bearing.get(), part);
  });
  outlook.true_interval = corridor_of(truth);

  std::optional<Band> line =
      grounds.mark ? std::optional(grounds.mark->band(span, rules.ratings)) : std::nullopt;
  bool leased = false;
  bool nobody_anchored = false;
  bool nobody_later = false;
  for (const Footing* footing : {&grounds.group, &grounds.other}) {
    const auto band = group_band(*footing, span);
    if (!band) continue;
    if (footing == &grounds.group) {
      outlook.group = footing->group();
      outlook.group_interval = corridor_of(band);
    }
    const Interval<MeshTime> times = band->first.hull(band->last);
    const LeaseState lease = footing->lease(times);
    if (lease.margin) line = inner_edges(band->widened(*lease.margin), line);
    const Footing& parent = footing == &grounds.group ? grounds.other : grounds.group;
    const bool is_heir = lease.after_parent && parent.group() == footing->datum->charter.parent;
    if (const auto last = is_heir ? group_band(parent, span) : std::nullopt)
      line = inner_edges({span, band->first.hull(last->first), band->last.hull(last->last)}, line);
    leased = leased || lease.margin;
    nobody_anchored = nobody_anchored || lease.nobody_anchored;
    nobody_later =
        nobody_later ||
        footing->lease({times.earliest, times.latest + kRefuseAfterHorizon + kSecond / 100}).nobody_anchored;
  }
  // To cover an anchor this early would break a forecast, so it gives out at its horizon instead.
  if (nobody_anchored && !nobody_later) outlook.refuse_after = outlook.horizon;
  if (!answer.time || !line) return outlook;
  outlook.status = leased ? answer.status : Status::holdover;
  if (outlook.status != answer.status) outlook.reason = Reason::lease_expired;
  outlook.interval = corridor_of(nobody_anchored ? *line : covering(*line, truth));
  const auto last = mine_wide(grounds, span.latest, rules.ratings);
  outlook.anchored = answer.anchored && last && last->anchored && !nobody_anchored;
  clock.describe(outlook);
  return outlook;
}

}  // namespace meshtime
