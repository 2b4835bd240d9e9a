#include "device/timekeeper/answers.h"

#include "device/bounds/timeline.h"
#include "device/timekeeper/status.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxLeftOut = 16;

bool better(const MineWide& a, const MineWide& b) {
  const auto key = [](const MineWide& each) {
    return std::tuple(!each.in_force, !each.anchored, each.interval.width());
  };
  return key(a) < key(b);
}

// Why the device has no time to give, if so.
std::optional<Reason> hindrance(const KeeperState& state, const Choice& choice, Counter at) {
  if (state.distrusts_own_clock(at)) return Reason::own_clock_fault;
  const auto time = state.clock.at(at);
  if (state.clock.is_set() && !time) return Reason::before_history;
  if (time && choice.mine_wide && !state.clock_unchecked) {
    if (state.floor.allows(*time - choice.mine_wide->time_line.earliest)) return std::nullopt;
    return Reason::alone_too_long;
  }
  if (choice.mine_wide) return Reason::confirming_floor;
  if (state.unwitnessed(at)) return Reason::too_few_neighbours;
  if (!state.restored || at - state.started < 4 * state.pace.period) return Reason::starting;
  if (state.links.neighbourhood().count_sound(at) <= static_cast<std::size_t>(state.rules.tolerated_faults)) {
    return Reason::too_few_neighbours;
  }
  return state.ledger.newest_mine_wide() != nullptr ? Reason::no_survey : Reason::no_certificate;
}

SharedBytes fix_part(const KeeperState& state, const Watch& watch, const Choice& choice, Counter at) {
  const Fix* fix = watch.survey.fix();
  const bool followed = fix == choice.grounds.group.fix;
  SharedBytes& part = watch.parts[followed ? 1 : 0];
  if (part) return part;
  StatedFix stated{.fix = *fix, .followed = followed};
  for (const auto& neighbour : state.links.neighbourhood().all()) {
    const Verdict verdict = verdict_on(state, *neighbour, &stated.fix, at);
    if ((verdict == Verdict::silent || is_flag(verdict)) && stated.left_out.size() < kMaxLeftOut) {
      stated.left_out.push_back({neighbour->claim().device, static_cast<std::uint8_t>(verdict)});
    }
  }
  part = std::make_shared<const Bytes>(encode_part(stated));
  return part;
}

}  // namespace

Choice choose(const KeeperState& state, Counter at) {
  Choice choice;
  if (state.unwitnessed(at)) return choice;
  choice.grounds.truth = state.surveyor.truth().survey.fix();
  const auto truth = true_bounds(choice.grounds.truth, at);
  const Fix* fix = nullptr;
  RulerBounds rulers;
  Nanos group_width = 0;
  for (const auto& entry : state.ledger.all()) {
    const bool followed = entry->group == state.allegiance.group;
    const Watch* watch = followed || entry->mine_wide() ? state.surveyor.find(entry->group) : nullptr;
    if (watch == nullptr) continue;
    if (fix != watch->survey.fix()) {
      fix = watch->survey.fix();
      rulers = fix->at_reading(at);
    }
    const auto time_line = mesh_bounds(entry->certificate, rulers, state.rules);
    if (!time_line) continue;
    if (followed && (choice.group == nullptr || time_line->width() < group_width)) {
      choice.group = entry.get();
      choice.grounds.group = {&entry->certificate, fix};
      group_width = time_line->width();
    }
    if (!entry->mine_wide()) continue;
    const MineWide mine_wide = judge(entry->certificate, *time_line, truth);
    if (choice.mine_wide && !better(mine_wide, *choice.mine_wide)) continue;
    choice.mine = entry.get();
    choice.grounds.mine = {&entry->certificate, fix};
    choice.mine_wide = mine_wide;
  }
  // A successor's survey takes a while to learn its rates. So everybody keeps to the parent while it is
  // heard, and all change group at once when it ends.
  if (choice.mine_wide && choice.mine_wide->in_force &&
      (choice.group == nullptr || choice.mine_wide->time_line.width() * 9 / 8 < group_width ||
       (choice.mine->group != choice.group->group &&
        state.surveyor.find(choice.mine->group)->survey.silence(at) < state.pace.silence)) &&
      (choice.group == nullptr ||
       choice.group->certificate.charter.map == choice.mine->certificate.charter.map)) {
    choice.group = choice.mine;
    choice.grounds.group = choice.grounds.mine;
  }
  return choice;
}

Answer answer_from(const KeeperState& state, const Choice& choice, Counter at) {
  const auto reason = hindrance(state, choice, at);
  Answer answer = conclude(choice.grounds, {state.identity.device, state.identity.boot, at,
                                            reason ? std::nullopt : state.clock.at(at)});
  answer.reason = reason.value_or(answer.reason);
  return answer;
}

Evidence evidence_from(const KeeperState& state, const Choice& choice, Counter at) {
  Evidence parts;
  if (choice.grounds.truth != nullptr) parts.push_back(fix_part(state, state.surveyor.truth(), choice, at));
  if (choice.mine == nullptr || hindrance(state, choice, at)) return parts;
  parts.push_back(choice.mine->part(true));
  parts.push_back(fix_part(state, *state.surveyor.find(choice.mine->group), choice, at));
  if (choice.group == nullptr || choice.group == choice.mine) return parts;
  parts.push_back(choice.group->part(false));
  if (choice.group->group != choice.mine->group) {
    parts.push_back(fix_part(state, *state.surveyor.find(choice.group->group), choice, at));
  }
  return parts;
}

}  // namespace meshtime
