#include "device/groups/renewal.h"

#include <cstdlib>

#include "device/bounds/timeline.h"
#include "device/evidence/grounds.h"
#include "device/steering/rate_ensemble.h"

namespace meshtime {
namespace {

constexpr std::int64_t kEarlyPolls =
    10;  // A young group polls quickly, for as long as restarted voters sit out.
constexpr Nanos kWaitForAnchors = 90 * kSecond;
constexpr Nanos kAdmitWithin = 30 * kMicrosecond;
constexpr Nanos kStayWithin = 300 * kMicrosecond;
constexpr std::int64_t kSharpestTurnPpb = 2 * kPpm;

constexpr std::int64_t kVotesInFlight = 3;  // Members may hold slightly different votes.

// The fastest slew that every device's clock can follow.
std::int64_t slew_limit(const Ratings& ratings) {
  return std::max(20 * kPpm, 500 * kPpm - 4 * ratings.offset_ppb);
}

std::int64_t quorum_of(const Situation& situation) {
  return static_cast<std::int64_t>(situation.roster->quorum());
}

// One lost round of votes does not lower it. A successor's inherited support is only for its rank: were two
// rivals to bind on it, each could tie up half the voters.
std::int64_t support_of(const Situation& situation) {
  const std::int64_t before = situation.previous != nullptr ? std::ssize(situation.previous->votes) : 0;
  return std::min(quorum_of(situation), std::max(before, std::ssize(situation.newest->votes)));
}

// Calendars differ by up to seconds, which would take hours to slew, so the first time waits for a feed.
bool ready_to_bind(const Situation& situation) {
  if (situation.history) return true;
  if (situation.truth) return !should_restart_on_truth(situation);
  return !situation.roster->has_anchors() || situation.uptime > kWaitForAnchors;
}

bool would_bind(const Situation& situation) {
  return support_of(situation) == quorum_of(situation) && ready_to_bind(situation);
}

void steer_to_truth(Certificate& next, Trend& course, const Situation& situation, const Trend& truth) {
  const Certificate& last = situation.newest->certificate;
  const Nanos offset = truth.at(course.x) - course.y;
  const auto limit = static_cast<double>(slew_limit(situation.roster->rules().ratings));
  const double slew =
      std::clamp(static_cast<double>(offset) * 1e9 / static_cast<double>(next.span()), -limit, limit);
  next.tracking = true;
  next.slew_ppb = std::llround(slew);
  course.ppb = truth.ppb + slew;
  if (std::abs(offset) > situation.truth_half_width + (last.anchored_from ? kStayWithin : kAdmitWithin))
    return;
  // Voters saw the anchor admitted in the last certificate only if that one, or its parent, was put to them.
  const bool admitted = last.anchored_from && (last.binding || (last.number == 0 && last.support > 0));
  next.anchored_from = admitted ? next.from - kGrace : next.from + kGrace;
}

}  // namespace

Nanos doubt_over(Nanos span, Nanos usual) {
  constexpr Nanos kUsualSpan = 30 * kSecond;
  return divide_up(Wide{usual} * std::max(span, kUsualSpan), kUsualSpan);
}

bool should_restart_on_truth(const Situation& situation) {
  const auto& time = situation.place.time;
  return !situation.history && situation.truth && time &&
         std::abs(situation.truth->at(situation.now.ns) - time->ns) >
             kMillisecond + situation.truth_half_width;
}

bool at_feed(const Charter& charter, const Situation& situation) {
  return situation.truth &&
         std::any_of(charter.members.begin(), charter.members.end(), [&](const Member& member) {
           return situation.roster->entry(member.device).value_or(RosterEntry{}).anchor;
         });
}

std::optional<Nanos> end_of(const Certificate& certificate, const Situation& situation) {
  auto course = course_of(certificate, situation.rulers, situation.now.ns);
  for (int pass = 0; course && pass < 2; ++pass) {
    course = course_of(certificate, situation.rulers, course->solve(certificate.until.ns));
  }
  return course ? std::optional(course->solve(certificate.until.ns)) : std::nullopt;
}

Nanos counter_at(MeshTime time, const Trend& course, const Trend& ruler, MeshTime last_time,
                 Nanos last_counter, const Ratings& ratings) {
  const Nanos span = time - last_time;
  const Nanos room = drift(span, steering_limit(ratings) - kPpm) - 1;
  return std::clamp(ruler.at(course.solve(time.ns)), last_counter + span - room, last_counter + span + room);
}

Nanos renewal_lateness(const Situation& situation) {
  const Pace pace(situation.roster->rules());
  const Certificate& last = situation.newest->certificate;
  const bool quick = last.span() < 2 * pace.lead && !would_bind(situation);
  // The votes go out and back, and then the quorum goes out to the furthest device.
  const Nanos lead =
      last.binding ? std::clamp(3 * situation.newest->quorum_after.value_or(0), pace.lead, pace.longest_lead)
                   : pace.lead;
  return situation.place.time.value_or(last.from) - (last.until - (quick ? pace.lead / 3 : lead));
}

std::optional<Certificate> draft_renewal(const Situation& situation) {
  const Certificate& last = situation.newest->certificate;
  const MineRules& rules = situation.roster->rules();
  const Pace pace(rules);
  const auto end = end_of(last, situation);
  const auto natural = natural_ppb(last, situation.rulers);
  if (!end || !natural) return std::nullopt;

  Certificate next{.charter = last.charter, .number = last.number + 1, .from = last.until + kRenewalGap};
  next.binding = would_bind(situation);
  const bool quick = !next.binding && (next.number < kEarlyPolls || !situation.history);
  next.until = next.from + (quick ? pace.lead : pace.span);
  next.seating = situation.roster->seating();
  next.support = support_of(situation);
  next.reach = at_feed(last.charter, situation) ? 0 : situation.reach.value_or(kUnknownReach);

  Trend course{*end, last.until.ns, *natural};
  next.turn_ppb = last.turn_ppb;
  if (situation.truth) {
    steer_to_truth(next, course, situation, *situation.truth);
  } else if (const auto turn =
                 turn_for(situation.newest->votes, situation.regional_change_ppb, !situation.history);
             turn && !last.tracking) {
    const std::int64_t sharpest = situation.history ? kSharpestTurnPpb : 2 * rules.ratings.offset_ppb;
    next.turn_ppb = std::clamp(*turn, last.turn_ppb - sharpest, last.turn_ppb + sharpest);
    next.turn_ppb = std::clamp(next.turn_ppb, -kMaxInputPpb, kMaxInputPpb);
    course.ppb += static_cast<double>(next.turn_ppb - last.turn_ppb);
  }
  for (std::size_t m = 0; m < last.lines.size(); ++m) {
    const Nanos last_counter = last.lines[m].until;
    const Trend ruler = situation.rulers[m].value_or(Trend{*end, last_counter, *natural});
    const Nanos from = counter_at(next.from, course, ruler, last.until, last_counter, rules.ratings);
    next.lines.push_back({from, counter_at(next.until, course, ruler, next.from, from, rules.ratings)});
  }
  return next;
}

bool acceptable_renewal(const Certificate& proposal, const Situation& situation) {
  const MineRules& rules = situation.roster->rules();
  const Pace pace(rules);
  const Certificate& last = situation.newest->certificate;
  const auto own = draft_renewal(situation);
  if (!own || !follows(last, proposal, rules.ratings) || proposal.from != own->from) return false;
  if (proposal.span() < pace.lead || proposal.span() > pace.span) return false;
  if (last.until - situation.place.time.value_or(last.from) > pace.longest_lead + kSecond) return false;

  const bool near_quorum = own->support + kVotesInFlight >= quorum_of(situation) && ready_to_bind(situation);
  if (proposal.binding ? !near_quorum : own->binding) return false;
  if (std::abs(proposal.support - own->support) > kVotesInFlight || proposal.support > quorum_of(situation))
    return false;
  if (proposal.seating + 1 < own->seating || proposal.seating > own->seating) return false;
  const std::int64_t turn_tolerance = situation.history ? kPpm : 5 * kPpm;
  if (proposal.tracking != own->tracking || std::abs(proposal.turn_ppb - own->turn_ppb) > turn_tolerance)
    return false;
  if (own->reach != kUnknownReach && proposal.reach != kUnknownReach &&
      std::abs(proposal.reach - own->reach) > 3)
    return false;
  if (last.anchored_from && own->anchored_from && proposal.anchored_from != own->anchored_from) return false;
  if (const auto& from = proposal.anchored_from) {
    if (!own->tracking || (*from != proposal.from + kGrace && from != own->anchored_from)) return false;
  }

  const Nanos doubt = kLineTolerance + 6 * (situation.ruler_half_width + situation.truth_half_width);
  const Nanos tolerance = doubt_over(proposal.span(), doubt) + drift(proposal.span(), turn_tolerance - kPpm);
  const Nanos span = std::min(proposal.span(), own->span());
  if (drift(span, std::abs(proposal.slew_ppb - own->slew_ppb)) > tolerance) return false;
  // Only a failing member's line may differ. A proposer that could bend another could then bend its own too.
  for (std::size_t m = 0; m < own->lines.size(); ++m) {
    const auto after_span = [&](const Certificate& certificate) {
      const Line& line = certificate.lines[m];
      return line.from + divide_down(Wide{line.until - line.from} * span, certificate.span());
    };
    const bool excused = last.charter.members[m].device == situation.failing_member;
    if (!excused && std::abs(after_span(proposal) - after_span(*own)) > tolerance) return false;
  }
  return true;
}

}  // namespace meshtime
