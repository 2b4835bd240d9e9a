#include "device/bounds/fix.h"

#include "common/base/extremes.h"

namespace meshtime {

Freedom Viewpoint::freedom() const {
  return charter ? link_freedom() : against_true_time(rules.ratings, vehicle);
}

std::optional<RulerClaim> claimed(const Viewpoint& view, const Claim& claim, std::size_t ruler) {
  if (view.is_ruler(ruler, {claim.device, claim.boot})) {
    return RulerClaim{{claim.at, claim.at}, claim.at >> kOriginShift};
  }
  const RulerClaim* found = claim.find(view.subject, ruler);
  return found != nullptr ? std::optional(*found) : std::nullopt;
}

Interval<Nanos> carry(Interval<Nanos> bounds, Interval<Nanos> when, const std::optional<Sample>& baseline,
                      Nanos at, const Freedom& freedom) {
  const Edge lower = edge_towards(Side::lower, {when.latest, bounds.earliest}, baseline, at);
  const Edge upper = edge_towards(Side::upper, {when.earliest, bounds.latest}, baseline, at);
  return {project(Side::lower, lower, at, freedom), project(Side::upper, upper, at, freedom)};
}

Interval<Nanos> carry(const Pulse& pulse, const std::optional<Sample>& baseline, Nanos at,
                      const Viewpoint& view) {
  const Interval<Nanos> when{pulse.reading, pulse.reading + view.rules.ratings.tick_ns};
  return carry(pulse.time, when, baseline, at, view.freedom());
}

std::optional<Ruling> second_best(Side side, std::span<const Reckoning> sources, std::size_t needed) {
  std::optional<Ruling> direct;
  // The tightest edges come first, and of equal ones the earliest source's.
  constexpr std::pair<Nanos, std::size_t> kNone{std::numeric_limits<Nanos>::max(), 0};
  Lowest<std::pair<Nanos, std::size_t>, 3> best(kNone);
  const auto edge = [&](std::size_t source) { return edge_of(sources[source].bounds, side); };
  for (std::size_t s = 0; s < sources.size(); ++s) {
    if (sources[s].direct) direct = Ruling{edge(s), {s, s}};
    best.add({side == Side::lower ? -edge(s) : edge(s), s});
  }
  const std::size_t last = best.without(needed - 1).second;
  if (sources.size() < needed || (direct && !tighter(side, edge(last), direct->value))) return direct;
  return Ruling{edge(last), {best.without(0).second, last}};
}

RulerBounds project_rulers(const Surveyed& surveyed, Interval<Nanos> counter) {
  RulerBounds projected;
  for (std::size_t r = 0; r < kMaxMembers; ++r) {
    if (r == surveyed.own) {
      projected[r] = counter;
    } else if (const auto& known = surveyed.bounds[r]) {
      const Sample sample{surveyed.at, *known};
      projected[r] = {project(Side::lower, sample, surveyed.baselines[r], counter.earliest, surveyed.freedom),
                      project(Side::upper, sample, surveyed.baselines[r], counter.latest, surveyed.freedom)};
    }
  }
  return projected;
}

RulerBounds Fix::across(Nanos first, Nanos last) const { return project_rulers(aged(first), {first, last}); }

RulerBounds evaluate(const Fix& fix) {
  const Viewpoint& view = fix.view;
  const std::size_t needed = liars_in_reach(view.rules, false) + 1;
  RulerBounds bounds;
  std::vector<Reckoning> sources;
  for (std::size_t r = 0; r < view.rulers(); ++r) {
    if (view.is_ruler(r, view.self)) {
      bounds[r] = {fix.at, fix.at};
      continue;
    }
    sources.clear();
    for (const Witness& witness : fix.witnesses) {
      const Claim& claim = witness.claim;
      const auto said = claimed(view, claim, r);
      if ((witness.rulers >> r & 1U) == 0 || !said) continue;
      const Interval<Nanos> when = witness.crossing.at(claim.at, view.link_freedom());
      if (when.earliest < -kMaxCounter || when.latest > kMaxCounter || when.width() < 0) continue;
      sources.push_back({carry(said->bounds, when, fix.baselines[r], fix.at, view.freedom()),
                         view.is_ruler(r, {claim.device, claim.boot})});
    }
    if (fix.pulse) sources.push_back({carry(*fix.pulse, fix.baselines[r], fix.at, view)});
    const auto lower = second_best(Side::lower, sources, needed);
    const auto upper = second_best(Side::upper, sources, needed);
    if (lower && upper && RulerClaim::fits({lower->value, upper->value}))
      bounds[r] = {lower->value, upper->value};
  }
  return bounds;
}

}  // namespace meshtime
