#include "device/groups/recovery/founding.h"

#include <cstdlib>

#include "device/groups/lease/line_writer.h"
#include "device/groups/placement.h"
#include "device/groups/recovery/datum_choice.h"
#include "device/groups/recovery/origin.h"
#include "device/steering/averages.h"

namespace meshtime {
namespace {

constexpr Nanos kLongestAfterAStart = 30 * kSecond;
constexpr Nanos kOldestInvitation = 5 * kSecond;
constexpr std::int64_t kRoundsForATurn = 4;          // Enough to invite the members, and hear them answer.
constexpr std::int64_t kNear = 6 * kDistancePerHop;  // Of a lost datum.
// A mine's first groups come and go, and would each begin to count hops again. They share this map instead.
constexpr std::uint32_t kFirstMap = 1;

bool is_heir(Cause cause) { return cause >= Cause::weak_datum; }

bool is_beside_datum(const Situation& situation) { return situation.distance <= 2 * kDistancePerHop; }

// Where news has been taking long, the next may only be later still.
bool is_merely_late(const GroupView& view, const Situation& situation) {
  const Nanos silence = Pace(situation.rules()).silence;
  return situation.orphan_for && view.delay > silence && view.silence < silence + view.delay;
}

bool has_shunned(const Charter& charter, const Situation& situation) {
  return std::ranges::any_of(charter.members,
                             [&](const Member& each) { return situation.shuns(each.device); });
}

// The longer an orphan has waited, the less it asks of a datum.
bool will_do(const Charter& charter, const Situation& situation) {
  const std::size_t size = charter.members.size();
  const auto& view = situation.followed;
  if (!large_enough(size, situation.rules().tolerated_faults)) return false;
  if (view && situation.standing() == Standing::between_rivals) return size >= view->datum().size();
  if (view && situation.standing() == Standing::paired)
    return size > view->datum().size() ||
           (situation.origin && situation.origin->pedigree > view->summary.pedigree);
  const Nanos patience = orphans_patience(situation.rules());
  if (size <= 2 * situation.liars()) return situation.orphan_for > 2 * patience;
  return size >= (view ? view->datum().size() : full_datum(situation.rules())) ||
         situation.orphan_for > patience;
}

// A leased group is handed over once this round's votes are in, so that all pledges to it end together.
// Among sleepers they take up to half of the gap to come 40 hops.
Nanos since_votes_came(const GroupView& view, const MineRules& rules) {
  return view.time().ns % vote_gap(rules) - vote_gap(rules) / 2;
}

bool is_time_for_an_heir(const GroupView& view, bool others_go_first, const MineRules& rules) {
  const Nanos round = Pace(rules).period;
  const Nanos since = since_votes_came(view, rules);
  return since > (others_go_first ? kRoundsForATurn * round : 0) &&
         since < std::max(vote_gap(rules) / 6, (kRoundsForATurn + 2) * round);
}

// Whether the new group carries on the followed one's line, and so outranks it and inherits its quorum.
bool succeeds(Cause cause, const Situation& situation, Party party) {
  return is_heir(cause) || (cause == Cause::adrift && situation.origin && situation.origin->inherited &&
                            situation.distance <= (party == Party::founder ? kNear : 2 * kNear));
}

// A device that does not know the parent cannot check a successor, but gives it no quorum to inherit either.
// A guessed time has no such successor, as only a first generation has its rate put right by the voters.
bool has_right_parent(const Charter& charter, Cause cause, const Situation& situation) {
  if (charter.generation == 0) return !is_heir(cause);
  const auto& view = situation.followed;
  if (!view || view->datum().group != charter.parent)
    return cause == Cause::adrift && charter.generation < INT32_MAX && situation.origin &&
           situation.origin->pedigree > Pedigree::calendar;
  const Charter& parent = view->datum().charter;
  return succeeds(cause, situation, Party::invited) && charter.map == parent.map &&
         charter.generation == parent.generation + 1;
}

// Every member must be this device's neighbour: that is what leaves at most one of them faulty.
std::optional<RulerTrends> all_in_reach(const Charter& charter, const Situation& situation) {
  const RulerTrends rulers = members_counters(charter, situation);
  const auto heard = std::ranges::count_if(rulers, [](const auto& ruler) { return ruler.has_value(); });
  return heard == std::ssize(charter.members) ? std::optional(rulers) : std::nullopt;
}

// A founder has no say in the rate. With nothing better to go by, it is that of the members' oscillators.
bool takes_members_rate(const Origin& origin) {
  return !origin.inherited && origin.pedigree <= Pedigree::calendar;
}

Origin start_of(Origin origin, const Charter& charter, const Situation& situation) {
  if (const auto& parent = situation.followed; parent && charter.generation > 0 && !parent->summary.asks)
    origin.course.ppb += static_cast<double>(parent->summary.first_turn_ppb.value_or(0));
  if (!takes_members_rate(origin)) return origin;
  std::vector<double> rates;
  for (const auto& ruler : members_counters(charter, situation)) {
    if (ruler) rates.push_back(ruler->ppb);
  }
  origin.course.ppb = median(std::span(rates));
  return origin;
}

}  // namespace

Cause cause_for(const Charter& charter, const Situation& situation, Party party) {
  if (!situation.origin || situation.stopping || has_shunned(charter, situation)) return Cause::none;
  if (!situation.followed || situation.adrift())
    return will_do(charter, situation) ? Cause::adrift : Cause::none;
  const GroupView& view = *situation.followed;
  if (!situation.origin->inherited)
    return charter.members.size() > 2 * situation.liars() ? Cause::better_pedigree : Cause::none;
  if (charter.members.size() < view.datum().size()) return Cause::none;
  // One hand-over at a time, and each member starts the heir on its own measure of the parent's rate.
  const int share = party == Party::founder ? 1 : 2;
  if (situation.needs_former() ||
      situation.followed_for < view.rate_known_after(Pace(situation.rules())) / share)
    return Cause::none;
  // Those beside the datum have the first chance to mend it, whoever invites the others.
  // Dead devices can leave a member's own neighbour with a long way to the others.
  const bool joins_a_member =
      party == Party::invited && std::ranges::any_of(charter.members, [&](const Member& each) {
        return view.datum().charter.index_of(each).has_value();
      });
  const Nanos first_chance = is_beside_datum(situation) || joins_a_member ? 0 : vote_gap(situation.rules());
  const bool ails = situation.ailing_for > 2 * kShunAfter / share + first_chance;
  if ((ails || charter.members.size() > view.datum().size()) && !is_being_placed(view, situation))
    return Cause::weak_datum;
  return is_better_placed(charter, view, situation, party == Party::invited) ? Cause::better_place
                                                                             : Cause::none;
}

// The feeds may be dead, and the middle of the mine then takes a minute to find. So it waits only
// if it has heard of them, or in a crowd, which would found dozens of groups.
bool awaits_feeds(const Situation& situation, bool in_crowd) {
  const bool fed = situation.own_feed || situation.truth_silence < kWaitForAnchors;
  return (in_crowd || fed) && situation.uptime < kWaitForAnchors / (in_crowd ? 1 : 2) &&
         Pace(situation.rules()).cramped && situation.roster->has_anchors() && !situation.era_has_time &&
         ((in_crowd && !situation.own_feed) || !situation.origin ||
          situation.origin->pedigree < Pedigree::feed);
}

// A datum is mended by those nearest it, and otherwise the best placed go first. As they may be liars, or
// fail, everybody's turn comes in the end, but not before a group from the first could have arrived.
bool is_its_turn(Cause cause, Nanos waited, const Situation& situation) {
  const MineRules& rules = situation.rules();
  const Nanos round = Pace(rules).period;
  const auto& view = situation.followed;
  if (situation.standing() == Standing::between_rivals) {
    return waited >=
           kRoundsForATurn * round * std::ranges::count_if(situation.peers->all(), [&](const Peer& peer) {
             return peer.position.orphan && !peer.vehicle &&
                    mix(peer.member.device + 1) < mix(situation.self.device + 1);
           });
  }
  const bool mends = cause == Cause::adrift || cause == Cause::weak_datum;
  const auto order = [&](std::int64_t distance, std::uint8_t reach, DeviceId device) {
    return std::tuple(mends ? distance : 0, reach, mix(device + 1));
  };
  std::size_t in_other_groups = 0;
  const auto ahead = std::ranges::count_if(situation.peers->all(), [&](const Peer& peer) {
    const Neighbour* neighbour = situation.neighbourhood->find(peer.member.device);
    if (neighbour == nullptr || !situation.neighbourhood->sound(*neighbour, situation.now) ||
        situation.shuns(peer.member.device))
      return false;
    const bool moved_on = !peer.position.orphan && (!view || peer.followed != view->datum().group);
    in_other_groups += moved_on ? 1 : 0;
    return moved_on || order(peer.position.distance, peer.position.reach, peer.member.device) <
                           order(situation.distance, situation.own_reach(), situation.self.device);
  });
  Nanos wait = ahead * kRoundsForATurn * round;
  // Its invitation is on the way, and founding would only crowd that out.
  if (!view && in_other_groups > situation.liars()) wait += orphans_patience(rules);
  // One that has just started cannot tell a neighbour that is gone from one that it has yet to hear.
  const bool behind = !view || is_merely_late(*view, situation) || ahead > rules.tolerated_faults ||
                      (cause == Cause::weak_datum && !is_beside_datum(situation));
  if (mends && (behind || ahead > 0) && situation.distance != kUnknownDistance) {
    // With a single neighbour ahead, the other way to the datum may be only a run of lost frames.
    const Nanos arrival = 3 * situation.distance * round / (2 * kDistancePerHop);
    wait += std::min(arrival, !view ? kLongestAfterAStart : behind ? arrival : Pace(rules).silence);
  }
  // A first lease is not held back for long, and would keep the wrong rate.
  const bool urgent = mends || (view && !situation.truth && needs_first_turn(view->summary));
  if (!urgent && (behind || (situation.truth && !situation.own_feed))) wait += 2 * vote_gap(rules);
  if (!view || !is_heir(cause) || !view->leased()) return waited >= wait;
  if (waited < wait + (behind ? vote_gap(rules) : 0)) return false;
  return is_time_for_an_heir(*view, ahead > 0, rules);
}

std::optional<std::pair<Charter, Origin>> draft_charter(std::vector<Member> members, Cause cause,
                                                        std::uint32_t new_map, const Situation& situation) {
  const auto& origin = situation.origin;
  const Nanos born = origin ? origin->course.at(situation.now.ns) / kSecond - 1 : -1;
  if (!origin || born < 0 || born > kMaxSeconds) return std::nullopt;
  if (!origin->inherited && situation.ceiling && too_far_behind({born * kSecond}, *situation.ceiling))
    return std::nullopt;
  Charter charter{
      .members = std::move(members),
      .era = situation.roster->era().number,
      .born = {born * kSecond},
      .map = origin->pedigree <= Pedigree::calendar && !situation.era_has_time ? kFirstMap : new_map,
      .reach = situation.own_reach()};
  if (const auto& parent = situation.followed; parent && origin->inherited) {
    charter.parent = parent->datum().group;
    const bool between = situation.standing() == Standing::between_rivals;
    // It takes the place of both rivals, and so succeeds the datum that they did.
    if (between) charter.parent = parent->datum().charter.parent;
    if (between || succeeds(cause, situation, Party::founder)) {
      charter.map = parent->datum().charter.map;
      charter.generation = parent->datum().charter.generation + 1;
    }
    // Of the parts of a broken mine, that which is nearest the old datum is then the one that the others
    // join.
    if (charter.reach == kUnknownReach) {
      charter.reach = static_cast<std::uint8_t>(std::clamp<std::int64_t>(
          parent->datum().charter.reach + situation.distance / kDistancePerHop, 1, kUnknownReach));
    }
  }
  return std::pair(charter, start_of(*origin, charter, situation));
}

std::variant<Origin, Declined> accept_invitation(const Datum& datum, const Situation& situation) {
  const Charter& charter = datum.charter;
  const MineRules& rules = situation.rules();
  const auto& parent = situation.followed;
  const Cause cause = cause_for(charter, situation, Party::invited);
  if (!situation.origin || cause == Cause::none) return Declined::no_cause;
  if (parent && is_heir(cause) && parent->leased()) {
    const Nanos since = since_votes_came(*parent, rules);
    if (since < -vote_gap(rules) / 4 || since > vote_gap(rules) / 3) return Declined::no_cause;
  }
  if (!has_right_parent(charter, cause, situation)) return Declined::wrong_parent;
  if (flatters_its_place(charter, situation)) return Declined::false_reach;

  const auto rulers = all_in_reach(charter, situation);
  const auto unmeasured = [&](const Member& member) {
    const Neighbour* neighbour = situation.neighbourhood->find(member.device);
    return neighbour != nullptr && !fit_for_datum(*neighbour, situation);
  };
  if (!rulers || (takes_members_rate(*situation.origin) && std::ranges::any_of(charter.members, unmeasured)))
    return Declined::stranger;
  const auto theirs = course_of(datum, *rulers, situation.now.ns);
  if (!theirs || theirs->y < charter.born.ns ||
      theirs->y - charter.born.ns > kOldestInvitation + 2 * Pace(rules).period)
    return Declined::stale;
  Origin origin = *situation.origin;
  if (std::abs(theirs->y - origin.course.at(situation.now.ns)) > origin.doubt ||
      charter.born.ns < situation.roster->sealed().ns - 2 * kSecond ||
      (!origin.inherited && situation.ceiling && too_far_behind({theirs->y}, *situation.ceiling)))
    return Declined::other_time;
  if (!origin.surveyed) origin.course = {theirs->x, theirs->y, origin.course.ppb};
  return start_of(origin, charter, situation);
}

std::optional<Origin> late_start(const Situation& situation) {
  const auto& view = situation.followed;
  if (!view || !view->live || !view->datum().charter.index_of(situation.self)) return std::nullopt;
  const auto rulers = all_in_reach(view->datum().charter, situation);
  const auto course = rulers ? course_of(view->datum(), *rulers, situation.now.ns) : std::nullopt;
  if (!course) return std::nullopt;
  return Origin{.course = *course, .pedigree = view->summary.pedigree, .on_truth = view->summary.on_truth};
}

bool is_relied_on(const Situation& situation) {
  const auto serves = [&](const std::optional<GroupView>& view) {
    return view && view->live && view->datum().charter.index_of(situation.self);
  };
  if (serves(situation.former) && situation.needs_former()) return true;
  return serves(situation.followed) && (situation.followed->leased() || situation.needs_former()) &&
         situation.neighbourhood->count_sound(situation.now) >= situation.followed->datum().size();
}

}  // namespace meshtime
