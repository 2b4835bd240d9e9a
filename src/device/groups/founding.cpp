#include "device/groups/founding.h"

#include <cstdlib>

#include "device/bounds/timeline.h"
#include "device/groups/datum_choice.h"
#include "device/groups/renewal.h"

namespace meshtime {
namespace {

constexpr Nanos kReplaceAfter = 20 * kSecond;
constexpr Nanos kLeaveFeedAfter = 120 * kSecond;
constexpr std::int64_t kStillPpb = 5 * kPpm;  // A datum does not move while it slews faster than this.
constexpr int kReachSlack = 3;                // Between members of one datum.
constexpr double kRateTolerancePpb = 20'000;
constexpr double kLineTolerancePpb = 2'000;
constexpr Nanos kBackdate = kSecond;

bool overdue(const Situation& situation, const Pace& pace) {
  const Certificate& last = situation.newest->certificate;
  return renewal_lateness(situation) > 0 && last.until - situation.place.time.value_or(last.from) <
                                                (last.binding ? pace.lead / 2 : pace.lead / 24);
}

// Early in a certificate's life, so that the successor has spread before the next renewal.
bool good_moment(const Situation& situation, const Pace& pace, Nanos slack) {
  const Filing& newest = *situation.newest;
  if (std::abs(newest.certificate.slew_ppb) > kStillPpb && situation.history) return false;
  if (!newest.certificate.binding) return !newest.quorate;
  return (newest.mine_wide() || slack > 0) && renewal_lateness(situation) < slack - pace.span / 2;
}

bool worth_moving(int reach, const Situation& situation) {
  const int datum = situation.newest->certificate.reach;
  return situation.truth_silence > kLeaveFeedAfter && datum != kUnknownReach &&
         reach + reach / 16 + 1 < datum;
}

// Whether no neighbour is better placed to found a group.
bool best_placed(const Situation& situation, std::uint8_t reach) {
  const auto key = [](std::uint8_t hops, DeviceId device) { return std::pair(hops, mix(device + 1)); };
  const auto& all = situation.neighbourhood->all();
  return std::none_of(all.begin(), all.end(), [&](const auto& neighbour) {
    return situation.neighbourhood->sound(*neighbour, situation.now) &&
           decode_standing(neighbour->payload()).orphan == situation.place.orphan &&
           key(decode_standing(neighbour->payload()).reach, neighbour->claim().device) <
               key(reach, situation.self.device);
  });
}

std::uint8_t own_reach(const Situation& situation) {
  return situation.own_feed && situation.truth ? 0 : situation.last_reach;
}

// A datum that was founded while few devices were up cannot outvote a faulty member. One at a feed stays
// there.
bool could_be_fuller(const Situation& situation, Random& random) {
  const std::size_t members = situation.newest->certificate.lines.size();
  if (members == kMaxMembers || situation.roster->rules().tolerated_faults == 0) return false;
  if (situation.truth && !situation.own_feed) return false;
  return random.below(4) == 0 && choose_datum(situation, false, random).size() > members;
}

bool has_cause(const Situation& situation, const Pace& pace, Random& random) {
  if (situation.place.orphan) {
    // The best placed may be a liar, so after a while anybody may try.
    if (situation.orphan_for > pace.silence + 6 * pace.period) return random.below(8) == 0;
    return best_placed(situation, own_reach(situation));
  }
  // Its first poll is given time, in case this device's memory is the odd one out.
  if (situation.stranger && situation.newest->certificate.number > 0) return random.below(8) == 0;
  const bool member = situation.place.member.has_value();
  if (member && (overdue(situation, pace) || should_restart_on_truth(situation))) return random.below(2) == 0;
  if (!good_moment(situation, pace, 0)) return false;
  if (member && situation.member_failing_for > kReplaceAfter) {
    return situation.failing_member != situation.self.device && random.below(2) == 0;
  }
  if (member && could_be_fuller(situation, random)) return true;
  if (situation.own_feed && situation.truth)
    return situation.newest->certificate.reach != 0 && random.below(2) == 0;
  return situation.reach && worth_moving(*situation.reach, situation) &&
         (best_placed(situation, *situation.reach) || random.below(64) == 0);
}

// The same causes as a neighbour sees them, with room for its slightly different view.
bool sees_cause(const Charter& charter, const Situation& situation, const Pace& pace) {
  if (overdue(situation, pace) || should_restart_on_truth(situation) || situation.stranger) return true;
  if (!good_moment(situation, pace, pace.span / 8)) return false;
  if (situation.member_failing_for > kReplaceAfter / 2) return true;
  if (charter.members.size() > situation.newest->certificate.lines.size()) return true;
  if (at_feed(charter, situation)) return situation.newest->certificate.reach != 0;
  return situation.reach && worth_moving(*situation.reach - kReachSlack / 2, situation);
}

std::optional<Trend> ruler_of(const Member& member, const Situation& situation) {
  if (member == situation.self) return Trend{situation.now.ns, situation.now.ns, 0};
  const Neighbour* neighbour = situation.neighbourhood->find(member.device);
  if (neighbour == nullptr || neighbour->member() != member ||
      !situation.neighbourhood->live(*neighbour, situation.now)) {
    return std::nullopt;
  }
  return neighbour->estimator.trend();
}

// Whether every member's line is on the common course, as far as this device's links can tell.
bool lines_agree(const Certificate& first, const RulerTrends& rulers, const Trend& course,
                 const Situation& situation) {
  Nanos tolerance = kLineTolerance;
  double rate_tolerance = kLineTolerancePpb;
  for (const Member& member : first.charter.members) {
    const Neighbour* neighbour = situation.neighbourhood->find(member.device);
    if (neighbour == nullptr) continue;
    tolerance += neighbour->link_width.value_or(0);
    rate_tolerance += 2 * neighbour->estimator.rate_doubt_ppb();
  }
  for (std::size_t m = 0; m < first.lines.size(); ++m) {
    const Trend line = course_of(first, first.lines[m], rulers[m].value_or(Trend{}), course.x);
    if (std::abs(line.y - course.y) > tolerance || std::abs(line.ppb - course.ppb) > rate_tolerance)
      return false;
  }
  return true;
}

// Long enough for voters to prove that the successor can be reached from its parent, at their half-widths.
Nanos handover_gap(const Situation& situation, const Pace& pace) {
  const Filing* voted = situation.newest->votes.empty() ? situation.previous : situation.newest;
  std::vector<std::int64_t> half_widths{50};
  for (const Vote& vote : voted != nullptr ? voted->votes : std::vector<Vote>{})
    half_widths.push_back(vote.half_width_us);
  std::sort(half_widths.begin(), half_widths.end());
  const Nanos doubt =
      doubt_over(pace.span, (4 * half_widths[half_widths.size() * 3 / 4] + 150) * kMicrosecond);
  return std::min(divide_up(Wide{doubt} * kSecond, steering_limit(situation.roster->rules().ratings)),
                  pace.span);
}

// Makes `first` take over from the followed group, and returns the course that it runs on.
Trend succeed(Certificate& first, const Situation& situation, const Pace& pace) {
  const Certificate& parent = situation.newest->certificate;
  first.charter.map = parent.charter.map;
  first.charter.generation = parent.charter.generation + 1;
  first.support = parent.support;
  first.turn_ppb = parent.turn_ppb;
  first.tracking = parent.tracking;
  const auto end = end_of(parent, situation);
  if (!situation.history || !end || situation.stranger) return situation.course;
  first.until = std::max(first.until, parent.until + handover_gap(situation, pace));

  if (parent.anchored_from) first.anchored_from = first.from;
  return {*end, parent.until.ns, situation.course.ppb};
}

}  // namespace

std::optional<Certificate> draft_founding(const Situation& situation, Random& random) {
  const MineRules& rules = situation.roster->rules();
  const Pace pace(rules);
  if (situation.uptime < 4 * pace.period || !has_cause(situation, pace, random)) return std::nullopt;

  Certificate first;
  first.charter.members = choose_datum(situation, situation.place.orphan, random);

  first.charter.map = static_cast<std::uint32_t>(random.next()) | 1U;
  first.charter.reach = own_reach(situation);
  first.seating = situation.roster->seating();
  // A thin datum is a last resort, as links that are only young would soon allow a full one.
  const bool thin = rules.tolerated_faults > 0 && first.charter.members.size() < kMaxMembers;
  if (thin && situation.place.orphan && situation.orphan_for < 2 * pace.silence) return std::nullopt;
  first.reach = first.charter.reach == 0 ? 0 : kUnknownReach;
  first.from = MeshTime{situation.course.at(situation.now.ns)} - kBackdate;
  first.until = first.from + kBackdate + pace.lead;
  if (first.from.ns < 0 || first.until.ns > kMaxTime) return std::nullopt;

  const Trend course = situation.place.orphan ? situation.course : succeed(first, situation, pace);
  for (const Member& member : first.charter.members) {
    const auto ruler = ruler_of(member, situation);
    if (!ruler) return std::nullopt;
    const Nanos from = ruler->at(course.solve(first.from.ns));
    first.lines.push_back({from, counter_at(first.until, course, *ruler, first.from, from, rules.ratings)});
  }
  first.charter.birth = birth_of(first, situation.roster->scheme());
  return well_formed(first, rules) ? std::optional(first) : std::nullopt;
}

bool acceptable_founding(const Certificate& proposal, const Situation& situation) {
  const MineRules& rules = situation.roster->rules();
  const Pace pace(rules);
  const Charter& charter = proposal.charter;
  if (proposal.binding || proposal.span() > 3 * pace.span || proposal.slew_ppb != 0) return false;
  if (charter.birth != birth_of(proposal, situation.roster->scheme())) return false;
  if (proposal.anchored_from && proposal.anchored_from != proposal.from) return false;
  if (situation.place.orphan) {
    if (charter.generation != 0 || proposal.support != 0 || proposal.tracking || proposal.turn_ppb != 0)
      return false;
  } else {
    const Certificate& parent = situation.newest->certificate;
    if (charter.generation != parent.charter.generation + 1 || charter.map != parent.charter.map)
      return false;
    if (proposal.support != parent.support || proposal.turn_ppb != parent.turn_ppb) return false;
    if (proposal.tracking != parent.tracking || !sees_cause(charter, situation, pace)) return false;
  }
  if (charter.reach == 0
          ? !at_feed(charter, situation)
          : situation.last_reach != kUnknownReach && charter.reach + kReachSlack < situation.last_reach) {
    return false;
  }
  Random unused(0);
  if (charter.members.size() < choose_datum(situation, situation.place.orphan, unused).size()) return false;

  // Every member must be this device's neighbour: that is what leaves at most one of them faulty.
  RulerTrends rulers;
  for (std::size_t m = 0; m < charter.members.size(); ++m) {
    rulers[m] = ruler_of(charter.members[m], situation);
    if (!rulers[m]) return false;
  }
  const auto course = course_of(proposal, rulers, situation.now.ns);
  if (!course || course->y < proposal.from.ns || course->y > proposal.until.ns - pace.lead / 2) return false;
  if (std::abs(course->y - situation.course.at(situation.now.ns)) > situation.course_doubt) return false;
  if (!lines_agree(proposal, rulers, *course, situation)) return false;
  // Each second without a group allows one more ppm, as the rates that devices recall may never agree.
  const double tolerance = kRateTolerancePpb + static_cast<double>(situation.orphan_for) * 1e-6;
  return !situation.history || std::abs(course->ppb - situation.course.ppb) <= tolerance;
}

}  // namespace meshtime
