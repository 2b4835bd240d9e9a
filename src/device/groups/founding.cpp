#include "device/groups/founding.h"

#include <cstdlib>

#include "device/groups/datum_choice.h"
#include "device/groups/line_writer.h"
#include "device/groups/origin.h"

namespace meshtime {
namespace {

constexpr Nanos kReplaceAfter = 12 * kSecond;
constexpr Nanos kLeaveFeedAfter = 120 * kSecond;
constexpr std::int64_t kStillPpb = 5 * kPpm;  // A datum does not move while it slews faster than this.
constexpr int kReachSlack = 3;                // Between members of one datum.
constexpr std::int64_t kSpreadingRounds = 80;
constexpr Nanos kOldestInvitation = 5 * kSecond;

std::uint8_t own_reach(const Situation& situation) {
  return situation.own_feed && situation.truth ? 0 : situation.last_reach;
}

// One hand-over at a time, and only once this round's votes are in, so that all pledges end together.
bool good_moment(const GroupView& view, const Situation& situation, bool founder) {
  if (situation.needs_former()) return false;
  // Each member starts an heir on its own measure of the parent's rate.
  if (situation.followed_for < view.rate_known_after(Pace(situation.rules())) / (founder ? 1 : 2))
    return false;
  if (!view.leased()) return !view.summary.asks || view.summary.obstacle != Obstacle::none;
  const Nanos gap = vote_gap(situation.rules());
  const Nanos phase = view.time().ns % gap;
  // Among sleepers, votes take up to half of the gap to come 40 hops.
  return founder ? phase > gap / 2 && phase < gap * 2 / 3 : phase > gap / 5 && phase < gap * 3 / 4;
}

// Until a quorum has answered a first group, its map holds only a part of the mine, and its rate is a guess
// that an heir would keep.
bool is_spreading(const GroupView& view, const Situation& situation) {
  return view.summary.pedigree < Pedigree::recalled && !view.summary.quorate &&
         situation.followed_for < kSpreadingRounds * Pace(situation.rules()).period;
}

bool worth_moving(int reach, const GroupView& view, const Situation& situation) {
  const Pace pace(situation.rules());
  const int datum = view.summary.reach;
  // A move turns the sweep round. Where a round's age is costly, the mine is wide until that is done.
  const bool costly = view.leased() && pace.claim_lag == 0;
  // A pledge to young lines is wide, and the heir would have that as its margin.
  const bool young = view.summary.asks && situation.followed_for < 2 * kSegment;
  // No device is less than half as far from everything as another, so such a count is not finished.
  const bool credible = 2 * (reach + kReachSlack) >= datum;
  return !costly && !young && credible && situation.truth_silence > kLeaveFeedAfter &&
         datum != kUnknownReach && reach + reach / 32 + 1 < datum;
}

// Whether no neighbour is better placed to found a group.
bool best_placed(const Situation& situation) {
  const auto key = [](std::uint8_t hops, DeviceId device) { return std::pair(hops, mix(device + 1)); };
  const auto& peers = situation.peers->all();
  return std::none_of(peers.begin(), peers.end(), [&](const Peer& peer) {
    const Neighbour* neighbour = situation.neighbourhood->find(peer.member.device);
    return neighbour != nullptr && situation.neighbourhood->sound(*neighbour, situation.now) &&
           peer.position.orphan == situation.orphan_for.has_value() &&
           key(peer.position.reach, peer.member.device) < key(own_reach(situation), situation.self.device);
  });
}

// The best placed may be a liar, so after a while anybody may try.
bool is_its_turn(Cause cause, const Situation& situation, const Pace& pace, Random& random) {
  const bool member = situation.followed && situation.followed->datum().charter.index_of(situation.self);
  switch (cause) {
    case Cause::orphan:
      return best_placed(situation) || (situation.orphan_for > 6 * pace.period && random.below(8) == 0);
    case Cause::better_origin:
      if (situation.origin.pedigree == Pedigree::true_time) return situation.own_feed && random.below(2) == 0;
      return random.below(16) == 0;
    case Cause::feed:
      return situation.own_feed && random.below(2) == 0;
    case Cause::middle:
      return best_placed(situation) ||
             (std::min(situation.reach_known_for, situation.truth_silence - kLeaveFeedAfter) >
                  2 * vote_gap(situation.rules()) &&
              random.below(64) == 0);
    case Cause::none:
      return false;
    default:
      return member && random.below(3) == 0;
  }
}

// Every member must be this device's neighbour: that is what leaves at most one of them faulty.
bool all_in_reach(const Charter& charter, const RulerTrends& rulers) {
  return std::count_if(rulers.begin(), rulers.end(), [](const auto& ruler) { return ruler; }) ==
         std::ssize(charter.members);
}

bool is_heir(Cause cause) { return cause >= Cause::ailing_member; }

}  // namespace

Cause cause_for(const Charter& charter, const Situation& situation, bool founder) {
  if (situation.orphan_for || !situation.followed) return Cause::orphan;
  const GroupView& view = *situation.followed;
  const Charter& present = view.datum().charter;
  if (!situation.origin.shared) return Cause::better_origin;
  if (!good_moment(view, situation, founder)) return Cause::none;
  const auto shunned = [&](const Member& member) { return situation.shuns(member.device); };
  if (std::any_of(charter.members.begin(), charter.members.end(), shunned)) return Cause::none;
  if (situation.ailing_for > (founder ? kReplaceAfter : kReplaceAfter / 2)) return Cause::ailing_member;
  if (std::abs(view.summary.correction_ppb) > kStillPpb && view.leased()) return Cause::none;
  if (is_spreading(view, situation)) return Cause::none;
  const bool feed = situation.at_feed(charter);
  if (charter.members.size() > present.members.size() && (feed || !situation.truth)) return Cause::thin_datum;
  if (charter.members.size() < present.members.size()) return Cause::none;
  if (situation.truth && view.summary.pedigree < Pedigree::kept) return Cause::none;
  if (situation.truth) return feed && !situation.at_feed(present) ? Cause::feed : Cause::none;
  if (!situation.reach || (view.summary.asks && !can_move_tight(situation.rules()))) return Cause::none;
  if (worth_moving(*situation.reach - (founder ? 0 : kReachSlack / 2), view, situation)) return Cause::middle;
  // A move to the middle would mend the rate too, so that is given time.
  const bool off_rate =
      !view.summary.asks && std::abs(view.summary.first_turn_ppb.value_or(0)) > kFirstTurnPpb;
  return off_rate && (!founder || situation.reach_known_for > 8 * Pace(situation.rules()).period)
             ? Cause::first_rate
             : Cause::none;
}

bool is_relied_on(const Situation& situation) {
  const auto serves = [&](const std::optional<GroupView>& view) {
    return view && view->live && view->datum().charter.index_of(situation.self);
  };
  if (serves(situation.former) && situation.needs_former()) return true;
  return serves(situation.followed) && (situation.followed->leased() || situation.needs_former()) &&
         situation.neighbourhood->count_sound(situation.now) >= situation.followed->datum().size();
}

std::optional<Charter> draft_charter(const Situation& situation, Random& random) {
  const MineRules& rules = situation.rules();
  const Pace pace(rules);
  // Choosing members is the costly part, so a full datum of this device alone stands in for them at first.
  const Charter ideal{std::vector<Member>(rules.tolerated_faults > 0 ? kMaxMembers : 1, situation.self)};
  if (situation.uptime < 4 * pace.period ||
      !is_its_turn(cause_for(ideal, situation, true), situation, pace, random))
    return std::nullopt;
  Charter charter{.members = choose_datum(situation, situation.orphan_for.has_value(), random),
                  .era = situation.roster->era().number,
                  .born = {(situation.origin.course.at(situation.now.ns) / kSecond - 1) * kSecond},
                  .map = static_cast<std::uint32_t>(random.next()) | 1U,
                  .reach = own_reach(situation)};
  const Cause cause = cause_for(charter, situation, true);
  // A thin datum is a last resort, as links that are only young would soon allow a full one.
  const bool thin = charter.members.size() < ideal.members.size();
  if (cause == Cause::none || !large_enough(charter.members.size(), rules.tolerated_faults) ||
      (thin && cause == Cause::orphan && situation.orphan_for < 2 * pace.silence) || charter.born.ns < 0 ||
      charter.born.ns / kSecond > kMaxSeconds) {
    return std::nullopt;
  }
  const auto& followed = situation.followed;
  if (!followed || !situation.origin.shared) return charter;
  const auto& former = situation.former;
  const bool skip = !is_heir(cause) && former && !followed->summary.leased_until;
  charter.parent = (skip ? former : followed)->datum().group;
  if (is_heir(cause)) {
    charter.map = followed->datum().charter.map;
    charter.generation = followed->datum().charter.generation + 1;
  }
  return charter;
}

Start founders_start(const Charter& charter, const Situation& situation) {
  Start start{situation.origin.course, situation.origin.pedigree};
  if (const auto& parent = situation.followed; parent && charter.generation > 0 && !parent->summary.asks)
    start.course.ppb += static_cast<double>(parent->summary.first_turn_ppb.value_or(0));
  return start;
}

std::optional<Start> late_start(const Situation& situation) {
  const auto& view = situation.followed;
  if (!view || !view->live || !view->datum().charter.index_of(situation.self)) return std::nullopt;
  const RulerTrends rulers = members_counters(view->datum().charter, situation);
  const auto course = course_of(view->datum(), rulers, situation.now.ns);
  if (!course || !all_in_reach(view->datum().charter, rulers)) return std::nullopt;
  return Start{*course, view->summary.pedigree};
}

std::variant<Start, Declined> accept_invitation(const Datum& datum, const Situation& situation) {
  const Charter& charter = datum.charter;
  const Pace pace(situation.rules());
  const Cause cause = cause_for(charter, situation, false);
  if (cause == Cause::none || is_heir(cause) != (charter.generation > 0)) return Declined::no_cause;
  if (const auto& parent = situation.followed; parent && is_heir(cause)) {
    const Charter& present = parent->datum().charter;
    if (charter.parent != parent->datum().group || charter.generation != present.generation + 1 ||
        charter.map != present.map)
      return Declined::wrong_parent;
  }
  if (charter.reach == 0 ? !situation.at_feed(charter)
                         : situation.reach && charter.reach != kUnknownReach &&
                               charter.reach + kReachSlack < *situation.reach) {
    return Declined::false_reach;
  }
  Random unused(0);
  if (charter.members.size() < choose_datum(situation, cause == Cause::orphan, unused).size())
    return Declined::too_thin;

  const RulerTrends rulers = members_counters(charter, situation);
  if (!all_in_reach(charter, rulers)) return Declined::stranger;
  const auto theirs = course_of(datum, rulers, situation.now.ns);
  if (!theirs || theirs->y < charter.born.ns ||
      theirs->y - charter.born.ns > kOldestInvitation + 2 * pace.period)
    return Declined::stale;
  const Origin& origin = situation.origin;
  const bool behind = !origin.shared && situation.ceiling && too_far_behind({theirs->y}, *situation.ceiling);
  const bool agrees = !behind && std::abs(theirs->y - origin.course.at(situation.now.ns)) <= origin.doubt;
  if (agrees && origin.shared) return founders_start(charter, situation);
  // Memories that disagree must not keep neighbours without a group for ever.
  const bool desperate = situation.orphan_for > 4 * pace.silence;
  const bool better = !behind && cause == Cause::orphan &&
                      summarize(datum, *situation.roster).pedigree > origin.pedigree &&
                      origin.pedigree < Pedigree::recalled;
  if (!plausible_rate(theirs->ppb, situation.rules().ratings) || !(agrees || better || desperate) ||
      charter.born.ns < situation.roster->sealed().ns - 2 * kSecond) {
    return Declined::other_time;
  }
  return Start{*theirs, agrees ? origin.pedigree : Pedigree::roster_date};
}

}  // namespace meshtime
