#include "inquiry/notes/hindsight.h"

#include <map>
#include <set>

#include "common/base/names.h"
#include "device/bounds/windows.h"
#include "inquiry/order.h"
#include "inquiry/pairs/ties.h"

namespace meshtime::inquiry {
namespace {

/// On each side of a knot. Three span less than a minute, and so one shock.
constexpr std::ptrdiff_t kNearestTies = 3;

using Witnesses = std::vector<const Passage*>;

Witnesses witnesses_of(const Passage& own, std::span<const Passage> others) {
  Witnesses found;
  for (const Passage& each : others) {
    if (each.knots == own.knots && each.voters == own.voters &&
        std::ranges::count(own.voters, each.device) > 0)
      found.push_back(&each);
  }
  return found;
}

/// Whether true time passed at the rate that mesh time may have, from the knot before to this one.
bool keeps_pace(const Passage& voter, std::size_t knot, const Ratings& ratings) {
  const auto& from = voter.readings[knot - 1];
  const auto& to = voter.readings[knot];
  const Nanos span = voter.knots[knot].time - voter.knots[knot - 1].time;
  const std::int64_t spare_ppb = kTimelinePpb - ratings.offset_ppb - voter.excess_ppb - 2 * kPpm;
  return from && to && spare_ppb > 0 &&
         Interval<Nanos>{span, span}
             .widened(drift(span, spare_ppb) - voter.slacks[knot - 1])
             .holds({to->earliest - from->latest, to->latest - from->earliest});
}

/// The counter at a knot that it has no trail of, by the knots that tie it to a voter's.
std::optional<Interval<Nanos>> reading_through(const Passage& voter, const Passage& own, std::size_t knot,
                                               const Ratings& ratings) {
  const std::optional<Interval<Nanos>>& wanted = voter.readings[knot];
  if (!wanted) return std::nullopt;
  Freedom freedom = between_devices(ratings, own.moves, false);
  freedom.slope_ppb += 2 * (own.excess_ppb + voter.excess_ppb);
  const auto doubt = [&](Interval<Nanos> reading) {
    return reading.half_width() + drift(reading.half_width(), freedom.slope_ppb);
  };
  std::vector<Sample> ties;
  std::ptrdiff_t before = 0;
  for (std::size_t each = 0; each < own.knots.size(); ++each) {
    const auto& ours = own.readings[each];
    const auto& theirs = voter.readings[each];
    if (!ours || !theirs) continue;
    ties.push_back({theirs->middle(), ours->widened(doubt(*theirs) + own.slack + voter.slack)});
    before += each < knot ? 1 : 0;
  }
  if (ties.empty()) return std::nullopt;
  const std::span nearest(ties.begin() + std::max<std::ptrdiff_t>(before - kNearestTies, 0),
                          ties.begin() + std::min(before + kNearestTies, std::ssize(ties)));
  const Interval<Nanos> found = across_ties(nearest, wanted->middle(), freedom);
  return found.width() >= 0 ? std::optional(found.widened(doubt(*wanted))) : std::nullopt;
}

/// Each edge is no tighter than some sound voter's.
std::optional<Interval<Nanos>> reading_by_voters(const Passage& own, std::size_t knot,
                                                 const Witnesses& witnesses, const Ratings& ratings) {
  std::map<DeviceId, Interval<Nanos>> words;
  for (const Passage* voter : witnesses) {
    const auto word = reading_through(*voter, own, knot, ratings);
    if (!word) continue;
    Interval<Nanos>& best = words.try_emplace(voter->device, *word).first->second;
    best = {std::max(best.earliest, word->earliest), std::min(best.latest, word->latest)};
  }
  if (words.size() <= own.faulty_voters) return std::nullopt;
  std::vector<Nanos> lower;
  std::vector<Nanos> upper;
  for (const auto& [voter, word] : words) {
    lower.push_back(word.earliest);
    upper.push_back(word.latest);
  }
  std::ranges::sort(lower, std::greater());
  std::ranges::sort(upper);
  const Interval<Nanos> found{lower[own.faulty_voters], upper[own.faulty_voters]};
  return found.width() >= 0 ? std::optional(found) : std::nullopt;
}

Name name_of(const std::vector<Knot>& knots) {
  Writer out;
  for (const Knot& knot : knots) {
    write_name(out, knot.group);
    out.word(static_cast<std::uint64_t>(knot.time.ns));
  }
  return name_from(sha256(out.view()));
}

}  // namespace

std::optional<Interval<Nanos>> Knot::reading_by(const Answer& answer, const Ratings& ratings) const {
  const auto& then = answer.group_interval;
  if (!then || answer.group != group || then->width() < 0 ||
      !Interval<MeshTime>{time, time}.widened(kSecond).holds(*then))
    return std::nullopt;
  const auto [least, most] = stretched({time - then->latest, time - then->earliest}, widening_rate(ratings));
  return Interval<Nanos>{answer.counter.ns + least, answer.counter.ns + most + ratings.tick_ns};
}

/// Most voters must have passed a knot, so that no small side's clock can be passed off for the mine's. One
/// group's time keeps pace by itself, but two groups' may be any distance apart.
BorneOut borne_out(const Passage& own, std::span<const Passage> others, const Ratings& ratings) {
  const Witnesses witnesses = witnesses_of(own, others);
  for (std::size_t knot = 0; knot < own.knots.size(); ++knot) {
    std::set<DeviceId> passed;
    std::set<DeviceId> paced;
    for (const Passage* voter : witnesses) {
      if (voter->readings[knot]) passed.insert(voter->device);
      if (knot > 0 && keeps_pace(*voter, knot, ratings)) paced.insert(voter->device);
    }
    if (2 * passed.size() <= own.voters.size()) return {knot, false};
    if (knot > 0 && own.knots[knot].group != own.knots[knot - 1].group && paced.size() <= own.faulty_voters)
      return {knot, true};
  }
  return {own.knots.size()};
}

HindsightClock::HindsightClock(const Passage& own, std::span<const Passage> others, const Ratings& ratings)
    : name_(name_of(own.knots)), ratings_(ratings), moves_(own.moves) {
  ratings_.offset_ppb += own.excess_ppb;
  const Witnesses witnesses = witnesses_of(own, others);
  std::optional<Interval<Nanos>> last;
  const std::size_t end = borne_out(own, others, ratings).knots;
  for (std::size_t knot = 0; knot < end; ++knot) {
    const std::optional<Interval<Nanos>>& passed = own.readings[knot];
    const auto reading =
        passed ? passed->widened(own.slack) : reading_by_voters(own, knot, witnesses, ratings);
    if (const auto from = std::exchange(last, reading); from && reading) {
      const Interval<MeshTime> times{own.knots[knot - 1].time, own.knots[knot].time};
      const std::optional<Interval<Nanos>>& left = own.readings[knot - 1];
      const Nanos slack = own.slacks[knot - 1];
      legs_.push_back(left && passed ? Leg{times, left->widened(slack), passed->widened(slack)}
                                     : Leg{times, *from, *reading});
    }
  }
}

std::optional<Interval<MeshTime>> HindsightClock::at(Counter reading) const {
  const auto leg = std::ranges::find_if(legs_, [&](const Leg& each) {
    return each.from.middle() <= reading.ns && reading.ns < each.to.middle();
  });
  if (leg == legs_.end()) return std::nullopt;
  Freedom freedom = against_true_time(ratings_, moves_);
  freedom.slope_ppb = widening_rate(ratings_);
  const auto sample = [&](Interval<Nanos> counter, MeshTime time) {
    const Nanos half = counter.half_width();
    return Sample{counter.middle(),
                  Interval<Nanos>{time.ns, time.ns}.widened(half + drift(half, freedom.slope_ppb))};
  };
  const std::array ends{sample(leg->from, leg->times.earliest), sample(leg->to, leg->times.latest)};
  const Interval<Nanos> found = across_ties(ends, reading.ns, freedom);
  if (found.width() < 0) return std::nullopt;
  // The event came up to a tick later. And beside a knot it may be on the next leg, whose rate differs.
  const Nanos beside = std::max(ends[0].y.half_width(), ends[1].y.half_width());
  const auto [earliest, latest] = found.widened(2 * ratings_.tick_ns + drift(beside, 3 * kTimelinePpb));
  return Interval<MeshTime>{{earliest}, {latest}};
}

}  // namespace meshtime::inquiry
