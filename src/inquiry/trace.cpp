#include "inquiry/trace.h"

#include "device/bounds/timeline.h"

namespace meshtime::inquiry {
namespace {

constexpr std::size_t kRoundsKept = 12;
/// How many rounds to try before the instant, and after it, for one in which the source could be reached.
constexpr std::size_t kRoundsBack = 5;
constexpr std::size_t kRoundsAhead = 2;

/// With no certificate, the one ruler is true time.
std::optional<Interval<Nanos>> time_of(const Footing& footing, const RulerBounds& rulers) {
  if (footing.certificate == nullptr) return rulers[0];
  const auto time = mesh_bounds(*footing.certificate, rulers, footing.fix->view.rules);
  return time ? std::optional(Interval<Nanos>{time->earliest.ns, time->latest.ns}) : std::nullopt;
}

/// Makes a claim say only these bounds.
void restate(Claim& claim, const Viewpoint& view, const RulerBounds& rulers) {
  RulerClaims claims;
  for (std::size_t r = 0; r < view.rulers(); ++r) {
    if (const auto& bounds = rulers[r]; bounds && RulerClaim::fits(*bounds)) claims[r] = RulerClaim{*bounds};
  }
  claim.followed = DatumClaim{view.subject, claims};
  claim.former.reset();
  claim.truth = view.charter ? std::nullopt : claims[0];
}

}  // namespace

bool traced_in_full(const std::vector<Strand>& strands) {
  const auto agrees = [](const Strand& strand) { return strand.agrees(); };
  const auto passes = [](const Strand& strand) {
    return strand.agrees() || (!strand.required && !strand.traced);
  };
  return std::any_of(strands.begin(), strands.end(), agrees) &&
         std::all_of(strands.begin(), strands.end(), passes);
}

std::vector<Strand> Tracer::trace(const Record& record) {
  const Answer& answer = record.stamp().answer;
  const std::vector<PartPtr> parts = verifier_.open_parts(record.entry, record.index);
  const Grounds grounds =
      grounds_of(parts, {record.entry.log.device, answer.boot, answer.counter, answer.time});
  std::vector<Strand> strands;
  const bool own_group = answer.group_interval && grounds.group.certificate != grounds.mine.certificate;
  if (answer.interval) {
    strands.push_back(follow(Traced::mine, grounds.mine, answer.counter));
    strands.back().required = answer.status == Status::synchronized || !own_group;
  }
  if (own_group) strands.push_back(follow(Traced::group, grounds.group, answer.counter));
  if (answer.true_interval) {
    strands.push_back(follow(Traced::true_time, {nullptr, grounds.truth}, answer.counter));
    strands.back().required = answer.anchored;
  }
  return strands;
}

Strand Tracer::follow(Traced scale, const Footing& footing, Counter reading) {
  const Fix& fix = *footing.fix;
  Strand strand{.scale = scale,
                .stated = time_of(footing, fix.at_reading(reading)).value_or(Interval<Nanos>{})};
  const Interval<Nanos> counters{reading.ns, reading.ns + fix.view.rules.ratings.tick_ns};
  Reach found = reach(fix.view.self, fix.view, counters, reading.ns);
  // A fix that nothing has renewed dates from when the source could last be reached.
  if (!time_of(footing, found.rulers) && reading.ns - fix.at > kTrailGap)
    found = reach(fix.view.self, fix.view, counters, fix.at);
  if (!time_of(footing, found.rulers)) {
    found = reach_by_witnesses(fix, reading);
    strand.by_witnesses = true;
  }
  strand.traced = time_of(footing, found.rulers);
  if (!strand.traced) return {.scale = scale, .stated = strand.stated};
  strand.hops = std::move(found.hops);
  strand.trails = found.trails;
  return strand;
}

Tracer::Reach Tracer::reach(const Member& member, const Viewpoint& view, Interval<Nanos> counters,
                            Nanos hint) {
  StoredRows volume = archive_.volume(member.device);
  Reach found;
  std::array<std::vector<Sample>, kMaxMembers> samples;
  for (const Side side : {Side::lower, Side::upper}) {
    for (const auto& [counter, seq] :
         trails_beside(volume, member, hint, side, side == Side::lower ? kRoundsBack : kRoundsAhead)) {
      Round& round = round_of(member, seq);
      std::size_t reached = 0;
      for (std::size_t r = 0; r < view.rulers(); ++r) {
        const auto sample = round.bounds(member, view, r);
        if (!sample) continue;
        ++reached;
        samples.at(r).push_back(*sample);
        if (!found.hops.empty()) continue;
        found.hops = round.path(member, view, r);
        found.trails = round.size();
      }
      if (reached + members_trimmed(view.rulers(), view.rules.tolerated_faults) >= view.rulers()) break;
    }
  }
  Viewpoint own = view;
  own.vehicle = member == view.self && view.vehicle;
  for (std::size_t r = 0; r < view.rulers(); ++r) {
    const std::vector<Sample>& known = samples.at(r);
    if (view.is_ruler(r, member)) {
      found.rulers[r] = counters;
    } else if (!known.empty()) {
      // The first is the nearest before the instant, and the last is after it.
      const auto baseline = known.front().x < known.back().x ? std::optional(known.front()) : std::nullopt;
      const Sample& latest = baseline ? known.back() : known.front();
      found.rulers[r] = {project(Side::lower, latest, baseline, counters.earliest, own.freedom()),
                         project(Side::upper, latest, baseline, counters.latest, own.freedom())};
    }
  }
  return found;
}

/// Traces each witness to the instant of its claim, and makes the last hop over the record's own links.
Tracer::Reach Tracer::reach_by_witnesses(Fix fix, Counter reading) {
  Reach found;
  Nanos link = 0;
  fix.baselines = {};
  for (Witness& witness : fix.witnesses) {
    Claim& claim = witness.statement.claim;
    Reach theirs = reach({claim.device, claim.boot}, fix.view, {claim.at, claim.at}, claim.at);
    restate(claim, fix.view, theirs.rulers);
    witness.rulers = (1U << kMaxMembers) - 1;
    if (!found.hops.empty()) continue;
    found = std::move(theirs);
    link = witness.crossing.at(claim.at, fix.view.link_freedom()).half_width();
  }
  fix.bounds = evaluate(fix);
  found.rulers = fix.at_reading(reading);
  Hop last{.device = fix.view.self, .link = link};
  for (const auto& bounds : fix.bounds)
    last.half_width = std::max(last.half_width, bounds.value_or(Interval<Nanos>{}).half_width());
  found.hops.push_back(last);
  return found;
}

Round& Tracer::round_of(const Member& member, Seq seq) {
  const auto kept = std::find_if(rounds_.begin(), rounds_.end(),
                                 [&](const Round& round) { return round.holds(member, seq); });
  if (kept != rounds_.end()) {
    rounds_.splice(rounds_.begin(), rounds_, kept);
  } else {
    if (rounds_.size() == kRoundsKept) rounds_.pop_back();
    rounds_.emplace_front(archive_, member, seq);
  }
  return rounds_.front();
}

}  // namespace meshtime::inquiry
