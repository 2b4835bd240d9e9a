#include "device/bounds/footing.h"

#include <bit>
#include <cstdlib>

#include "common/base/extremes.h"

namespace meshtime {
namespace {

// Consecutive lines meet to within a nanosecond.
constexpr Nanos kRounding = 2;
constexpr Nanos kNoMargin = std::numeric_limits<Nanos>::max();

/// Some members, one bit each, of whom at most `liars` were faulty while their lines were made and measured.
struct Panel {
  unsigned members = 0;
  std::size_t liars = 0;

  [[nodiscard]] bool has(std::size_t member) const { return (members >> member & 1U) != 0; }
  [[nodiscard]] std::size_t size() const { return static_cast<std::size_t>(std::popcount(members)); }
};

bool is_fresh(const Line& line, MeshTime time) { return time - line.knee <= kFreshFor; }

// The fresh members if there are enough, and otherwise a whole datum, which can spare two.
std::optional<Panel> panel_of(unsigned fresh, unsigned usable, std::size_t members, int tolerated_faults) {
  if (tolerated_faults == 0) fresh = usable;
  const Panel panel{fresh, static_cast<std::size_t>(tolerated_faults)};
  if (panel.size() + members_trimmed(members, tolerated_faults) >= members) return panel;
  return std::popcount(usable) == kMaxMembers ? std::optional(Panel{usable, 2}) : std::nullopt;
}

std::optional<Panel> panel_of(const Footing& footing, const RulerBounds& times, Counter reading) {
  unsigned fresh = 0;
  unsigned usable = 0;
  const auto ages = footing.bearing->ages(reading);
  // A liar could keep its line fresh by reading behind the others.
  Highest<Nanos> latest(-kMaxTime);
  for (std::size_t m = 0; m < kMaxMembers; ++m) {
    if (const auto& time = times[m]; time && ages[m] <= kTwoFaultWindow) latest.add(time->latest);
  }
  for (std::size_t m = 0; m < footing.datum->size(); ++m) {
    const auto& time = times[m];
    const auto& line = footing.datum->lines[m];
    const Nanos age = ages[m];
    if (!time || !line || age > kTwoFaultWindow) continue;
    usable |= 1U << m;
    if (age <= kOneFaultWindow && is_fresh(*line, {std::max(time->latest, latest.without(1))}))
      fresh |= 1U << m;
  }
  return panel_of(fresh, usable, footing.datum->size(), footing.bearing->rules.tolerated_faults);
}

// For what the lines say, which does not depend on the rulers.
std::optional<Panel> panel_of(const Footing& footing, MeshTime time) {
  unsigned fresh = 0;
  unsigned usable = 0;
  for (std::size_t m = 0; m < footing.datum->size(); ++m) {
    const auto& line = footing.datum->lines[m];
    if (!line || time - line->knee > notice_span(footing.bearing->rules)) continue;
    usable |= 1U << m;
    if (is_fresh(*line, time)) fresh |= 1U << m;
  }
  return panel_of(fresh, usable, footing.datum->size(), footing.bearing->rules.tolerated_faults);
}

std::optional<Nanos> member_time(Side side, const Line& line, Nanos counter, Nanos notice) {
  const Nanos step = counter - line.counter;
  if (step < -2 * notice || step > 2 * notice) return std::nullopt;
  const Nanos gained = step * (step < 0 ? line.slope_before_ppb : line.slope_ppb);
  const Nanos elapsed =
      step + (side == Side::lower ? divide_down(gained, kSecond) : divide_up(gained, kSecond));
  if (elapsed < -line.before || elapsed > notice) return std::nullopt;
  // The notice is against the counter, which may be that much faster than group time.
  const Nanos spread =
      drift(std::max<Nanos>(elapsed - line.after, 0), line.notice_ppb + line.notice_ppb / 1000);
  return line.knee.ns + elapsed + (side == Side::lower ? -1 : 1) * (spread + kRounding);
}

// The same member must be left out all along a band, as the outermost of the others is then convex.
Panel without_outermost(Side side, const RulerBounds& times, Panel panel) {
  if (panel.size() < kMaxMembers || panel.liars != 1) return panel;
  std::size_t outermost = 0;
  const auto edge = [&](std::size_t m) { return edge_of(times[m].value_or(Interval<Nanos>{}), side); };
  for (std::size_t m = 1; m < kMaxMembers; ++m) {
    if (tighter(side, edge(outermost), edge(m))) outermost = m;
  }
  panel.members &= ~(1U << outermost);
  return panel;
}

std::optional<MeshTime> outer_edge(Side side, const RulerBounds& times, Panel panel) {
  std::optional<MeshTime> edge;
  for (std::size_t m = 0; m < kMaxMembers; ++m) {
    const auto& time = times[m];
    if (!panel.has(m)) continue;
    if (!time) return std::nullopt;
    if (!edge || tighter(side, edge->ns, edge_of(*time, side))) edge = MeshTime{edge_of(*time, side)};
  }
  return edge;
}

std::optional<Interval<MeshTime>> hull_of(const RulerBounds& times, Panel lower, Panel upper) {
  const auto earliest = outer_edge(Side::lower, times, lower);
  const auto latest = outer_edge(Side::upper, times, upper);
  if (!earliest || !latest || *earliest > *latest) return std::nullopt;
  return Interval<MeshTime>{*earliest, *latest};
}

/// The weakest panel that will do. Each step lets a liar widen the band more, but lasts longer.
enum class Weakest : std::uint8_t { all_fresh, enough_fresh, any };

bool will_do(const Panel& panel, Weakest weakest, std::size_t members) {
  return weakest == Weakest::any ||
         (panel.liars <= 1 && (weakest == Weakest::enough_fresh || panel.size() == members));
}

// Absent unless the lines bound all of the span.
std::optional<Band> band_within(const Footing& footing, Interval<Counter> span, Weakest weakest) {
  const RulerBounds at_end = footing.member_times(span.latest);
  const auto panel = panel_of(footing, at_end, span.latest);
  if (!panel || !will_do(*panel, weakest, footing.datum->size())) return std::nullopt;
  const Panel lower = without_outermost(Side::lower, at_end, *panel);
  const Panel upper = without_outermost(Side::upper, at_end, *panel);
  const auto first = hull_of(footing.member_times(span.earliest), lower, upper);
  const auto last = hull_of(at_end, lower, upper);
  if (!first || !last) return std::nullopt;
  std::int64_t kink_ppb = 0;
  for (std::size_t m = 0; m < kMaxMembers; ++m) {
    const auto& line = footing.datum->lines[m];
    if ((lower.has(m) || upper.has(m)) && line && first->earliest < line->knee && last->latest > line->knee)
      kink_ppb = std::max(kink_ppb, std::abs(line->slope_ppb - line->slope_before_ppb));
  }
  const Freedom& freedom = footing.bearing->freedom;
  const std::int64_t bend_ppb = kink_ppb + freedom.shock_ppb + drift(span.width(), freedom.wander_ppb_s);
  return Band{span, *first, *last}.widened(drift(span.width() / 4 + 1, bend_ppb) + kRounding);
}

std::optional<Band> band_then_cone(const Footing& footing, Interval<Counter> span, Weakest weakest) {
  if (auto whole = band_within(footing, span, weakest)) return whole;
  std::optional<Band> band = band_within(footing, {span.earliest, span.earliest}, weakest);
  for (Counter beyond = span.latest; band && beyond - band->span.latest > kSecond / 4;) {
    const Counter middle = Interval<Counter>{band->span.latest, beyond}.middle();
    if (const auto longer = band_within(footing, {span.earliest, middle}, weakest)) {
      band = longer;
    } else {
      beyond = middle;
    }
  }
  if (!band) return std::nullopt;
  return Band{span, band->first,
              Mark{band->span.latest, band->last}.cone(span.latest, footing.bearing->rules.ratings)};
}

Nanos margin_by(const Line& line, Interval<MeshTime> time) {
  if (line.exact_until && time.latest <= *line.exact_until) return 0;
  const auto& grant = line.grant;
  if (!grant || time.latest > grant->until) return kNoMargin;
  if (grant->exact_from == MeshTime::never()) return grant->margin;
  // Two time lines close on each other at no more than twice the limit of each.
  return std::min(grant->margin,
                  drift(std::max<Nanos>(grant->exact_from - time.earliest, 0), 2 * kTimelinePpb + kPpm));
}

bool is_exact(const Line& line, Interval<MeshTime> time) {
  return (line.exact_until && time.latest <= *line.exact_until) ||
         (line.grant && time.latest <= line.grant->until && time.earliest >= line.grant->exact_from);
}

bool admits_anchor(const Line& line, Interval<MeshTime> time) {
  return time.earliest >= line.knee - (line.anchored_before ? line.before : 0) &&
         time.latest <= line.knee + (line.anchored ? line.after : 0) &&
         (line.anchored || line.anchored_before);
}

bool refuses_anchor(const Line& line, Interval<MeshTime> time) {
  return time.earliest > line.knee - (line.anchored_before ? 0 : line.before) &&
         time.latest < (line.anchored ? line.knee : line.unanchored_until);
}

template <class Test>
std::size_t count_lines(const Datum& datum, Panel panel, Test test) {
  std::size_t count = 0;
  for (std::size_t m = 0; m < kMaxMembers; ++m) {
    if (const auto& line = datum.lines[m]; line && panel.has(m) && test(*line)) ++count;
  }
  return count;
}

// An anchor is admitted by all members but one that could be trimmed, so that many must be sure not to.
bool refuses_anchor(const Footing& footing, Panel panel, Interval<MeshTime> time) {
  const std::size_t spare = members_trimmed(footing.datum->size(), footing.bearing->rules.tolerated_faults);
  return count_lines(*footing.datum, panel, [&](const Line& line) { return refuses_anchor(line, time); }) >
         spare + panel.liars;
}

}  // namespace

Interval<MeshTime> Band::at(Counter reading) const {
  if (span.width() == 0) return first;
  const Nanos into = std::clamp<Nanos>(reading - span.earliest, 0, span.width());
  return {first.earliest + scale_down(last.earliest - first.earliest, into, span.width()),
          first.latest + scale_up(last.latest - first.latest, into, span.width())};
}

Band Band::widened(Nanos by) const { return {span, first.widened(by), last.widened(by)}; }

Interval<MeshTime> Mark::cone(Interval<Nanos> counter, const Ratings& ratings) const {
  // The mark's own reading stands for a tick of the counter too.
  const Nanos least = counter.earliest - at.ns - ratings.tick_ns;
  const Nanos most = counter.latest - at.ns;
  return {bounds.earliest + least - drift(least, widening_rate(ratings)),
          bounds.latest + most + drift(most, widening_rate(ratings))};
}

bool well_formed(const Line& line, const Ratings& ratings) {
  return line.after > 0 && line.after <= kSegment && line.before <= kSegment &&
         std::max(std::abs(line.slope_ppb), std::abs(line.slope_before_ppb)) <= steepest_line(ratings);
}

RulerBounds Footing::member_times(Counter reading) const {
  const Nanos notice = notice_span(bearing->rules);
  RulerBounds times = bearing->at_reading(reading);
  for (std::size_t m = 0; m < kMaxMembers; ++m) {
    const auto& line = datum->lines[m];
    auto& time = times[m];
    const auto earliest =
        line && time ? member_time(Side::lower, *line, time->earliest, notice) : std::nullopt;
    const auto latest = line && time ? member_time(Side::upper, *line, time->latest, notice) : std::nullopt;
    time = earliest && latest ? std::optional(Interval<Nanos>{*earliest, *latest}) : std::nullopt;
  }
  return times;
}

std::optional<Interval<MeshTime>> Footing::time(Counter reading) const {
  const RulerBounds times = member_times(reading);
  const auto panel = panel_of(*this, times, reading);
  if (!panel) return std::nullopt;
  return hull_of(times, without_outermost(Side::lower, times, *panel),
                 without_outermost(Side::upper, times, *panel));
}

std::optional<Band> Footing::band(Interval<Counter> span) const {
  std::optional<Band> best = band_within(*this, span, Weakest::all_fresh);
  if (best) return best;
  for (const Weakest weakest : {Weakest::all_fresh, Weakest::enough_fresh, Weakest::any}) {
    const auto band = band_then_cone(*this, span, weakest);
    if (band && (!best || band->last.width() < best->last.width())) best = band;
  }
  return best;
}

MeshTime Footing::lapse() const {
  const Charter& charter = datum->charter;
  return charter.guarded() ? std::max(charter.born, bearing->backed) + charter.term : MeshTime::never();
}

LeaseState Footing::lease(Interval<MeshTime> time) const {
  const auto panel = panel_of(*this, time.latest);
  if (!panel || time.latest > lapse()) return {};
  Lowest<Nanos, 3> margins(kNoMargin);
  for (std::size_t m = 0; m < kMaxMembers; ++m) {
    if (const auto& line = datum->lines[m]; line && panel->has(m)) margins.add(margin_by(*line, time));
  }
  if (margins.without(panel->liars) == kNoMargin) return {};
  const auto count = [&](auto test) { return count_lines(*datum, *panel, test); };
  const auto alone = [&](const Line& line) {
    return is_exact(line, time) ||
           (margin_by(line, time) != kNoMargin && line.grant && line.grant->unanchored);
  };
  const std::size_t spare = members_trimmed(datum->size(), bearing->rules.tolerated_faults);
  LeaseState state{.margin = margins.without(panel->liars),
                   .exact = count([&](const Line& line) { return is_exact(line, time); }) > panel->liars};
  state.admits_anchor =
      state.exact &&
      count([&](const Line& line) { return admits_anchor(line, time); }) + spare >= datum->size();
  state.nobody_anchored = count(alone) > panel->liars && refuses_anchor(*this, *panel, time);
  const auto follows_parent = [&](const Line& line) {
    return is_exact(line, time) ||
           (line.grant && line.grant->after_parent && time.latest <= line.grant->until);
  };
  state.after_parent = !state.exact && count(follows_parent) > panel->liars;
  return state;
}

bool Footing::promises_no_anchor(Interval<MeshTime> time) const {
  const auto panel = panel_of(*this, time.latest);
  return panel && refuses_anchor(*this, *panel, time);
}

std::optional<Interval<MeshTime>> Footing::members_mine_wide(Counter reading, CalendarKind calendar) const {
  const RulerBounds rulers = bearing->at_reading(reading);
  const auto panel = panel_of(*this, member_times(reading), reading);
  if (!panel || panel->liars > 1) return std::nullopt;
  Highest<MeshTime, 3> earliest({-kMaxTime});
  Lowest<MeshTime, 3> latest(MeshTime::never());
  for (std::size_t m = 0; m < kMaxMembers; ++m) {
    const auto& line = datum->lines[m];
    const auto& ruler = rulers[m];
    if (!panel->has(m) || !line || !line->mine_wide || !ruler) continue;
    const Interval<MeshTime> cone =
        Mark{{line->counter}, *line->mine_wide}.cone(*ruler, bearing->rules.ratings);
    earliest.add(cone.earliest);
    latest.add(cone.latest);
  }
  // Besides a liar, one member may have gone by a wrong calendar, where any goes by one.
  const std::size_t wrong = (calendar == CalendarKind::battery ? 2 : 1) * panel->liars;
  const Interval<MeshTime> bounds{earliest.without(wrong), latest.without(wrong)};
  if (bounds.latest == MeshTime::never() || bounds.earliest > bounds.latest || bounds.width() > kMaxCounter)
    return std::nullopt;
  return bounds;
}

std::optional<Interval<Counter>> Footing::instant_of(MeshTime wanted, Counter near) const {
  // More than the counter can gain on group time, which is the inverse of `widening_rate`.
  const std::int64_t rate = 2 * widening_rate(bearing->rules.ratings);
  std::optional<Interval<Counter>> instant;
  for (int pass = 0; pass < 3; ++pass) {
    const auto bounds = time(near);
    if (!bounds) break;
    const Nanos soonest = wanted - bounds->latest;
    const Nanos latest = wanted - bounds->earliest;
    if (soonest < -kMaxCounter / 4 || latest > kMaxCounter / 4) break;
    instant = {near + (soonest - drift(soonest, rate)),
               near + (latest + drift(latest, rate) + bearing->rules.ratings.tick_ns)};
    near = instant->middle();
  }
  return instant;
}

}  // namespace meshtime
