#include "device/log/copies/assess.h"

#include "common/base/sorting.h"

namespace meshtime {

RangeSet at_the_surface(const LogState& state, Uptime since) {
  return (state.collected - state.withdrawn) | safely_archived(state.copies, since);
}

RangeSet out_of_the_mine(const LogState& state, bool has_one_outlet) {
  return at_the_surface(state, kLongAgo) | (has_one_outlet ? state.archived() : RangeSet());
}

RangeSet on_two_words(std::vector<Word> words) {
  sort_all(words, {}, &Word::speaker);
  RangeSet of_others;
  RangeSet of_this;
  RangeSet twice;
  for (std::size_t i = 0; i < words.size(); ++i) {
    if (i > 0 && words[i].speaker != words[i - 1].speaker) of_others = of_others | std::exchange(of_this, {});
    twice = twice | (of_others & words[i].places);
    of_this = of_this | words[i].places;
  }
  return twice;
}

RangeSet freeable_at_holders(const LogState& state, Uptime since, bool collector_is_here) {
  const RangeSet vouched = held_once(state.copies, Copy::Kind::archive, since);
  const RangeSet collected = state.collected - state.withdrawn;
  return collector_is_here ? collected - (state.archived() - vouched) : collected & vouched;
}

Assessment assess(const Facts& facts) {
  const LogState& state = facts.state;
  Assessment need{state, facts.stream, facts.duty <= Duty::vehicle, state.archived()};
  if (facts.duty == Duty::holder) return need;
  const RangeSet answered_for = need.own ? state.stored : state.stored & state.entrusted;
  const RangeSet written = answered_for - state.unwritten;
  const RangeSet surfaced = at_the_surface(state, facts.recent_from);
  need.exposed = written - surfaced - facts.spread.fresh;
  need.clear = (written - need.exposed) | ((state.erased & surfaced) - state.unrefillable());
  if (!need.exposed.empty())
    need.unproven = need.exposed - facts.spread.proven - out_of_the_mine(state, facts.has_one_outlet);
  need.unspread = need.unproven - facts.spread.enough;
  need.alarms = answered_for & state.urgent;
  need.deferred = facts.deferred;
  if (facts.duty == Duty::vehicle) return need;
  RangeSet owed = need.unproven | state.unwritten;
  if (facts.has_gateways) owed = owed | (need.alarms - held_twice(state.copies, Copy::Kind::archive));
  // An issuer cannot speak for entries that have yet to come back to its disk.
  if (const RangeSet absent = RangeSet(0, state.end) - state.stored - state.erased;
      need.own && !absent.empty())
    owed = owed | (absent - safely_archived(state.copies));
  need.first_owed = owed.empty() ? state.end : owed.first();
  return need;
}

std::optional<bool> Assessment::is_clear(Seq seq) const {
  if (clear.contains(seq)) return true;
  const bool may_be =
      (exposed - unspread).contains(seq) || (state.erased - state.unrefillable()).contains(seq);
  return may_be ? std::nullopt : std::optional(false);
}

}  // namespace meshtime
