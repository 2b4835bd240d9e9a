#include "inquiry/trace/trace.h"

#include "device/record/tries.h"

namespace meshtime::inquiry {
namespace {

constexpr std::size_t kRoundsKept = 24;
/// How many rounds to try before the instant, and after it, for one in which the source could be reached. A
/// device that loses its power loses the trails of its last few minutes.
constexpr std::int64_t kRoundsBack = 20;
constexpr std::int64_t kRoundsAhead = 3;
/// No group's time runs faster or slower than a sound member's counter by this much.
constexpr std::int64_t kGroupRatePpb = 1'000 * kPpm;

Interval<Nanos> carry_to(const std::vector<Sample>& samples, Interval<Nanos> counters,
                         const Freedom& freedom) {
  const auto [first, last] = std::minmax_element(samples.begin(), samples.end(),
                                                 [](const Sample& a, const Sample& b) { return a.x < b.x; });
  const auto baseline = first->x < last->x ? std::optional(*first) : std::nullopt;
  return {project(Side::lower, *last, baseline, counters.earliest, freedom),
          project(Side::upper, *last, baseline, counters.latest, freedom)};
}

/// Whether a time that a member logged itself can be squared with the stamp's, at that value of its counter.
bool squares_with(const Answer& said, const Answer& stated, Interval<Nanos> counter) {
  const auto on_scale = [&](const auto& logged, const auto& claimed) {
    if (!logged || !claimed || !RulerClaim::fits(counter)) return true;
    const auto at = [&](Nanos x) {
      return carry({logged->earliest.ns, logged->latest.ns}, {said.counter.ns, said.counter.ns}, std::nullopt,
                   x, {.slope_ppb = kGroupRatePpb});
    };
    return claimed->overlaps({{at(counter.earliest).earliest}, {at(counter.latest).latest}});
  };
  return (said.era != stated.era || on_scale(said.interval, stated.interval)) &&
         (said.group != stated.group || on_scale(said.group_interval, stated.group_interval));
}

/// A reading from before the issuer's start was taken in an earlier one, which had the links of that time.
std::optional<EarlierCapture> earlier_reading(const Record& record) {
  const auto capture = capture_of(record.entry, record.index);
  const bool is_reading = capture && capture->at.ns >= 0 && capture->at.ns <= kMaxCounter;
  return is_reading && record.stamp().answer.counter < Counter{} ? capture : std::nullopt;
}

bool is_decided(const Strand& strand) { return strand.traced || strand.at_odds; }

}  // namespace

TraceVerdict verdict_of(const std::vector<Strand>& strands) {
  if (std::ranges::any_of(strands, &Strand::contradicts)) return TraceVerdict::contradicted;
  const auto passes = [](const Strand& strand) { return strand.agrees() || !strand.required; };
  return std::ranges::any_of(strands, &Strand::agrees) && std::ranges::all_of(strands, passes)
             ? TraceVerdict::traced
             : TraceVerdict::not_enough_evidence;
}

std::string_view name(TraceVerdict verdict) {
  constexpr std::array<std::string_view, 3> kNames{"traced", "not enough evidence", "contradicted"};
  return kNames.at(static_cast<std::size_t>(verdict));
}

std::vector<Strand> Tracer::trace(const Record& record) {
  const Answer& answer = record.stamp().answer;
  const DeviceId device = record.entry.log.device;
  const auto capture = earlier_reading(record);
  std::vector<Strand> strands;
  for (const Source& source : sources_of(record, verifier_)) {
    Strand strand;
    if (capture) {
      Answer captured = answer;
      captured.counter = capture->at;
      Source then = source;
      then.surveyed = capture->at - (answer.counter - source.surveyed);
      strand = follow(then, {device, capture->boot}, captured);
    }
    strands.push_back(is_decided(strand) ? strand : follow(source, {device, answer.boot}, answer));
  }
  return strands;
}

Strand Tracer::follow(const Source& source, const Member& issuer, const Answer& answer) {
  const Nanos stated = source.time_of(source.stated).value_or(Interval<Nanos>{}).middle();
  const std::int64_t stated_round = divide_down(stated, kTrailGap);
  const std::int64_t logged_round = book_.round_at(issuer, answer.counter).value_or(stated_round);
  Strand strand = follow_from(logged_round, source, issuer, answer);
  if (is_decided(strand) || logged_round == stated_round) return strand;
  return follow_from(stated_round, source, issuer, answer);
}

Strand Tracer::follow_from(std::int64_t last_round, const Source& source, const Member& issuer,
                           const Answer& answer) {
  const Origin& origin = source.origin;
  const Counter reading = answer.counter;
  Strand strand{source.scale, source.required, source.time_of(source.stated).value_or(Interval<Nanos>{})};
  Reach reach{.usable = usable_readings(issuer, reading)};
  const auto search = [&](std::int64_t from, std::int64_t step, std::int64_t count) {
    for (std::int64_t each = 0; each < count; ++each) {
      if (sample(from + each * step, origin, issuer, reach, strand)) return std::optional(from + each * step);
    }
    return std::optional<std::int64_t>();
  };
  auto before = search(last_round, -1, kRoundsBack);
  // A survey that nothing has renewed dates from when the source could last be reached.
  if (const std::int64_t age = (reading - source.surveyed) / kTrailGap; !before && age >= kRoundsBack / 2)
    before = search(last_round - age, -1, kRoundsBack / 2);
  // With nothing after the stamp, a second round before it gives the rate.
  if (!search(last_round + 1, 1, kRoundsAhead) && before) search(*before - 2, -1, 2);
  conclude(reach, source, issuer, answer, strand);
  if (is_decided(strand) || origin.members.empty()) return strand;
  sample_stopped(last_round, origin, issuer, reach);
  conclude(reach, source, issuer, answer, strand);
  return strand;
}

void Tracer::sample_stopped(std::int64_t last_round, const Origin& origin, const Member& issuer,
                            Reach& reach) {
  for (std::size_t r = 0; r < origin.rulers(); ++r) {
    std::vector<Sample>& samples = reach.samples.at(r);
    for (std::int64_t number = last_round - kRoundsAhead; number <= last_round + kRoundsAhead; ++number) {
      // Over any longer, two neighbours could be faulty in turn.
      for (std::int64_t back = 1; back <= kFlagDelay / kTrailGap && samples.empty(); ++back) {
        const auto found = round_of(number).bounds_since(round_of(number - back), issuer, origin, r);
        if (found && reach.usable.contains({found->x})) samples.push_back(*found);
      }
    }
  }
}

void Tracer::conclude(const Reach& reach, const Source& source, const Member& issuer, const Answer& answer,
                      Strand& strand) const {
  const Origin& origin = source.origin;
  const Counter reading = answer.counter;
  const MineRules& rules = archive_.roster()->rules();
  const bool vehicle = archive_.roster()->entry(issuer.device).value_or(RosterEntry{}).vehicle;
  const Interval<Nanos> counters{reading.ns, reading.ns + rules.ratings.tick_ns};
  RulerBounds rulers;
  int at_odds = 0;
  for (std::size_t r = 0; r < origin.rulers(); ++r) {
    if (reach.samples.at(r).empty() && !origin.is_ruler(r, issuer)) continue;
    const Interval<Nanos> ruler =
        rulers[r].emplace(origin.is_ruler(r, issuer) ? counters
                                                     : carry_to(reach.samples.at(r), counters,
                                                                origin.freedom(rules.ratings, vehicle)));
    const auto squares = [&](const Answer& said) { return squares_with(said, answer, ruler); };
    if (ruler.width() < 0) {
      rulers[r].reset();
    } else if (!ruler.overlaps(source.stated[r].value_or(ruler)) ||
               !std::ranges::all_of(reach.members_said.at(r), squares)) {
      ++at_odds;
    }
  }
  // Over a few minutes, two members may be faulty in turn.
  strand.at_odds = at_odds > 2 * rules.tolerated_faults;
  strand.traced = source.time_of(rulers);
}

bool Tracer::sample(std::int64_t number, const Origin& origin, const Member& issuer, Reach& reach,
                    Strand& strand) {
  Round& round = round_of(number);
  std::size_t reached = 0;
  for (std::size_t r = 0; r < origin.rulers(); ++r) {
    const auto found = round.bounds(issuer, origin, r);
    if (!found || !reach.usable.contains({found->x})) continue;
    ++reached;
    reach.samples.at(r).push_back(*found);
    const auto said = origin.members.empty() ? std::nullopt : round.answer_of(origin.members[r]);
    if (said) reach.members_said.at(r).push_back(*said);
    if (!strand.hops.empty()) continue;
    strand.hops = round.path(issuer, origin, r);
    strand.trails = round.size();
  }
  const bool one_to_spare = origin.rulers() == kMaxMembers && archive_.roster()->rules().tolerated_faults > 0;
  return reached + (one_to_spare ? 1 : 0) >= origin.rulers();
}

/// With no trail of the issuer's to show an unbroken stretch, the rounds that are nearer than a fault's
/// aftermath still count.
Interval<Counter> Tracer::usable_readings(const Member& issuer, Counter reading) {
  if (!stretches_.contains(issuer.device))
    stretches_[issuer.device] = judge_.dossier(issuer.device).counters().all();
  const Interval<Counter> near{reading - kFlagDelay, reading + kFlagDelay};
  return near.hull(stretches_[issuer.device][issuer.boot].around(reading).value_or(near));
}

Round& Tracer::round_of(std::int64_t number) {
  const auto kept =
      std::find_if(rounds_.begin(), rounds_.end(), [&](const auto& each) { return each.first == number; });
  if (kept != rounds_.end()) {
    rounds_.splice(rounds_.begin(), rounds_, kept);
  } else {
    if (rounds_.size() == kRoundsKept) rounds_.pop_back();
    rounds_.emplace_front(number, Round(book_.round(number), *archive_.roster()));
  }
  return rounds_.front().second;
}

}  // namespace meshtime::inquiry
