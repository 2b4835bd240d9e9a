#include "device/timekeeper/forecast.h"

#include "device/bounds/timeline.h"
#include "device/timekeeper/answers.h"

namespace meshtime {
namespace {

// Less than `kGrace`, after which an answer might have to cover true time.
constexpr Nanos kRefuseAfterHorizon = 2'400 * kMillisecond;
constexpr std::int64_t kGainUnit = std::int64_t{1} << 32U;

// One edge at the start of the outlook and at its horizon. Between them it lies inside the chord, but for the
// bend.
using Chord = std::array<Nanos, 2>;
using Ends = std::array<Counter, 2>;

Chord outer(Side side, Chord a, Chord b) {
  return {tighter(side, a[0], b[0]) ? b[0] : a[0], tighter(side, a[1], b[1]) ? b[1] : a[1]};
}

// The same member is left out at both ends, as the outermost of the others is then convex.
std::optional<Chord> time_line_chord(Side side, const Footing& footing, Ends ends) {
  if (!footing) return std::nullopt;
  const MineRules& rules = footing.fix->view.rules;
  const std::size_t members = footing.certificate->lines.size();
  const RulerBounds first =
      member_times(*footing.certificate, footing.fix->at_reading(ends[0]), rules.ratings);
  const RulerBounds last =
      member_times(*footing.certificate, footing.fix->at_reading(ends[1]), rules.ratings);
  const auto left_out = member_left_out(side, first, members, rules.tolerated_faults);
  const auto from = outer_edge(side, first, members, left_out);
  const auto to = outer_edge(side, last, members, left_out);
  return from && to ? std::optional(Chord{*from, *to}) : std::nullopt;
}

std::optional<Chord> truth_chord(Side side, const Fix* truth, Ends ends) {
  const auto from = true_bounds(truth, ends[0]);
  const auto to = true_bounds(truth, ends[1]);
  if (!from || !to) return std::nullopt;
  return side == Side::lower ? Chord{from->earliest.ns, to->earliest.ns}
                             : Chord{from->latest.ns, to->latest.ns};
}

std::optional<Chord> covering_chord(Side side, const Grounds& grounds, Ends ends) {
  const auto line = time_line_chord(side, grounds.mine, ends);
  if (!line) return std::nullopt;
  const Nanos tolerance = side == Side::lower ? -kAnchorTolerance : kAnchorTolerance;
  const Chord furthest{(*line)[0] + tolerance, (*line)[1] + tolerance};
  const auto truth = truth_chord(side, grounds.truth, ends);
  return truth && tighter(side, (*truth)[0], furthest[0]) ? outer(side, *line, *truth) : furthest;
}

template <class MakeChord>
Corridor corridor(Nanos horizon, const Freedom& freedom, MakeChord chord_of) {
  const std::optional<Chord> lower = chord_of(Side::lower);
  const std::optional<Chord> upper = chord_of(Side::upper);
  if (!lower || !upper) return {};
  const Nanos bend = drift(horizon / 4 + 1, freedom.shock_ppb + drift(horizon, freedom.wander_ppb_s)) + 2;
  const auto gained = [&](Chord chord) { return Wide{chord[1] - chord[0] - horizon} * kGainUnit; };
  return {{(*lower)[0] - bend, divide_down(gained(*lower), horizon)},
          {(*upper)[0] + bend, divide_up(gained(*upper), horizon)},
          true};
}

}  // namespace

Outlook make_outlook(const KeeperState& state, Counter now) {
  const Choice present = choose(state, now);
  const Answer answer = answer_from(state, present, now);
  Outlook outlook{.base = now,
                  .horizon = state.pace.period * 3 / 2 + kSecond / 4,
                  .widening_gain = divide_up(Wide{widening_rate(state.rules.ratings)} * kGainUnit, kSecond),
                  .boot = answer.boot,
                  .status = answer.status,
                  .reason = answer.reason};
  Choice next = present;
  if (present.mine_wide) {
    const auto left = [](const Choice& choice) {
      return choice.mine->certificate.until - choice.mine_wide->time_line.latest;
    };
    if (left(present) <= kHandover) next = choose(state, now + 2 * kHandover);
    if (!next.mine_wide) next = present;
    if (left(present) > kHandover) outlook.horizon = std::min(outlook.horizon, left(present) - kMillisecond);
  }
  outlook.refuse_after = outlook.horizon + kRefuseAfterHorizon;

  const Ends ends{now, now + outlook.horizon};
  const Freedom freedom = between_devices(state.rules.ratings, state.vehicle, false);
  const Grounds& grounds = next.grounds;
  outlook.true_interval =
      corridor(outlook.horizon, freedom, [&](Side side) { return truth_chord(side, grounds.truth, ends); });
  const auto last_line = grounds.mine.at(ends[1]);
  if (answer.status == Status::unsynchronized || !present.mine_wide || !last_line) {
    outlook.status = Status::unsynchronized;
    return outlook;
  }

  const Certificate& certificate = *grounds.mine.certificate;
  const MineWide last = judge(certificate, *last_line, true_bounds(grounds.truth, ends[1]));
  const bool covers = present.mine_wide->covers || last.covers ||
                      last_line->latest + kRefuseAfterHorizon + kSecond / 100 > certificate.until + kGrace;
  outlook.interval = corridor(outlook.horizon, freedom, [&](Side side) {
    return covers ? covering_chord(side, grounds, ends) : time_line_chord(side, grounds.mine, ends);
  });
  if (!outlook.interval.present) outlook.status = Status::unsynchronized;
  outlook.group_interval = corridor(outlook.horizon, freedom,
                                    [&](Side side) { return time_line_chord(side, grounds.group, ends); });
  outlook.group = next.group != nullptr ? next.group->group : 0;
  outlook.anchored = answer.anchored && last.anchored;
  state.clock.describe(outlook);
  return outlook;
}

}  // namespace meshtime
