#include "device/timekeeper/speech.h"

#include "device/evidence/trail.h"
#include "device/timekeeper/allegiance.h"

namespace meshtime {
namespace {

// Bounds that no news renews only age. Everybody has them already, but for a device that has just started.
bool worth_saying(const KeeperState& state, const Watch& watch, Counter now) {
  const auto& all = state.links.neighbourhood().all();
  return watch.survey.silence(now) < 2 * state.pace.silence ||
         std::any_of(all.begin(), all.end(), [&](const auto& each) {
           return decode_standing(each->payload()).lacks_time && each->confirmed &&
                  now - each->heard.counter < state.pace.silence;
         });
}

void fill_claims(const KeeperState& state, const Choice& choice, Speech& speech, Counter now) {
  Claim& claim = speech.claim;
  const GroupId group = state.allegiance.group;
  if (group != 0) claim.followed = {group, {}};
  if (state.vehicle) return;

  if (const Watch* watch = state.surveyor.find(group)) {
    claim.followed = {group, watch->survey.claims(claim.at)};
    speech.leans.datum = watch->consensus.lean(claim.followed->rulers, claim.at);
  }
  const Watch* former = choice.mine != nullptr && choice.mine->group != group
                            ? state.surveyor.find(choice.mine->group)
                            : nullptr;
  if (former != nullptr && worth_saying(state, *former, now))
    claim.former = {choice.mine->group, former->survey.claims(claim.at)};

  const Watch& truth = state.surveyor.truth();
  if (state.surveyor.pulse(now) || (truth.survey.fix() != nullptr && worth_saying(state, truth, now))) {
    claim.truth = state.surveyor.truth_claim(claim.at, now);
    speech.leans.truth = truth.consensus.lean({claim.truth}, claim.at);
  }
}

}  // namespace

Speech make_speech(const KeeperState& state, const Choice& choice, Nanos at, Counter now) {
  const Filing* newest = state.ledger.newest(state.allegiance.group);
  const Filing* mine = state.ledger.newest_mine_wide();
  const Standing standing{.orphan = state.allegiance.orphaned.has_value(),
                          .history = state.saved.history,
                          .lacks_time = !state.clock.is_set() || !choice.mine_wide,
                          .newest = newest != nullptr ? newest->certificate.number : 0,
                          .votes = newest != nullptr ? newest->seats : 0,
                          .mine_until = mine != nullptr ? mine->certificate.until.ns >> kUntilShift : 0,
                          .reach = state.surveyor.pulse(now) && state.surveyor.truth_is_live(now)
                                       ? std::uint8_t{0}
                                       : state.landmarks.last_reach(),
                          .lead_s = state.floor.saved_s(),
                          .regional_ppb = state.vehicle || newest == nullptr
                                              ? std::nullopt
                                              : state.ensemble.regional_ppb(newest->certificate.charter)};
  Speech speech{.claim = {.at = at},
                .payload = encode(standing),
                .sweep_group = state.allegiance.group,
                .member = state.allegiance.member.has_value(),
                .course = group_course(state, state.allegiance.group, now.ns)};
  fill_claims(state, choice, speech, now);
  return speech;
}

std::optional<Bytes> make_trail(const KeeperState& state, Nanos after, Nanos until) {
  const auto group = group_course(state, state.allegiance.group, until);
  const Trend course = group.value_or(Trend{});
  const std::int64_t round = divide_down(course.at(until), kTrailGap);
  const Counter instant{course.solve(round * kTrailGap)};
  // The slack allows for the course having moved a little since the last round.
  if (instant.ns <= after - kMillisecond || round < 0 || instant < state.started) return std::nullopt;

  Trail trail{.answer = answer_from(state, choose(state, instant), instant),
              .group = group ? state.allegiance.group : 0,
              .round = group ? round : 0,
              .pulse = state.surveyor.pulse(instant)};
  if (trail.answer.group != trail.group) trail.answer.group_interval.reset();
  for (const auto& neighbour : state.links.neighbourhood().all()) {
    const auto& trend = neighbour->estimator.trend();
    if (!trend || !neighbour->link_width || !state.links.neighbourhood().live(*neighbour, instant)) continue;
    const Nanos theirs = trend->at(instant.ns);
    if (const auto crossing = neighbour->link.crossing(theirs))
      trail.links.push_back({neighbour->member(), theirs, crossing->at(theirs, neighbour->link.freedom())});
  }
  return encode_trail(trail);
}

}  // namespace meshtime
