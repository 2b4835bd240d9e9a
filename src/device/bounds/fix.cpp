#include "device/bounds/fix.h"

#include "common/base/extremes.h"

namespace meshtime {

Freedom Viewpoint::freedom() const {
  return charter ? link_freedom() : against_true_time(rules.ratings, vehicle);
}

std::optional<RulerClaim> claimed(const Viewpoint& view, const Claim& claim, std::size_t ruler) {
  if (view.is_ruler(ruler, {claim.device, claim.boot})) {
    return RulerClaim{{claim.at, claim.at}, claim.at >> kOriginShift, {}, 0};
  }
  const RulerClaim* found = claim.find(view.subject, ruler);
  return found != nullptr ? std::optional(*found) : std::nullopt;
}

Interval<Nanos> carry(Interval<Nanos> bounds, Interval<Nanos> when, const std::optional<Sample>& baseline,
                      Nanos at, const Freedom& freedom) {
  return {carry(Side::lower, {when.latest, bounds.earliest}, baseline, at, freedom),
          carry(Side::upper, {when.earliest, bounds.latest}, baseline, at, freedom)};
}

Interval<Nanos> carry(const Pulse& pulse, const std::optional<Sample>& baseline, Nanos at,
                      const Viewpoint& view) {
  const Interval<Nanos> when{pulse.reading, pulse.reading + view.rules.ratings.tick_ns};
  return carry(pulse.time, when, baseline, at, view.freedom());
}

// The gain bounds the ruler's true rate from above. So going back along it keeps a lower edge right, too.
std::optional<RulerClaim> claim_between(Point upper, Point lower, const std::optional<Sample>& baseline,
                                        const Freedom& freedom) {
  const Nanos ahead = lower.x - upper.x;
  RulerClaim claim;
  const bool has_rate = baseline && baseline->x < upper.x;
  if (has_rate || ahead > 0) {
    const Nanos span = ahead + kGainLasts;
    const Edge edge{upper, has_rate ? std::optional(baseline->point(Side::lower)) : std::nullopt};
    const Nanos most = project(Side::upper, edge, upper.x + span, freedom) - upper.y - span;
    const std::int64_t ppb = std::max(scale_up(most, kSecond, span), -freedom.slope_ppb);
    claim.gain = static_cast<std::int16_t>(divide_up(ppb, kGainUnitPpb));
  }
  claim.bounds = {lower.y - (ahead > 0 ? claim.moved(ahead).latest : 0), upper.y};
  return RulerClaim::fits(claim.bounds) ? std::optional(claim) : std::nullopt;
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
      projected[r] = {counter.earliest + surveyed.shift, counter.latest + surveyed.shift};
    } else if (const auto& known = surveyed.bounds[r]) {
      const Sample sample{surveyed.at, *known};
      projected[r] = {project(Side::lower, sample, surveyed.baselines[r], counter.earliest, surveyed.freedom),
                      project(Side::upper, sample, surveyed.baselines[r], counter.latest, surveyed.freedom)};
    }
  }
  return projected;
}

RulerBounds Fix::across(Nanos first, Nanos last) const { return project_rulers(aged(first), {first, last}); }

RulerClaims Fix::claims(Nanos first, Nanos last) const {
  const Surveyed usable = aged(last + kGainLasts);
  const bool is_whole = last + kGainLasts <= std::max(ageing.whole_until, ageing.since + kOneFaultWindow);
  RulerClaims claims;
  for (std::size_t r = 0; r < kMaxMembers; ++r) {
    const auto& known = usable.bounds[r];
    if (r == usable.own) claims[r] = RulerClaim{.bounds = {first, first}, .gain = 0};
    if (r == usable.own || !known) continue;
    const auto& baseline = usable.baselines[r];
    const auto edge = [&](Side side, Nanos x) {
      return project(side, {at, *known}, baseline, x, usable.freedom);
    };
    Nanos upper = edge(Side::upper, first);
    if (ahead > 0 && is_whole)
      upper = std::min(upper, carry(Side::upper, {at - ahead, measured[r]}, baseline, first, usable.freedom));
    claims[r] = claim_between({first, upper}, {last, edge(Side::lower, last)}, baseline, usable.freedom);
  }
  return claims;
}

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
