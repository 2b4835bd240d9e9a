#include "device/timekeeper/make_outlook.h"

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

}  // namespace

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
  const auto truth = true_band(grounds.truth.get(), span);
  outlook.true_interval = corridor_of(truth);

  std::optional<Band> line =
      grounds.mark ? std::optional(grounds.mark->band(span, rules.ratings)) : std::nullopt;
  bool leased = false;
  bool nobody_anchored = false;
  bool nobody_later = false;
  for (const Footing* footing : {&grounds.group, &grounds.other}) {
    const auto band = *footing ? footing->band(span) : std::nullopt;
    if (!band) continue;
    if (footing == &grounds.group) {
      outlook.group = footing->group().name;
      outlook.group_interval = corridor_of(band);
    }
    const Interval<MeshTime> times = band->first.hull(band->last);
    const auto margin = footing->lease(times).margin;
    if (margin && (!line || band->last.width() + 2 * *margin < line->last.width()))
      line = band->widened(*margin);
    leased = leased || margin;
    nobody_anchored = nobody_anchored || footing->lease(times).nobody_anchored;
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
