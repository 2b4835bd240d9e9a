#include "device/timekeeper/steering.h"

#include "device/timekeeper/allegiance.h"

namespace meshtime {
namespace {

constexpr Nanos kStray = kMillisecond;
constexpr Nanos kFirstWidth = 20 * kMillisecond;
constexpr Nanos kJump = 5 * kMillisecond;  // Anything less is slewed away as soon.
// Any later after a jump, the device is held to its promises again, and may only slew, unless it has given no
// time since.
constexpr Nanos kJumpExcused = 60 * kSecond;
constexpr Nanos kRecallGap = 600 * kSecond;

// True time while an anchor is admitted, else the group's time, unless mesh time cannot be there.
std::optional<Trend> target_at(const KeeperState& state, const Choice& choice, Counter when, Counter now) {
  if (!choice.mine_wide) return std::nullopt;
  const bool anchored = choice.mine_wide->anchored && state.surveyor.truth_is_live(now);
  // While the datum moves, the old one is the better known until its last certificate ends.
  const bool kept = choice.mine_wide->in_force &&
                    state.surveyor.find(choice.mine->group)->survey.silence(now) < state.pace.silence;
  const GroupId group = kept ? choice.mine->group : state.allegiance.group;
  const auto target =
      anchored ? state.surveyor.truth().consensus.trends()[0] : group_course(state, group, when.ns);
  const Interval<MeshTime> line = choice.mine_wide->interval;
  const Nanos stray = kStray + line.width() + drift(when - now, 1000 * kPpm);
  const bool possible =
      target && Interval<MeshTime>{line.earliest - stray, line.latest + stray}.contains({target->at(now.ns)});
  return possible ? target : std::nullopt;
}

// An error in the first setting can only be slewed away, so it is worth waiting about as long as that would
// take.
bool known_well_enough(const Choice& choice, Nanos waited, Counter now) {
  const bool by_group = choice.group != nullptr && !choice.mine_wide->in_force;
  const auto bounds = (by_group ? choice.grounds.group : choice.grounds.mine).at(now);
  return bounds && bounds->width() <= kFirstWidth + drift(waited, 1000 * kPpm);
}

void remember(KeeperState& state, const Trend& course) {
  // After a fault of its own, the counter no longer keeps step with the calendar.
  if (state.clock_fault || !state.plausible_rate(course.ppb)) return;
  const auto& recall = state.saved.recall;
  if (recall && recall->x >= state.started.ns && course.x - recall->x < kRecallGap && recall->x <= course.x &&
      std::abs(recall->at(course.x) - course.y) < 2 * kStray) {
    return;
  }
  state.saved.recall = course;
  state.unsaved = true;
}

}  // namespace

void steer_clock(KeeperState& state, const Choice& choice, Counter now) {
  const Counter meet_at = now + 2 * state.pace.period;
  const auto target = target_at(state, choice, meet_at, now);
  const auto time = state.clock.at(now);
  if (!time) {
    if (state.clock.is_set() || !target || !state.restored || !choice.mine_wide) return;
    const MeshTime first{target->at(now.ns)};
    const Interval<MeshTime> line = choice.mine_wide->time_line;
    if (first < choice.mine->certificate.from) return;
    const Nanos silent_for = now - state.clock_fault.value_or(state.started);
    if (!known_well_enough(choice, silent_for, now)) return;
    if (first < state.floor.last_possible(line, silent_for, state.links.neighbourhood(), now)) return;
    state.clock.set(now, first, target->ppb);
    state.clock_error = {std::max(line.latest - first, first - line.earliest), now};
    return;
  }

  const Trend coasting{now.ns, time->ns, state.natural_ppb.value_or(0)};
  state.clock.steer(now, meet_at, {target.value_or(coasting).at(meet_at.ns)});
  if (choice.mine_wide)
    state.floor.review(*time - choice.mine_wide->time_line.earliest, state.links.neighbourhood(), now);

  if (target && state.natural_ppb) remember(state, {now.ns, target->at(now.ns), *state.natural_ppb});
}

bool clock_has_jumped(KeeperState& state, const Choice& choice, Counter now) {
  const auto time = state.clock.at(now);
  if (!time) state.clock_error.reset();
  if (!choice.mine_wide) return false;
  const bool withheld = std::exchange(state.clock_unchecked, false);
  if (!time) return false;
  // An old fix jumps with the counter, so it shows nothing.
  if (!withheld && state.surveyor.find(choice.mine->group)->survey.silence(now) > state.pace.silence)
    return false;
  const Interval<MeshTime> line = choice.mine_wide->time_line;
  const Nanos most = std::max(line.latest - *time, *time - line.earliest);
  if (const auto& last = state.clock_error) {
    // Each of the two is within 500 ppm of true time.
    const Nanos since = now - last->second;
    const Nanos possible = last->first + drift(since, 1100 * kPpm);
    const bool jumped = std::max(line.earliest - *time, *time - line.latest) > possible + kJump;
    if (jumped && (withheld || since + state.pace.silence < kJumpExcused)) return true;
    if (!jumped && possible < most) return false;
  }
  state.clock_error = {most, now};
  return false;
}

void remember_first_time(KeeperState& state, Counter now) {
  const Filing* newest = state.ledger.newest(state.allegiance.group);
  if (state.natural_ppb || newest == nullptr || !newest->certificate.binding || state.allegiance.orphaned)
    return;
  const auto course = group_course(state, newest->group, now.ns);
  if (!course || !state.restored) return;
  const RulerTrends rulers = state.surveyor.find(newest->group)->consensus.trends();
  if (const auto natural = natural_ppb(newest->certificate, rulers))
    remember(state, {now.ns, course->at(now.ns), *natural});
}

void take_part_in_ensemble(KeeperState& state, Nanos elapsed, Counter now) {
  const Watch* watch = state.surveyor.find(state.allegiance.group);
  const Filing* newest = state.ledger.newest(state.allegiance.group);
  if (watch == nullptr || newest == nullptr || state.allegiance.orphaned) return;
  const bool settled = watch->consensus.steady() || now - state.allegiance.joined > state.pace.span;
  const auto natural = natural_ppb(newest->certificate, watch->consensus.trends());
  if (settled && natural && state.plausible_rate(*natural) &&
      now - state.allegiance.joined > state.pace.lead) {
    state.natural_ppb = natural;
    // Until the mine has a time, groups and their rates come and go.
    if (state.saved.history) state.ensemble.measure(*natural, newest->certificate, elapsed);
  }

  if (!state.ensemble.counts_turns_of(newest->certificate.charter)) return;
  std::array<double, kMaxNeighbours> regions{};
  std::size_t count = 0;
  for (const auto& neighbour : state.links.neighbourhood().all()) {
    const auto& regional = decode_standing(neighbour->payload()).regional_ppb;
    if (!regional || !state.links.neighbourhood().sound(*neighbour, now) ||
        neighbour->group() != newest->group)
      continue;
    regions[count++] = static_cast<double>(*regional);
  }
  state.ensemble.average(std::span(regions).first(count),
                         static_cast<std::size_t>(state.rules.tolerated_faults), elapsed);
}

}  // namespace meshtime
