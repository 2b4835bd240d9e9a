#include "device/log/copies/assess.h"

namespace meshtime {

RangeSet at_the_surface(const LogState& state, Uptime since) {
  return (state.collected - state.withdrawn) | safely_archived(state.copies, since);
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
  const auto underground = [&](Uptime since) {
    const RangeSet places = answered_for - state.unwritten - at_the_surface(state, since);
    // Nothing more could be done for these, and no client is told that they are clear.
    return facts.is_small_mine ? places - held_once(state.copies, Copy::Kind::archive, since) : places;
  };
  need.exposed = underground(facts.recent_from) - facts.spread.proven;
  need.unproven = need.exposed.empty() ? RangeSet() : need.exposed & underground(kLongAgo);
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

bool Assessment::is_clear(Seq seq) const {
  return own &&
         ((state.stored - state.unwritten - exposed) | (state.erased - state.unrefillable())).contains(seq);
}

}  // namespace meshtime
