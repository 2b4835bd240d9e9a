#include "device/timekeeper/briefing.h"

#include <cstdlib>

#include "device/steering/averages.h"
#include "device/timekeeper/allegiance.h"
#include "device/timekeeper/answers.h"

namespace meshtime {
namespace {

constexpr Nanos kSurveyedDoubt = 2 * kMillisecond;
constexpr Nanos kRecalledDoubt = 10 * kMillisecond;
constexpr Nanos kCalendarDoubt = 3'600 * kSecond;

// After a long split, the sides may be far apart and both be right.
bool could_be_mesh_time(const KeeperState& state, MeshTime time, Counter now) {
  const auto mine_wide = choose(state, now).mine_wide;
  return mine_wide && mine_wide->time_line.contains(time);
}

// The best of: the time that it has been keeping, the time that it recalls, a live feed, and the calendar.
void choose_course(Situation& situation, const KeeperState& state) {
  const Nanos now = situation.now.ns;
  std::optional<Trend> group = group_course(state, state.allegiance.group, now);
  const auto recall = state.clock_fault ? std::nullopt : state.saved.recall;
  const Nanos recall_doubt =
      recall ? kRecalledDoubt + drift(now - recall->x, 2 * state.rules.ratings.offset_ppb) : 0;
  if (group && situation.newest != nullptr) {
    const Certificate& newest = situation.newest->certificate;
    // A survey that has just begun does not know its rates yet.
    const bool young = situation.now - state.allegiance.joined < state.pace.lead;
    const bool measured = state.natural_ppb && (situation.place.orphan || young);
    group->ppb = measured ? *state.natural_ppb : natural_ppb(newest, situation.rulers).value_or(group->ppb);
    if (!state.plausible_rate(group->ppb))
      group->ppb = state.natural_ppb.value_or(local_rate_ppb(state, situation.now));
    situation.stranger = recall && !newest.binding && !situation.newest->quorate &&
                         std::abs(group->y - recall->at(now)) > recall_doubt &&
                         !could_be_mesh_time(state, MeshTime{group->y}, situation.now);
    if (situation.stranger) group.reset();
  }

  if (!situation.history && situation.truth) {
    situation.course = *situation.truth;
    situation.course_doubt = kSurveyedDoubt + 4 * situation.truth_half_width;
  } else if (group) {
    situation.course = *group;
    const Nanos ageing = drift(situation.orphan_for, 2 * state.rules.ratings.offset_ppb);
    situation.course_doubt =
        situation.history ? kSurveyedDoubt + 4 * situation.ruler_half_width + ageing : kCalendarDoubt;
  } else if (recall) {
    situation.course = *recall;
    // Memories that were taken over bad links disagree, and must not keep the mine without a group for ever.
    situation.course_doubt = recall_doubt + drift(situation.orphan_for, 1000 * kPpm);
  } else {
    situation.course = {now, state.counter_zero.ns + now,
                        situation.place.orphan ? local_rate_ppb(state, situation.now) : 0};
    situation.course_doubt = kCalendarDoubt;
  }
}

}  // namespace

double local_rate_ppb(const KeeperState& state, Counter now) {
  std::vector<double> rates{0};
  for (const auto& neighbour : state.links.neighbourhood().all()) {
    const auto& trend = neighbour->estimator.trend();
    if (trend && state.links.neighbourhood().sound(*neighbour, now)) rates.push_back(trend->ppb);
  }
  return trimmed_mean(rates, rates.size() > 2 ? 1 : 0);
}

bool knows_of_history(const KeeperState& state, Counter now) {
  const auto& all = state.links.neighbourhood().all();
  const auto told = [&](const auto& each) {
    return decode_standing(each->payload()).history && state.links.neighbourhood().live(*each, now);
  };
  return state.saved.history || std::count_if(all.begin(), all.end(), told) > state.rules.tolerated_faults;
}

Nanos usual_half_width(const Fix& fix) {
  std::array<Nanos, kMaxMembers> half_widths{};
  std::size_t count = 0;
  for (const auto& bounds : fix.bounds) {
    if (bounds) half_widths[count++] = bounds->half_width();
  }
  return count == 0 ? 0 : median(std::span(half_widths).first(count));
}

Situation brief(const KeeperState& state, Counter now) {
  const Allegiance& allegiance = state.allegiance;
  const Watch& truth = state.surveyor.truth();
  Situation situation{.roster = &state.roster(),
                      .neighbourhood = &state.links.neighbourhood(),
                      .self = state.self(),
                      .now = now,
                      .uptime = now - state.started,
                      .place = place_of(state, now),
                      .orphan_for = now - allegiance.orphaned.value_or(now),
                      .history = knows_of_history(state, now),
                      .truth_silence = truth.survey.silence(now),
                      .own_feed = state.surveyor.pulse(now).has_value(),
                      .reach = state.landmarks.reach(now),
                      .last_reach = state.landmarks.last_reach()};
  const Watch* watch = state.surveyor.find(allegiance.group);
  situation.newest = watch != nullptr ? state.ledger.newest(allegiance.group) : nullptr;
  if (situation.newest != nullptr) {
    situation.previous = state.ledger.find(allegiance.group, situation.newest->certificate.number - 1);
    situation.rulers = watch->consensus.trends();
    const auto regional = state.ensemble.regional_ppb(situation.newest->certificate.charter);
    if (const auto& then = situation.newest->regional_ppb; regional && then)
      situation.regional_change_ppb = *regional - *then;
    situation.ruler_half_width = usual_half_width(*watch->survey.fix());
  } else {
    situation.place.orphan = true;
  }
  if (allegiance.failing) {
    situation.failing_member = allegiance.failing->first;
    situation.member_failing_for = now - allegiance.failing->second;
  }
  if (state.surveyor.truth_is_live(now)) {
    situation.truth = truth.consensus.trends()[0];
    situation.truth_half_width = usual_half_width(*truth.survey.fix());
  }
  choose_course(situation, state);
  return situation;
}

}  // namespace meshtime
