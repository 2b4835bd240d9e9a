#include "device/log/copies/safety.h"

#include "device/log/exchange/seal.h"

namespace meshtime {

RangeSet Safety::exposed(const LogId& log) const {
  const LogState& state = store_.state(log);
  const std::vector<Copy> archives = archives_.undoubted(log);
  RangeSet places = (log.device == context_.self() ? state.stored : state.stored & state.entrusted) -
                    state.unwritten - (state.collected - state.withdrawn) - safely_archived(archives);
  // Nothing could be done for these, and no client is told that they are clear.
  if (context_.is_small_mine()) places = places - held_once(archives, Copy::Kind::archive);
  RangeSet doubted;
  RangeSet sure;
  for (const Copy& copy : state.copies) {
    if (copy.kind != Copy::Kind::far || (copy.held & places).empty()) continue;
    if ((log.device == context_.self() && is_in_doubt_(copy.device)) || !places_.is_proven(copy))
      doubted = doubted | copy.held;
    else if (!copy.stopped_short())
      sure = sure | copy.held;
  }
  return places - (state.far - (doubted - sure));
}

bool Safety::is_clear(const Place& place) const {
  const LogState& state = store_.state(place.log);
  const RangeSet clear =
      (state.stored - state.unwritten - exposed(place.log)) | (state.erased - state.unrefillable());
  return place.log.device == context_.self() && clear.contains(place.seq);
}

bool Safety::is_at_the_surface(const Place& place) const {
  const LogState& state = store_.state(place.log);
  return ((state.collected - state.withdrawn) | safely_archived(archives_.undoubted(place.log)))
      .contains(place.seq);
}

std::vector<const Copy*> Safety::far_copies(const Place& place) const {
  const LogState& state = store_.state(place.log);
  std::vector<const Copy*> copies;
  if (!has_gone_far(place) || !state.held().contains(place.seq)) return copies;
  for (const Copy& copy : state.copies) {
    if (copy.kind == Copy::Kind::far && copy.held.contains(place.seq) && places_.is_proven(copy))
      copies.push_back(&copy);
  }
  return copies;
}

Seq Safety::first_owed(const LogId& log) const {
  const LogState& state = store_.state(log);
  const RangeSet alarms = state.urgent - held_twice(state.copies, Copy::Kind::archive);
  // It cannot speak for entries that have yet to come back to this disk.
  const RangeSet absent =
      RangeSet(0, state.end) - state.stored - state.erased - safely_archived(state.copies);
  const RangeSet owed =
      exposed(log) | state.unwritten | absent | (context_.has_gateways() ? alarms : RangeSet());
  return owed.empty() ? state.end : owed.first();
}

// A collector may have put them in a gateway's archive, and nowhere else.
RangeSet Safety::still_collected(const LogId& log, bool is_fresh) const {
  const LogState& state = store_.state(log);
  const bool is_recent = is_fresh || archives_.since_a_round() < 2 * kRecentEpoch;
  const RangeSet confirmed = is_recent && archives_.takes_at(log, false).is_set()
                                 ? held_once(archives_.undoubted(log), Copy::Kind::archive)
                                 : RangeSet();
  return state.collected - state.withdrawn - (state.archived() - confirmed);
}

}  // namespace meshtime
